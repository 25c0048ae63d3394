from spectrum_watch.formats.coverage import Regions
from spectrum_watch.formats.emissions import Emission, EmissionTracker, TrackerState, merge_runs
from spectrum_watch.protocol.records import Exclusion, MapRecord, Status

REGIONS = Regions(["north"] * 10 + ["south"] * 30)


def create_records(*maps):
    """Each map is channels, ("saturated" or "partial", channels), or an insufficient count."""
    frame = 0
    for item in maps:
        if isinstance(item, int):
            record = MapRecord(frame, item, Status.INSUFFICIENT, (), ())
        else:
            kind, channels = item if isinstance(item, tuple) else ("ok", item)
            status = Status.SATURATED if kind == "saturated" else Status.OK
            roster = ((0, 39),), ()
            if kind == "partial":
                roster = ((6, 39),), ((Exclusion.OFFLINE, ((0, 5),)),)
            columns = tuple(channels), (90,) * len(channels), (0,) * len(channels)
            record = MapRecord(frame, 1, status, *roster, *columns)
        frame = record.end_frame
        yield record


def track_emissions(records):
    tracker = EmissionTracker(REGIONS, TrackerState())
    ended = [item for record in records for item in tracker.add_record(record)[1]]
    return merge_runs(ended + tracker.get_state().runs)


def track_maps(*maps):
    return track_emissions(create_records(*maps))


def test_adjacent_channels_with_the_same_start_and_end_are_one_emission():
    assert track_maps([], [4, 5, 9], [4, 5], []) == [
        Emission(1, 3, 4, 5, False, 90),
        Emission(1, 2, 9, 9, False, 90),
    ]


def test_bursts_beside_a_carrier_are_separate_even_if_they_start_together():
    assert track_maps([], [4, 5], [4], [4, 5], [4]) == [
        Emission(1, 5, 4, 4, False, 90, end_uncertain=True),
        Emission(1, 2, 5, 5, False, 90),
        Emission(3, 4, 5, 5, False, 90),
    ]


def test_unobserved_frames_are_gaps_and_never_idle():
    assert track_maps([], [4, 7], 10, ("saturated", [9]), [4], []) == [
        Emission(1, 14, 4, 4, False, 90, gap_frame_count=11),
        Emission(1, 2, 7, 7, False, 90, end_uncertain=True),
        Emission(12, 13, 9, 9, True, 90),
    ]


def test_uncovered_region_suspends_only_the_emissions_that_vanish_with_it():
    assert track_maps([], [4, 7], ("partial", [7]), ("partial", []), [4, 9], []) == [
        Emission(1, 5, 4, 4, False, 90, gap_frame_count=2),
        Emission(1, 3, 7, 7, False, 90),
        Emission(4, 5, 9, 9, True, 90),
    ]


def test_resuming_after_every_record_gives_the_same_emissions():
    maps = ([1], [1, 3, 4], 2, [4, 8], ("saturated", []), ("partial", []), [8, 9], [])
    state, ended = TrackerState(), []
    for record in create_records(*maps):
        tracker = EmissionTracker(REGIONS, state)
        ended += tracker.add_record(record)[1]
        state = tracker.get_state()
    assert merge_runs(ended) == track_maps(*maps)
