"""Spectrum Watch: occupancy maps from a fleet of compressive receivers."""
