"""Has over a third of the nodes bear out each streamed result, since one that a recovery gave up still has its proof."""

import time
from collections.abc import Mapping
from typing import Any

from .errors import RefusedError
from .models import Ended, Open
from .nodes import Call, Witnesses
from .reading import read
from .session import PAGE_SIZE, Session, query

RESULT_TYPES = "question.final,question.undetermined"
PAGES_LAST = 10.0  # seconds for which a page bears out its results, since a reader may pause through a recovery


class Standing:
    """No seq is used twice, so it is enough that they list it. Their pages bear out those that follow it too."""

    def __init__(self, session: Session, filters: Mapping[str, str | None]) -> None:
        self._session, self._filters = session, filters
        self._listed: dict[str, set[int]] = {node: set() for node in session.nodes.urls}  # the seqs in its latest page
        self._listed_at = 0.0

    def confirm(self, result: Ended, after: str) -> None:
        if time.time() - self._listed_at > PAGES_LAST:
            self._listed, self._listed_at = {node: set() for node in self._listed}, time.time()
        try:
            if not self._is_listed(result.seq):
                self._list(result.seq, after)
            # Their pages may end before it.
            q = result if self._is_listed(result.seq) else read(self._session, result.id).question
        except RefusedError as refusal:  # It is not that of the node which streams.
            raise LookupError(f"the other nodes do not bear out result {result.seq}") from refusal
        if isinstance(q, Open) or q.seq != result.seq:
            raise LookupError(f"the question of result {result.seq} stands otherwise")

    def _is_listed(self, seq: int) -> bool:
        needed = Witnesses(len(self._listed)).beyond_liars
        return needed == 1 or sum(seq in seqs for seqs in self._listed.values()) >= needed

    def _list(self, seq: int, after: str) -> None:
        """Asks nodes for the results after the cursor, until enough agree on whether seq is among them."""
        session, path = self._session, "/v1/events/page" + query({**self._filters, "after": after, "types": RESULT_TYPES})

        def believe(page: Any, node: str) -> bool:
            self._listed[node] = {int(event["seq"]) for event in page["events"][:PAGE_SIZE]}
            return seq in self._listed[node]

        call = Call("GET", path, believe, lambda: session.credentials(path), patient=True, hurried=True, word=str)
        session.nodes.anywhere(call, session.deadline())
