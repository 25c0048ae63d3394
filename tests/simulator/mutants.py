"""Deliberately broken rules, as patches of production classes. The checkers must catch each."""

import math
from contextlib import nullcontext
from dataclasses import replace
from functools import partialmethod
from unittest.mock import patch

import msgspec

from spectrum_watch.coordinator import job
from spectrum_watch.coordinator.backfill import Backfill
from spectrum_watch.coordinator.delays import FleetDelays
from spectrum_watch.coordinator.outage_policy import OutageTimer
from spectrum_watch.coordinator.solver_pool import SolverPool
from spectrum_watch.coordinator.window import MAX_WINDOW_SIZE, Window
from spectrum_watch.holder.machine import Holder
from spectrum_watch.protocol.deadlines import EXTENDED
from spectrum_watch.protocol.fusion import Health
from spectrum_watch.protocol.ingest import Acknowledgement, Measurement
from spectrum_watch.protocol.replication import NO_EPOCH, Synchronize
from spectrum_watch.receiver.machine import Receiver
from spectrum_watch.replication.proposer import Proposer
from spectrum_watch.solver.attempt import Attempt
from spectrum_watch.solver.exchange import Exchange
from spectrum_watch.solver.machine import Solver
from spectrum_watch.solver.round_timer import RoundTimer


def load_without_recovering(holder, original):
    original(holder)
    holder.acceptor.recovering = False


def count_first_replies(proposer, original, term, round_number):
    return [item.promise for item in term.followers.values() if item.promise.round >= round_number]


def create_stored_counter(holder, original):
    store = holder._store
    store.image = replace(store.image, start_count=store.image.start_count + 1)
    return store.image.start_count


def load_without_promise(holder, original):
    original(holder)
    holder.log.promise = NO_EPOCH


def allow_any_recovery(proposer, original, term, follower):
    return True


def synchronize_saved_records(proposer, original, term, log, holder, follower):
    original(proposer, term, log, holder, follower)
    if follower.promise.recovering and follower.synchronized_round is not None:
        _, message = proposer.outbox.pop()
        count = max(log.saved_count - log.find_position(message.previous), 0)
        records = message.records[:count]
        proposer.send(holder, Synchronize(message.epoch, message.nonce, message.previous, records))


def create_epoch_from_id(proposer, original):
    """Return the lowest (counter, id) that the holders accept and this process has not used."""
    counter, owner = proposer._highest_epoch
    is_unused = owner == proposer._node.number and not proposer.counters["candidacies"]
    return counter if is_unused and counter else counter + 1, proposer._node.number


def add_overlapping_sums(exchange, original, shape, aggregator, contributors, data):
    """Hide the overlap from both the check of the route and that of `decode_sum`."""
    exchange.routes[aggregator] = exchange.routes.get(aggregator, 0) | contributors
    if exchange.iteration:
        exchange.iteration.total.contributors &= ~contributors
    return original(exchange, shape, aggregator, contributors, data)


def add_stale_sums(solver, original, aggregator, message):
    """Disable both guards against a former route's sums: the generation, and the overlap check."""
    generation = solver._links[aggregator].generation
    with apply_mutant("no-duplicate-check"):
        original(solver, aggregator, msgspec.structs.replace(message, generation=generation))


def omit_orphans(pool, original, now):
    original(pool, now)
    return []


def omit_unrecovered_frames(backfill, original, record, is_recoverable, *_):
    return original(backfill, record, False)


def keep_recovered_frames_open(backfill, original, frame, end_frame):
    backfill.queue_range(frame, end_frame)


def ignore_saved_maps(backfill, original, record):
    backfill._announcement_time = math.inf  # Or the receivers discard the mapped frames.
    original(
        backfill, msgspec.structs.replace(record, status=job.Status.INSUFFICIENT, recovered=())
    )


def skip_some_fsyncs(holder, original, now):
    deadline = original(holder, now)
    store, image = holder._store, holder._store.unsynced_image
    if image is not None and image.state.end.frame % 7 == 0:
        store.unsynced_image = None
    return deadline


def publish_without_quorum(current_job, original, *arguments):
    return msgspec.structs.replace(original(current_job, *arguments), status=job.Status.OK)


