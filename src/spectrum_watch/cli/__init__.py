"""The `spectrum-watch` command. A command imports NumPy and Numba only when it runs."""
