"""Numba kernels. They check no bounds, so each validates its input first."""
