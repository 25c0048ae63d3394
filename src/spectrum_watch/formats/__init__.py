"""The files that users bring and take away.

- `licences`: `parse_licences` and `LicenceTable`.
- `emissions`: `EmissionTracker`.
- Exports: `maps_csv.generate_csv`, `sigmf.generate_sigmf` and `evidence.generate_bundle`.
"""
