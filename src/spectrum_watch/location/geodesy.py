"""An azimuthal equidistant projection of a spherical Earth."""

import numpy as np
from numpy.typing import ArrayLike, NDArray

EARTH_RADIUS_KM = 6371.0088

Floats = NDArray[np.float64]


class LocalPlane:
    """Kilometres east and north of an origin. Distances from the origin are exact."""

    def __init__(self, latitude: float, longitude: float) -> None:
        self._east_north_up = _compute_unit_vectors(
            [(0, longitude + 90), (latitude + 90, longitude), (latitude, longitude)]
        )

    def project_coordinates(self, coordinates: ArrayLike) -> Floats:
        """Convert (latitude, longitude) pairs in degrees to (east, north) pairs."""
        vectors = _compute_unit_vectors(coordinates) @ self._east_north_up.T
        angles = np.arctan2(np.hypot(vectors[..., :1], vectors[..., 1:2]), vectors[..., 2:])
        return np.asarray(EARTH_RADIUS_KM * vectors[..., :2] / np.sinc(angles / np.pi))

    def compute_coordinates(self, point_km: Floats) -> tuple[float, float]:
        """Invert `project_coordinates` for one point."""
        angle = np.hypot(*point_km) / EARTH_RADIUS_KM
        horizontal = point_km / EARTH_RADIUS_KM * np.sinc(angle / np.pi)
        x, y, z = np.append(horizontal, np.cos(angle)) @ self._east_north_up
        return float(np.degrees(np.arctan2(z, np.hypot(x, y)))), float(np.degrees(np.arctan2(y, x)))


def _compute_unit_vectors(coordinates: ArrayLike) -> Floats:
    latitudes, longitudes = np.radians(coordinates).T
    radii = np.cos(latitudes)
    return np.array([radii * np.cos(longitudes), radii * np.sin(longitudes), np.sin(latitudes)]).T
