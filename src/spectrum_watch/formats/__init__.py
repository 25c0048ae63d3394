"""The files that users bring and take away.

- `licences`: `parse_register`; `licence_table`: `LicenceTable`.
- `emissions`: `EmissionTracker`.
- Exports: `maps_csv`, `sigmf` and `evidence`.
"""
