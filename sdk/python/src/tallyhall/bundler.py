"""Lets a busy client's single asks share a signature."""

import math
import threading
import time

from .asking import BatchRows, Submission
from .errors import GaveUpError
from .models import Acknowledged
from .session import Session

BUNDLING_TIME = 0.01  # How soon after the last one an ask must come to be bundled, and how long it then waits for others.


class _Gathering:
    def __init__(self, session: Session) -> None:
        self.rows, self.done = BatchRows(session), threading.Event()
        self.taken: dict[int, Acknowledged] = {}
        self.gave_up: GaveUpError | None = None


class Bundler:
    """Sends the asks of many threads together, so that every validator checks and stores one signature in place of many.

    A bundle is only a first try. An ask that gets anything but a receipt from it is then sent alone, so no
    refusal is ever taken from one. An ask that follows a pause is sent alone at once.
    """

    def __init__(self, session: Session) -> None:
        self._session, self._lock, self._last = session, threading.Lock(), -math.inf
        self._open: _Gathering | None = None

    def ask(self, submission: Submission) -> Acknowledged | None:
        """Returns None if the ask is still to be sent. One with a statement always is, since that needs many witnesses."""
        with self._lock:
            before, self._last = self._last, time.monotonic()
            if self._last - before >= BUNDLING_TIME or submission.words:
                return None
            gathering = self._open
            index = gathering.rows.add(submission) if gathering else None
            leads = index is None
            if gathering is None or index is None:
                gathering = _Gathering(self._session)
                index = gathering.rows.add(submission)
                if index is None:
                    return None
                self._open = gathering
        if leads:
            self._send(gathering)
        gathering.done.wait()
        if gathering.gave_up:
            raise gathering.gave_up
        return gathering.taken.get(index)

    def _send(self, gathering: _Gathering) -> None:
        try:
            time.sleep(BUNDLING_TIME)
            self._close(gathering)
            gathering.taken = gathering.rows.try_once()
        except GaveUpError as error:  # Each has had all its time.
            gathering.gave_up = error
        finally:
            self._close(gathering)
            gathering.done.set()

    def _close(self, gathering: _Gathering) -> None:
        with self._lock:
            if self._open is gathering:
                self._open = None
