from spectrum_watch.formats.emissions import Emission, EmissionTracker
from spectrum_watch.protocol.records import MapRecord, Status


def create_records(*maps):
    """Each map is a list of channels, ("saturated", channels), or an insufficient frame count."""
    frame = 0
    for item in maps:
        if isinstance(item, int):
            record = MapRecord(frame, item, Status.INSUFFICIENT, (), ())
        else:
            status, channels = (
                (Status.SATURATED, item[1]) if isinstance(item, tuple) else (Status.OK, item)
            )
            record = MapRecord(frame, 1, status, (), (), tuple(channels), (90,) * len(channels))
        frame = record.end_frame
        yield record


def track_emissions(*maps):
    tracker = EmissionTracker()
    ended = [item for record in create_records(*maps) for item in tracker.add_record(record)[1]]
    return ended + tracker.get_open_emissions()


def test_adjacent_channels_that_start_together_are_one_emission():
    assert track_emissions([], [4, 5, 9], [5], []) == [
        Emission(1, 2, 9, 9, False, 90),
        Emission(1, 3, 4, 5, False, 90),
    ]


def test_burst_beside_a_carrier_is_separate():
    assert track_emissions([4], [4, 5], [4]) == [
        Emission(1, 2, 5, 5, False, 90),
        Emission(0, 3, 4, 4, True, 90, end_uncertain=True),
    ]


def test_unobserved_frames_are_gaps_and_never_idle():
    assert track_emissions([], [4, 7], 10, ("saturated", [9]), [4], []) == [
        Emission(1, 2, 7, 7, False, 90, end_uncertain=True),
        Emission(12, 13, 9, 9, True, 90),
        Emission(1, 14, 4, 4, False, 90, gap_frame_count=11),
    ]


def test_resuming_after_every_record_gives_the_same_emissions():
    maps = ([1], [1, 3, 4], 2, [4, 8], ("saturated", []), [8], [])
    tracker, ended = EmissionTracker(), []
    for record in create_records(*maps):
        tracker = EmissionTracker(tracker.get_open_emissions(), tracker.previous_frame_ok)
        ended += tracker.add_record(record)[1]
    assert ended == track_emissions(*maps)
