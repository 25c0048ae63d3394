"""Locates an emitter from its strongest received levels.

The model is level = power - 10 * exponent * log10(distance) + normal shadowing, with all three
parameters unknown. A receiver that measured and is not among the strongest is a censored
observation: its level is below the weakest listed one. The posterior over positions is integrated
by adaptive importance sampling on a fixed spiral, so the result is deterministic.
See journal/decisions/enforcement/location.md.
"""

import math
from typing import Literal, NamedTuple

import numpy as np
from scipy.special import ndtr

from spectrum_watch.location.geodesy import Floats, LocalPlane

REGION_PROBABILITY = 0.9
MIN_RECEIVER_COUNT = 4

_EXPONENT_MEAN, _EXPONENT_SIGMA = 3.5, 0.8
_SHADOWING_DB, _SHADOWING_PRIOR_COUNT = 8.0, 4
_MIN_DISTANCE_SHARE = 0.02  # Of the listed receivers' spread. It stands for the antenna heights.
_DEAF_PROBABILITY = 0.01
_NEAR_CENSORED_COUNT, _FAR_STRATUM_COUNT = 40, 40
_POINT_COUNTS = (128, 256)
_NEWTON_STEP_COUNT = 4
_MAX_PAIR_GAIN = 6.0  # In log likelihood, of two emitters over one.
_MAX_AXIS_SHARE = 1.5
_AXIS_MARGIN = 1.04  # Without it, the region held 85 to 88% of simulated emitters.

Failure = Literal["too_few_receivers", "geometry", "no_single_source"]


class Ellipse(NamedTuple):
    """The posterior mean, and the region around it that has REGION_PROBABILITY."""

    latitude: float
    longitude: float
    semi_major_km: float
    semi_minor_km: float
    bearing_degrees: float


def locate_emitter(listed: Floats, levels_db: Floats, censored: Floats) -> Ellipse | Failure:
    """`listed` and `censored` hold receivers' (latitude, longitude), `listed` strongest first."""
    if len(listed) < MIN_RECEIVER_COUNT:
        return "too_few_receivers"
    plane = LocalPlane(*listed[0])
    sites, others = plane.project_coordinates(listed), plane.project_coordinates(censored)
    variances = np.linalg.eigvalsh(np.cov(sites.T))
    if variances[0] <= 1e-3 * variances[1] + 1e-6:  # Collinear sites give two mirrored positions.
        return "geometry"
    spread_km = math.sqrt(variances.sum())
    others, multiplicities = _sample_censored(others, sites)
    receivers = np.concatenate([sites, others])

    def compute_log_likelihoods(squared_distances: Floats) -> Floats:
        distances_db = 5 * np.log10(squared_distances / spread_km**2 + _MIN_DISTANCE_SHARE**2)
        return _fit_propagation(distances_db, levels_db - levels_db.min(), multiplicities)

    centre, covariance = sites[:3].mean(axis=0), np.eye(2) * (spread_km / 3) ** 2
    for point_count in _POINT_COUNTS:
        offsets, areas = _create_spiral(point_count)
        points = centre + offsets @ np.linalg.cholesky(covariance).T
        squared_distances = _compute_squared_distances(points, receivers)
        log_likelihoods = compute_log_likelihoods(squared_distances)
        # Nearly uniform among the receivers. Outside the fleet, an emitter needs ever more power.
        priors = 1 / (1 + (squared_distances.min(axis=1) / spread_km**2) ** 2)
        weights = areas * priors * np.exp(log_likelihoods - log_likelihoods.max())
        weights /= weights.sum()
        centre = weights @ points
        deviations = points - centre
        # The second term is the spiral's resolution, for a posterior that falls on one point.
        covariance = (deviations.T * weights) @ deviations + covariance * (2 / point_count)

    to_peaks = _compute_squared_distances(_find_peaks(sites, levels_db), receivers)
    to_pairs = to_peaks[np.array(np.triu_indices(len(to_peaks), 1))].min(axis=0)
    gain = compute_log_likelihoods(to_pairs).max() - log_likelihoods.max()
    if gain > _MAX_PAIR_GAIN:
        return "no_single_source"
    axes = _fit_axes(deviations, weights, covariance)
    is_outside = _compute_squared_distances(centre[None], sites).min() > spread_km**2
    if is_outside or axes[0] > _MAX_AXIS_SHARE * spread_km:
        return "geometry"
    return Ellipse(*plane.compute_coordinates(centre), *axes)


def _find_peaks(sites: Floats, levels_db: Floats) -> Floats:
    """Return the level-weighted centre of each site's neighbourhood."""
    squared_distances = _compute_squared_distances(sites, sites)
    squared_spacing = np.median(np.where(squared_distances, squared_distances, np.inf).min(axis=1))
    weights = np.exp(-squared_distances / (3 * squared_spacing))
    weights *= 10 ** ((levels_db - levels_db.max()) / 30)
    return np.asarray(weights @ sites / weights.sum(axis=1, keepdims=True))


