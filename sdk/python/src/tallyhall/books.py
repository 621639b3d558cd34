"""A book of policies in a CSV file. The nodes read it, so that it means the same to every client."""

from base64 import b64encode
from collections.abc import Mapping, Sequence
from datetime import date
from typing import Literal, TypedDict, Unpack

from . import openapi as api
from .errors import TallyhallError
from .nodes import Call, in_full
from .policies import Policies
from .session import part
from .signing import compact

MAX_BYTES = 4 << 20
MAX_BACKTEST_BYTES = 6 << 20
LONGEST_BACKTEST = 30.0
ROWS_SHOWN = 20


class BookFormat(TypedDict, total=False):
    """What a CSV file cannot say of itself."""

    dates: str
    """The order of a date in figures, such as D.M.Y."""
    decimal: Literal[".", ","]
    encoding: str
    columns: Mapping[str, str]
    """What a column is, by its heading: another column's name, metadata or ignore."""


class RejectedRowsError(TallyhallError):
    """No policy was made, since these rows of the file are bad."""

    def __init__(self, rejected: list[api.RejectedRow]) -> None:
        lines = [f"no policy was made, since {len(rejected)} rows were rejected:"]
        for row in rejected[:ROWS_SHOWN]:
            column = f", column {row['column']}" if "column" in row else ""
            lines.append(f"  row {row['row']}{column}: {row['cause']}")
        super().__init__("\n".join(lines))
        self.rejected = rejected


def book_file(csv: bytes | str) -> bytes:
    """Text gets a byte-order mark, so that no `encoding` can misread it."""
    return csv.removeprefix("\ufeff").encode("utf-8-sig") if isinstance(csv, str) else csv


class Books(Policies):
    def import_csv(
        self, template: str, csv: bytes | str, *, dry_run: bool = False, **format: Unpack[BookFormat]
    ) -> list[api.Policy]:
        """Makes a policy of each row of a CSV file, given its contents, and returns them.

        With any bad row it makes none, and raises `RejectedRowsError`. After any other error,
        call it again: no policy is made twice. Over a third of the nodes must read the file alike.
        """
        file = book_file(csv)
        if len(file) > MAX_BYTES:
            raise ValueError("a node reads at most 4 MiB; split the file, or use `tallyhall contract import`")
        author, path = self._session.author, f"/v1/templates/{part(template)}/imports"
        body = compact({**format, "file": b64encode(file).decode(), "dry_run": True})
        call: Call[tuple[list[api.RejectedRow], list[api.Policy]]] = Call(
            "POST",
            path,
            lambda reply, _: (list(reply["rejected"]), list(reply.get("contracts") or ())),
            lambda: author.call("POST", path, body),
            body,
            patient=True,
            word=in_full,
        )
        rejected, policies = self._session.nodes.anywhere(call, self._session.deadline())
        if rejected:
            raise RejectedRowsError(rejected)
        if not dry_run:
            self.create(template, policies)
        return policies

    def backtest(
        self,
        template: str,
        book: bytes | str,
        pages: Mapping[str, bytes | str],
        first: date | str,
        last: date | str,
        *,
        against: str = "",
        yearly: bool = False,
        cases: Sequence[api.BacktestCase] = (),
        **format: Unpack[BookFormat],
    ) -> api.BacktestReport:
        """Has a node work out what a book would have been paid, from the first day to the last.

        `template` and `against` are YAML. `pages` has the contents of each saved page of data, by its HOST/PATH.
        It changes nothing, and the report is one node's word.
        """
        saved = {name: b64encode(page.encode() if isinstance(page, str) else page).decode() for name, page in pages.items()}
        history = {"pages": saved, "from": str(first), "until": str(last), "yearly": yearly, "cases": list(cases)}
        file = b64encode(book_file(book)).decode()
        body = compact({**format, **history, "template": template, "against": against, "file": file})
        if len(body) >= MAX_BACKTEST_BYTES:
            raise ValueError("a node takes a request of under 6 MiB; use `tallyhall contract backtest`")
        author, path = self._session.author, "/v1/backtests"
        call: Call[api.BacktestReport] = Call(
            "POST",
            path,
            lambda reply, _: {"versions": list(reply["versions"]), "csv": reply["csv"], "html": reply["html"]},
            lambda: author.call("POST", path, body),
            body,
            hold=LONGEST_BACKTEST,
            patient=True,
        )
        return self._session.nodes.anywhere(call, self._session.deadline())
