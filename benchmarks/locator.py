"""The locator's error and the coverage of its 90% region, offline, under several propagations.

python -m benchmarks.locator
"""

import math
from dataclasses import dataclass

import numpy as np

from spectrum_watch.location.geodesy import Floats, LocalPlane
from spectrum_watch.location.locator import Ellipse, Failure, locate_emitter
from spectrum_watch.protocol.levels import STRONGEST_COUNT
from spectrum_watch.simulation.geography import AREA_SIDE_KM, MIN_DISTANCE_KM, compute_positions

Trial = tuple[Ellipse | Failure, tuple[float, float]]
"""An estimate, and the true latitude and longitude."""


@dataclass(frozen=True)
class Case:
    receiver_count: int = 800
    exponent: float = 3.5
    shadowing_db: float = 8
    sample_count: int = 50
    listed_count: int = STRONGEST_COUNT
    separation_km: float = 0
    """The distance to a second emitter of equal power, if positive."""
    corner: tuple[float, float] = (50, 5)

    def run_trials(self, trial_count: int, seed: int) -> list[Trial]:
        generator, plane = np.random.default_rng(seed), LocalPlane(*self.corner)
        sites_km = AREA_SIDE_KM * compute_positions(range(self.receiver_count))
        sites = np.array([plane.compute_coordinates(site) for site in sites_km])

        def draw_powers(emitter_km: Floats) -> Floats:
            distances_km = np.maximum(np.hypot(*(sites_km - emitter_km).T), MIN_DISTANCE_KM)
            shadowing = 10 ** (generator.normal(0, self.shadowing_db, len(sites)) / 10)
            return np.asarray(shadowing * distances_km**-self.exponent)

        trials = []
        for emitter_km in AREA_SIDE_KM * generator.random((trial_count, 2)):
            powers = draw_powers(emitter_km)
            if self.separation_km:
                inward = AREA_SIDE_KM / 2 - emitter_km
                powers += draw_powers(emitter_km + self.separation_km * inward / np.hypot(*inward))
            levels_db = 10 * np.log10(powers * generator.chisquare(self.sample_count, len(sites)))
            listed, censored = np.split(np.argsort(-levels_db), [self.listed_count])
            estimate = locate_emitter(sites[listed], levels_db[listed], sites[censored])
            trials.append((estimate, plane.compute_coordinates(emitter_km)))
        return trials


def score_trials(trials: list[Trial]) -> tuple[float, float, float]:
    """Return the share with a position, its median error in km, and its region's coverage."""
    errors_km, inside_count = [], 0
    for estimate, truth in trials:
        if isinstance(estimate, Ellipse):
            east, north = LocalPlane(*estimate[:2]).project_coordinates(truth)
            error = complex(north, east) * np.exp(-1j * math.radians(estimate.bearing_degrees))
            errors_km.append(abs(error))
            inside_count += (
                math.hypot(error.real / estimate.semi_major_km, error.imag / estimate.semi_minor_km)
                <= 1
            )
    if not errors_km:
        return 0, math.nan, math.nan
    return len(errors_km) / len(trials), float(np.median(errors_km)), inside_count / len(errors_km)


CASES = {
    "Default": Case(),
    "Exponent 2.5": Case(exponent=2.5),
    "Exponent 4.5": Case(exponent=4.5),
    "Shadowing 4 dB": Case(shadowing_db=4),
    "Shadowing 11 dB": Case(shadowing_db=11),
    "One frame": Case(sample_count=1),
    "100 receivers": Case(receiver_count=100),
    "32 levels instead of 16": Case(listed_count=32),
    "Two emitters, 30 km apart": Case(separation_km=30),
    "Two emitters, 60 km apart": Case(separation_km=60),
}

if __name__ == "__main__":
    print("| Case | With a position | Median error, km | Inside the region |\n|---|---|---|---|")
    for name, case in CASES.items():
        print(
            "| {} | {:.1%} | {:.1f} | {:.1%} |".format(
                name, *score_trials(case.run_trials(1000, 7))
            )
        )
