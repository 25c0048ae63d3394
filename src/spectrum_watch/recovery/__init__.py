"""Support recovery: pure numerics without I/O. See docs/algorithm.md."""
