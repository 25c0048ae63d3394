"""The holder's half of the map log's protocol: promises and accepted records.

Any start may be from an old or empty disk. Until a `Synchronize` names this start's nonce, the
acceptor is recovering: it keeps its promise, but accepts no `Append`. The caller sends a `Promise`
or an `Accepted` only after the log is on disk.
"""

import logging
from collections.abc import Iterable
from typing import Protocol

from spectrum_watch.protocol.log_window import LogWindow
from spectrum_watch.protocol.replication import (
    Accepted,
    Append,
    Epoch,
    Prepare,
    Promise,
    Refused,
    Synchronize,
)

logger = logging.getLogger(__name__)


class AcceptorLog(Protocol):
    window: LogWindow
    promise: Epoch
    log_epoch: Epoch

    def raise_promise(self, epoch: Epoch) -> None: ...

    def append(self, records: Iterable[bytes]) -> None: ...

    def replace_unsaved(self, source: LogWindow, log_epoch: Epoch) -> bool: ...


class Acceptor:
    def __init__(self, log: AcceptorLog, nonce: int) -> None:
        self.nonce = nonce
        self.recovering = True
        self.computed_from_frame: int | None = None
        """See `Promise.computed_from_frame`."""
        self._log = log
        self._is_synchronized = False

    def handle_prepare(
        self, prepare: Prepare, conflicts: tuple[int, ...], has_lost_log: bool
    ) -> Promise | Refused:
        log, window = self._log, self._log.window
        if prepare.epoch < log.promise:
            return Refused(log.promise)
        log.raise_promise(prepare.epoch)
        last_saved_record, records = None, []
        if prepare.confirmed_round == 0:
            records = window.records[window.saved_count :]
            if window.saved_count:
                last_saved_record = window.records[window.saved_count - 1]
        return Promise(
            epoch=prepare.epoch,
            round=prepare.round,
            nonce=self.nonce,
            recovering=self.recovering,
            synchronized=self._is_synchronized and log.log_epoch == prepare.epoch,
            log_epoch=log.log_epoch,
            saved=window.saved,
            end=window.end,
            last_saved_record=last_saved_record,
            records=records,
            conflicts=conflicts,
            has_lost_log=has_lost_log,
            computed_from_frame=self.computed_from_frame,
        )

    def handle_synchronize(self, message: Synchronize) -> Accepted | None:
        log = self._log
        if message.epoch != log.promise or message.nonce != self.nonce:
            return None
        source = LogWindow(message.previous, message.records)
        self._is_synchronized = log.replace_unsaved(source, message.epoch)
        if not self._is_synchronized:
            return None
        if self.recovering:
            logger.info("recovered at frame %d", log.window.end.frame)
        self.recovering, self.computed_from_frame = False, message.computed_from_frame
        return Accepted(message.epoch, log.window.end)

    def handle_append(self, append: Append, *, is_writable: bool) -> Accepted | None:
        log = self._log
        if not (self._is_synchronized and append.epoch == log.promise == log.log_epoch):
            return None
        self._is_synchronized = is_writable and append.previous == log.window.end
        if not self._is_synchronized:
            return None
        log.append(append.records)
        return Accepted(append.epoch, log.window.end)