def _sample_censored(others: Floats, sites: Floats) -> tuple[Floats, Floats]:
    """Return the `others` near `sites`, a sample of the rest, and how many each stands for."""
    order = _compute_squared_distances(others, sites).min(axis=1).argsort()
    far_bounds = np.geomspace(_NEAR_CENSORED_COUNT, len(others) + 1, _FAR_STRATUM_COUNT)
    bounds = np.unique(np.r_[:_NEAR_CENSORED_COUNT, far_bounds].clip(max=len(others)).astype(int))
    return others[order[(bounds[:-1] + bounds[1:]) // 2]], np.diff(bounds).astype(float)


def _compute_squared_distances(points: Floats, sites: Floats) -> Floats:
    return np.asarray((points[:, :1] - sites[:, 0]) ** 2 + (points[:, 1:] - sites[:, 1]) ** 2)


def _create_spiral(point_count: int) -> tuple[Floats, Floats]:
    """Return points with the heavy-tailed density of Student's t, and the area around each."""
    tails = (np.arange(point_count) + 0.5) / point_count
    angles = np.arange(point_count) * math.pi * (3 - math.sqrt(5))
    radii = np.sqrt(3 * (1 / tails - 1))
    return (radii * [np.cos(angles), np.sin(angles)]).T, tails**-2


def _fit_propagation(distances_db: Floats, levels_db: Floats, multiplicities: Floats) -> Floats:
    """Return each point's log marginal likelihood.

    `distances_db` is [points, receivers]. The receivers after those of `levels_db` are below 0 dB.
    This is a Tobit regression in the parameters (power, exponent, 1) / shadowing, in which it is
    concave, integrated by Laplace's method.
    """
    count = len(levels_db)
    design = np.zeros((*distances_db.shape, 3))
    design[..., 0], design[..., 1], design[:, :count, 2] = -1, distances_db, levels_db
    observed, censored = design[:, :count], design[:, count:]
    prior = _SHADOWING_DB * np.array(
        [
            [0, 1 / _EXPONENT_SIGMA, -_EXPONENT_MEAN / _EXPONENT_SIGMA],
            [0, 0, math.sqrt(_SHADOWING_PRIOR_COUNT)],
        ]
    )
    gram = observed.mT @ observed + prior.T @ prior
    total_count = count + _SHADOWING_PRIOR_COUNT

    parameters = np.tile(np.array([0, _EXPONENT_MEAN, 1]) / _SHADOWING_DB, (len(design), 1))
    parameters[:, 0] = np.vecdot(observed.mean(axis=1), parameters) - 0.5
    for _ in range(_NEWTON_STEP_COUNT):
        margins = np.clip((censored @ parameters[..., None])[..., 0], -8, 8)
        probabilities = ndtr(margins) * (1 - _DEAF_PROBABILITY) + _DEAF_PROBABILITY
        hazards = np.exp(-(margins**2) / 2) / (math.sqrt(2 * math.pi) * probabilities)
        curvatures = multiplicities * np.maximum(hazards * (hazards + margins), 0)
        products = (gram @ parameters[..., None])[..., 0]
        values = np.log(probabilities) @ multiplicities - np.vecdot(parameters, products) / 2
        values += total_count * np.log(parameters[:, 2])
        gradients = ((multiplicities * hazards)[:, None] @ censored)[:, 0] - products
        gradients[:, 2] += total_count / parameters[:, 2]
        hessians = gram + (censored.mT * curvatures[:, None]) @ censored
        hessians[:, 2, 2] += total_count / parameters[:, 2] ** 2
        steps = np.linalg.solve(hessians, gradients[..., None])[..., 0]
        # A step at most halves 1 / shadowing, which must stay positive.
        parameters += steps / np.maximum(-2 * steps[:, 2:] / parameters[:, 2:], 1)
    return np.asarray(values - np.linalg.slogdet(hessians).logabsdet / 2)


def _fit_axes(
    deviations: Floats, weights: Floats, covariance: Floats
) -> tuple[float, float, float]:
    """Scale the covariance ellipse to hold REGION_PROBABILITY of `weights`."""
    variances, directions = np.linalg.eigh(covariance)
    squared_radii = ((deviations @ directions) ** 2 / variances).sum(axis=1)
    scale = np.quantile(squared_radii, REGION_PROBABILITY, weights=weights, method="inverted_cdf")
    semi_minor_km, semi_major_km = (_AXIS_MARGIN * np.sqrt(scale * variances)).tolist()
    return semi_major_km, semi_minor_km, math.degrees(math.atan2(*directions[:, 1])) % 180