def drop_channels(current_job, original, *arguments):
    record = original(current_job, *arguments)
    return msgspec.structs.replace(record, channels=(), score_tenths=(), supporter_counts=())


def acknowledge_on_arrival(receiver, original, peer, message, now):
    original(receiver, peer, message, now)
    if type(message) is Measurement:
        receiver.send(peer, Acknowledgement([message.frame]))


def leak_measurement(receiver, original, peer, message, now):
    original(receiver, peer, message, now)
    if type(message) is Measurement:
        for aggregator in receiver._aggregators:
            receiver.send(aggregator, Health(message.values[:16], None, {}))


def confirm_every_time(timer, original, current_round, confirmed_time, now):
    return original(timer, current_round, now, now)


def ignore_pending_tasks(timer, original, jobs, *arguments):
    jobs[0].is_timed_out = True
    return original(timer, jobs, *arguments)


def open_whole_window(window, original, max_size):
    window._size = MAX_WINDOW_SIZE


def allow_any_exclusion(attempt, original, *_):
    return True


def await_slow_receivers(delays, original, *arguments):
    with patch.dict(delays.suspects, {EXTENDED: 0}):
        return original(delays, *arguments)


def confirm_holders_clock(timer, original, current_job, now):
    original(timer, current_job, now if current_job.ended_at is None else current_job.ended_at)


LOG_MUTANTS = {
    "plain-paxos": (Holder, "_load", load_without_recovering),
    "first-round-counts": (Proposer, "_get_counted_replies", count_first_replies),
    "stored-incarnation": (Holder, "_create_nonce", create_stored_counter),
    "dropped-promise": (Holder, "_load", load_without_promise),
    "recovery-without-round": (Proposer, "_may_synchronize", allow_any_recovery),
    "saved-records-only": (Proposer, "_synchronize", synchronize_saved_records),
    "reused-epoch": (Proposer, "_create_epoch", create_epoch_from_id),
    "skipped-fsync": (Holder, "advance", skip_some_fsyncs),
}
FULL_MUTANTS = {
    "no-duplicate-check": (Exchange, "add_sum", add_overlapping_sums),
    "guessed-map": (job.Job, "create_insufficient_record", publish_without_quorum),
    "early-acknowledgement": (Receiver, "handle_message", acknowledge_on_arrival),
    "dropped-channels": (job.Job, "create_map", drop_channels),
    "leaked-measurement": (Receiver, "handle_message", leak_measurement),
}
OUTAGE_MUTANTS = {
    "no-recovery": (Backfill, "annotate_record", omit_unrecovered_frames),
    "repeated-recovery": (Backfill, "close_range", keep_recovered_frames_open),
    "unread-log": (Backfill, "_apply_saved_record", ignore_saved_maps),
}
SOLVER_MUTANTS = {
    "stale-route": (Solver, "_add_sums", add_stale_sums),
    "no-second-attempt": (SolverPool, "take_orphans", omit_orphans),
}
"""No message is duplicated in this mode, so only a receiver that moves can count twice."""
BOTTLENECK_MUTANTS = {
    "unconfirmed-rounds": (RoundTimer, "check_expiry", confirm_every_time),
    "expiry-by-time": (OutageTimer, "is_expired", ignore_pending_tasks),
    "unbounded-window": (Window, "limit_size", open_whole_window),
    "unbounded-deadlines": (Attempt, "_can_exclude", allow_any_exclusion),
    "awaited-minority": (FleetDelays, "update_pace", await_slow_receivers),
    "holders-confirm-clock": (OutageTimer, "confirm_clock", confirm_holders_clock),
}
MUTANTS_BY_MODE = {
    "log": LOG_MUTANTS,
    "full": FULL_MUTANTS,
    "outage": OUTAGE_MUTANTS,
    "solver": SOLVER_MUTANTS,
    "bottleneck": BOTTLENECK_MUTANTS,
}
MUTANTS = {name: item for mutants in MUTANTS_BY_MODE.values() for name, item in mutants.items()}


def apply_mutant(name):
    """Return a context in which mutant `name`, unless it is None, replaces one method."""
    if name is None:
        return nullcontext()
    owner, attribute, function = MUTANTS[name]
    return patch.object(owner, attribute, partialmethod(function, getattr(owner, attribute)))
