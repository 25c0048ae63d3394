"""The files that users bring and take away: licence tables and exports."""
