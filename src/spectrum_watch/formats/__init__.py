"""The files that users bring and take away.

- `licences`: `parse_licences` and `LicenceTable`.
- `emissions`: `EmissionTracker`.
- Exports: `maps_csv`, `sigmf` and `evidence`.
"""
