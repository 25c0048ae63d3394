"""An azimuthal equidistant projection of a spherical Earth."""

from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

EARTH_RADIUS_KM = 6371.0088

Floats = NDArray[np.float64]


class Area(NamedTuple):
    latitude: float
    longitude: float
    radius_km: float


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


class AreaSet:
    """Discs on the sphere. Each of `rows` has the fields of an `Area`; a radius can be infinite."""

    def __init__(self, rows: Floats) -> None:
        self.rows = rows
        self._angles = np.minimum(rows[:, 2] / EARTH_RADIUS_KM, np.pi)
        centres = _compute_unit_vectors(rows[:, :2]).T
        self._terms = np.array([*centres, np.cos(self._angles), np.sin(self._angles)])

    def compute_overlaps(self, area: Area) -> NDArray[np.bool_]:
        """Return whether each disc meets `area`: cos(distance) >= cos(sum of the radii)."""
        angle = area.radius_km / EARTH_RADIUS_KM
        factors = np.append(_compute_unit_vectors(area[:2]), (-np.cos(angle), np.sin(angle)))
        return np.asarray((factors @ self._terms >= 0) | (self._angles >= np.pi - angle))


def compute_gaps_km(areas: Floats, latitude: float, longitude: float) -> Floats:
    """Return the distance from a point to each row of `areas`, which is negative inside it."""
    points = LocalPlane(latitude, longitude).project_coordinates(areas[:, :2])
    return np.asarray(np.hypot(*points.T) - areas[:, 2])


def _compute_unit_vectors(coordinates: ArrayLike) -> Floats:
    latitudes, longitudes = np.radians(coordinates).T
    radii = np.cos(latitudes)
    return np.array([radii * np.cos(longitudes), radii * np.sin(longitudes), np.sin(latitudes)]).T
