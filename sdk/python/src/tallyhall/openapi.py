"""The shapes of the API. scripts/check-python makes this file from docs/openapi.json: do not edit it."""

from __future__ import annotations

from typing import Any, Literal, NotRequired, TypeAlias, TypedDict


class Adjustment(TypedDict):
    adjuster: NotRequired[str]
    awaits_ruling: bool
    began_from: NotRequired[str]
    began_until: NotRequired[str]
    ruling: NotRequired[str]
    signed: NotRequired[bool]


Amendment = TypedDict(
    "Amendment",
    {
        "ends": NotRequired[str | None],
        "from": NotRequired[str | None],
        "params": NotRequired[Any],
        "public": NotRequired[bool | None],
        "starts": NotRequired[str | None],
        "until": NotRequired[str | None],
        "version": NotRequired[int | None],
    },
)


Link: TypeAlias = str


class AppealBody(TypedDict):
    links: NotRequired[list[Link] | None]
    overturns: NotRequired[int | None]
    reason: NotRequired[str | None]
    salt: NotRequired[str | None]


class Application(TypedDict):
    admin: NotRequired[bool | None]
    allowance: int
    key: str
    name: str


class ApplicationList(TypedDict):
    applications: list[Application] | None
    next: NotRequired[str]


class Arg(TypedDict):
    about: NotRequired[str]
    choices: NotRequired[list[str] | None]
    default: NotRequired[Any]
    name: str
    required: bool
    type: str


class AskBody(TypedDict):
    args: dict[str, Any]
    links: NotRequired[list[Link] | None]
    metadata: NotRequired[dict[str, Any] | None]
    salt: NotRequired[str | None]
    statement: NotRequired[str | None]


class Behind(TypedDict):
    disputed: bool
    id: str
    parked: bool
    position: NotRequired[int]


class Bundle(TypedDict):
    requests: list[str]
    signature: str
    until: int


Cancellation = TypedDict(
    "Cancellation",
    {
        "from": NotRequired[str | None],
        "starts": NotRequired[str | None],
        "version": NotRequired[int | None],
    },
)


class Cap(TypedDict):
    daily: NotRequired[int | None]
    monthly: NotRequired[int | None]
    pause_watches: NotRequired[bool | None]


class Change(TypedDict):
    document: str


class CheckInputBody(TypedDict):
    contracts: list[Any] | None


class CitingSeat(TypedDict):
    hearing: int
    validator: int


Cover = TypedDict(
    "Cover",
    {
        "ends": NotRequired[str | None],
        "from": NotRequired[str | None],
        "starts": NotRequired[str | None],
        "until": NotRequired[str | None],
        "waiting": NotRequired[str | None],
    },
)


class Declaration(TypedDict):
    height: int
    made_ms: int
    model: str


class Dissent(TypedDict):
    at: str
    contract: NotRequired[str]
    hearing: int
    question: NotRequired[str]


class DissentList(TypedDict):
    count: int
    dissents: list[Dissent]


class Draw(TypedDict):
    epoch: int
    height: int
    last: NotRequired[list[int] | None]
    seed: NotRequired[str]


Edition = TypedDict(
    "Edition",
    {
        "at": str,
        "edition": int,
        "follows": NotRequired[int],
        "from": NotRequired[str],
        "original": NotRequired[Any],
        "params": Any,
        "template": str,
        "until": NotRequired[str],
        "withdrawn": NotRequired[bool],
    },
)


class Epoch(TypedDict):
    document: NotRequired[str]
    first: int
    number: int


class Evidence(TypedDict):
    cut: NotRequired[bool]
    passage: str
    read_at: str
    source: int
    url: NotRequired[str]
    validator: int


class Factor(TypedDict):
    field: str
    line: NotRequired[float]
    paying: NotRequired[list[str] | None]
    side: NotRequired[Literal["over", "from", "under", "up to"]]
    unit: NotRequired[str]


class Fault(TypedDict):
    line: NotRequired[int]
    location: NotRequired[str]
    message: str


class Gap(TypedDict):
    cause: str
    reason: str
    site: str
    status: Literal["unheard", "unclear"]
    url: str


Keeper: TypeAlias = int


class Keepers(TypedDict):
    keepers: list[Keeper]


class Limit(TypedDict):
    prefix: NotRequired[str | None]
    template: NotRequired[str | None]


class Limits(TypedDict):
    appeal_window_s: float
    appeals: int
    max_age_s: float
    patience_s: float


class LossDate(TypedDict):
    began: str
    claim: str


class Member(TypedDict):
    family: str
    gone: NotRequired[bool]
    operator: str


class Models(TypedDict):
    declared: list[Declaration] | None
    validator: int


class Moment(TypedDict):
    clock_ns: int
    height: int
    time: str


class Move(TypedDict):
    adjuster: NotRequired[str | None]
    earlier: NotRequired[Literal["offer", "keep", "replace"]]
    holder: NotRequired[str | None]
    loss: NotRequired[LossDate]
    params: NotRequired[Any]
    propose: NotRequired[bool | None]
    template: NotRequired[str | None]


class OneOffBody(TypedDict):
    answer: Literal["bool", "choice", "number"]
    appeal_window: NotRequired[str | None]
    appellants: NotRequired[list[str] | None]
    choices: NotRequired[list[str] | None]
    ignore: NotRequired[str | None]
    metadata: NotRequired[dict[str, Any] | None]
    own: NotRequired[str | None]
    patience: NotRequired[str | None]
    public: NotRequired[bool | None]
    question: str
    quorum: NotRequired[int | None]
    reads: NotRequired[Literal["reports", "work"]]
    sources: list[str]
    unit: NotRequired[str | None]
    within: NotRequired[str | None]


Parked = TypedDict(
    "Parked",
    {
        "detail": str,
        "for": Literal["pages", "models", "validators", "votes", "quarantine"],
        "gaps": NotRequired[list[Gap] | None],
        "since": NotRequired[str],
        "until": NotRequired[str],
    },
)


class Peer(TypedDict):
    height: NotRequired[int]
    index: int
    name: NotRequired[str]
    operator: str
    release: NotRequired[str]
    state: Literal["working", "behind", "unreachable", "other_rules"]


class PeerList(TypedDict):
    at: str
    peers: list[Peer]


class PolicyFilter(TypedDict):
    id: NotRequired[str | None]
    params: NotRequired[Any]
    prefix: NotRequired[str | None]
    template: NotRequired[str | None]


class Proof(TypedDict):
    height: int
    index: int
    path: str
    signature: str
    statement: str


class Proposal(TypedDict):
    answer: Any
    award: int
    note: NotRequired[str]
    ranges: NotRequired[Any]


class ProposedMove(TypedDict):
    holder: NotRequired[str]
    move: Move
    waiting: list[str] | None


class PublishInputBody(TypedDict):
    source: str


class Quote(TypedDict):
    passage: str
    url: str


class Reach(TypedDict):
    false_payout: float
    undetermined: float
    wrong_no: float


class Receipt(TypedDict):
    app: str
    body: NotRequired[str]
    key: NotRequired[str]
    kind: str
    links: NotRequired[list[str] | None]
    metadata: NotRequired[str]
    proof: Proof
    request: str
    subject: NotRequired[str]
    template: NotRequired[str]
    terms: NotRequired[str]
    text_hash: NotRequired[str]


class Removed(TypedDict):
    name: str


Renewal = TypedDict(
    "Renewal",
    {
        "ends": NotRequired[str | None],
        "from": NotRequired[str | None],
        "params": NotRequired[Any],
        "starts": NotRequired[str | None],
        "until": NotRequired[str | None],
        "version": NotRequired[int | None],
    },
)


class Replay(TypedDict):
    after: str


class Roster(TypedDict):
    committee: int
    epoch: int
    members: list[Member] | None


class Row(TypedDict):
    args: Any
    contract: str
    key: str
    links: NotRequired[list[str] | None]
    metadata: NotRequired[Any]
    statement: NotRequired[str]


class Schedule(TypedDict):
    args: NotRequired[Any]
    every: str


class Seat(TypedDict):
    agrees: NotRequired[bool]
    answer: NotRequired[Any]
    award: NotRequired[int]
    closed: NotRequired[int]
    commitment: NotRequired[str]
    committed: NotRequired[int]
    model: NotRequired[str]
    revealed: NotRequired[int]
    salt: NotRequired[str]
    trouble: NotRequired[str]
    validator: int
    vote: NotRequired[str]


class ShownPage(TypedDict):
    note: NotRequired[str]
    question: NotRequired[str]
    text: NotRequired[str]
    url: str
    withheld: NotRequired[Literal["key", "length"]]


class SignedRow(TypedDict):
    args: Any
    contract: str
    key: str
    links: NotRequired[list[str] | None]
    metadata: NotRequired[Any]
    salt: NotRequired[str | None]
    signature: NotRequired[str | None]
    statement: NotRequired[str | None]
    until: NotRequired[int | None]


class SiteRate(TypedDict):
    host: str
    rate: float
    set_by: Literal["operator", "robots.txt", "unknown"]
    subjects_per_second: float


Span = TypedDict(
    "Span",
    {
        "from": str,
        "until": NotRequired[str],
    },
)


class Statement(TypedDict):
    app: str
    erased_at: NotRequired[str]
    filed_at: str
    hash: str
    kind: Literal["statement", "reason"]
    request: str
    salt: NotRequired[str]
    status: Literal["kept", "erased", "unreachable"]
    text: NotRequired[str]


class StatementList(TypedDict):
    statements: list[Statement] | None


class Stretch(TypedDict):
    from_ms: int
    kind: str
    made_ms: int
    params: NotRequired[str]
    until_ms: int


class Summary(TypedDict):
    factors: NotRequired[list[Factor] | None]
    ignored_links: NotRequired[list[str] | None]
    question: str
    takes_links: bool
    why: str


class Sums(TypedDict):
    awarded: int
    paid: int


class Sweep(TypedDict):
    asked: int
    contract: str
    done: bool
    key: str
    skipped: int


class SweepBody(TypedDict):
    args: dict[str, Any]
    metadata: NotRequired[dict[str, Any] | None]


class Template(TypedDict):
    about: NotRequired[str]
    answer: NotRequired[list[Arg] | None]
    args: NotRequired[list[Arg] | None]
    capacity: NotRequired[str]
    name: str
    owner: str
    reach: Reach
    receipt: NotRequired[Receipt]
    retired: NotRequired[bool]
    risk: float
    source: str
    takes_links: NotRequired[bool]
    versions: NotRequired[list[str] | None]
    warnings: NotRequired[list[str] | None]


class TemplateSummary(TypedDict):
    digest: str
    name: str
    owner: str


class Terms(TypedDict):
    history: list[Stretch] | None
    waiting_ms: int


class Tokens(TypedDict):
    input: int
    output: int


class Totals(TypedDict):
    accepted: int
    awarded: int
    count: int
    currencies: NotRequired[dict[str, Sums]]
    disputed: int
    final: int
    next: NotRequired[str]
    paid: int
    parked: int
    pending: int
    tokens: Tokens
    undetermined: int


class Validator(TypedDict):
    absent: bool
    benched: bool
    false_shares: NotRequired[int]
    family: str
    index: int
    key: str
    marked: int
    name: NotRequired[str]
    operator: str
    sat: int
    tokens: Tokens
    trouble: NotRequired[str]
    unreachable: NotRequired[bool]


class Watch(TypedDict):
    checked_at: NotRequired[str]
    claims: NotRequired[int]
    every: str
    finding: NotRequired[Any]
    found_at: NotRequired[str]
    next_at: str
    policies: NotRequired[int]
    some: NotRequired[list[str] | None]
    status: Literal["starting", "ok", "failing"]
    subject: str
    tokens: NotRequired[Tokens]
    trouble: NotRequired[str]


class WatchList(TypedDict):
    next: NotRequired[str]
    watches: list[Watch] | None


Payer: TypeAlias = str


class Webhook(TypedDict):
    after: NotRequired[str | None]
    name: str
    old_secret: NotRequired[str | None]
    payers: NotRequired[list[Payer] | None]
    secret: str
    types: NotRequired[
        list[
            Literal[
                "question.accepted",
                "question.appealed",
                "question.upheld",
                "question.overturned",
                "question.parked",
                "question.final",
                "question.undetermined",
            ]
        ]
        | None
    ]
    url: str


class WebhookTrouble(TypedDict):
    event: NotRequired[str]
    failures: int
    last: str
    retry: str


class Window(TypedDict):
    appealable_until: NotRequired[str]
    appeals_left: int


class Windows(TypedDict):
    claimant: Window
    payer: Window


class Work(TypedDict):
    absences: int
    dissents: int
    index: int
    name: NotRequired[str]
    operator: str
    reported: Tokens
    seats: int
    tokens: Tokens
    votes: int


class Acknowledgement(TypedDict):
    receipt: Receipt


class BatchInputBody(TypedDict):
    bundle: NotRequired[Bundle]
    questions: list[SignedRow]


class Contract(TypedDict):
    adjuster: NotRequired[str]
    appellants: NotRequired[list[str] | None]
    askers: NotRequired[list[str] | None]
    cover: Cover
    cover_left: NotRequired[int]
    covers_from: NotRequired[str]
    currency: NotRequired[str]
    docket: list[str] | None
    editions: NotRequired[list[Edition] | None]
    holder: NotRequired[str]
    id: str
    lapses: NotRequired[list[Span] | None]
    made_at: str
    metadata: NotRequired[Any]
    needs_move: NotRequired[str]
    owed: NotRequired[int]
    owner: str
    params: Any
    positions: int
    proposed: NotRequired[ProposedMove]
    public: bool
    quarantined: NotRequired[bool]
    state: Any
    status: Literal["upcoming", "waiting", "active", "expired", "cancelled"]
    template: str
    version: int
    watch: NotRequired[Watch]


class ContractList(TypedDict):
    contracts: list[Contract] | None
    next: NotRequired[str]


class CreateOneInputBody(TypedDict):
    adjuster: NotRequired[str | None]
    appellants: NotRequired[list[str] | None]
    askers: NotRequired[list[str] | None]
    cover: NotRequired[Cover]
    currency: NotRequired[str | None]
    holder: NotRequired[str | None]
    id: str
    metadata: NotRequired[Any]
    params: Any
    public: NotRequired[bool | None]
    template: str
    watch: NotRequired[Schedule]


class Fork(TypedDict):
    one: Proof
    other: Proof


class Hearing(TypedDict):
    agreed: int
    bar: NotRequired[int]
    called: Moment
    commitments: int
    draw: Draw
    hearing: int
    leader: int
    offered: NotRequired[list[int] | None]
    repeat: NotRequired[bool]
    reveals: int
    rung: NotRequired[int]
    seats: list[Seat] | None
    sure: NotRequired[bool]
    verdict: Literal["open", "passed", "split", "short", "repeated", "adjusted"]


class Key(TypedDict):
    expires_at: NotRequired[str | None]
    limit: NotRequired[Limit]
    name: NotRequired[str | None]
    public_key: str
    scopes: list[Literal["read", "ask", "appeal", "manage"]]


class KeyList(TypedDict):
    keys: list[Key] | None


class NodeStatus(TypedDict):
    appeal_window_s: float
    caught_up: bool
    closed: NotRequired[bool]
    committee: int
    ended: int
    epoch: int
    fork: NotRequired[Fork]
    halted: NotRequired[str]
    height: int
    least_risk: float
    max_appeals: int
    max_rounds: int
    network: str
    next_step: NotRequired[str]
    open: int
    overloaded: bool
    patience_s: float
    public_key: str
    reach: Reach
    release: NotRequired[str]
    trouble: NotRequired[str]
    validator: int
    validators: int


class OpenProof(TypedDict):
    challenges: str
    entry: Proof
    since: Proof
    time: Proof


Period = TypedDict(
    "Period",
    {
        "from": str,
        "last": int,
        "nonce": str,
        "owner": str,
        "proof": Proof,
        "until": str,
    },
)


class Policy(TypedDict):
    adjuster: NotRequired[str | None]
    appellants: NotRequired[list[str] | None]
    askers: NotRequired[list[str] | None]
    cover: NotRequired[Cover]
    currency: NotRequired[str | None]
    holder: NotRequired[str | None]
    id: str
    metadata: NotRequired[Any]
    params: Any
    public: NotRequired[bool | None]
    watch: NotRequired[Schedule]


class PolicyChange(TypedDict):
    amend: NotRequired[Amendment]
    cancel: NotRequired[Cancellation]
    contracts: NotRequired[list[str] | None]
    filter: PolicyFilter
    move: NotRequired[Move]
    renew: NotRequired[Renewal]
    rows: NotRequired[list[Policy] | None]


class Problem(TypedDict):
    code: str
    date_proof: NotRequired[Proof]
    detail: NotRequired[str]
    errors: NotRequired[list[Fault] | None]
    open_proof: NotRequired[OpenProof]
    proof: NotRequired[Proof]
    retry_after_s: NotRequired[int]
    salt: NotRequired[str]
    status: int
    title: str
    type: NotRequired[str]


class Question(TypedDict):
    answer: NotRequired[Any]
    app: str
    appealable: NotRequired[bool]
    appealable_until: NotRequired[str]
    appeals_heard: NotRequired[int]
    args: Any
    asked_at: str
    award: int
    cause: NotRequired[Literal["disagreement", "contract_failed", "fault", "needs_move", "beginning_in_doubt", "refuted"]]
    contract: str
    cover_from: NotRequired[str]
    currency: NotRequired[str]
    disputed: bool
    ended_at: NotRequired[str]
    id: str
    key: str
    links: NotRequired[list[str] | None]
    metadata: NotRequired[Any]
    note: NotRequired[str]
    open_proof: NotRequired[OpenProof]
    outcome: NotRequired[Literal["awarded", "denied", "unresolved"]]
    overturns: NotRequired[int]
    owner: str
    paid: int
    parked: NotRequired[Parked]
    policy_made_at: NotRequired[str]
    policy_metadata: NotRequired[Any]
    policy_version: NotRequired[int]
    position: NotRequired[int]
    proof: NotRequired[Proof]
    quotes: NotRequired[list[Quote] | None]
    ranges: NotRequired[Any]
    reason: NotRequired[str]
    receipt: NotRequired[Receipt]
    record_digest: NotRequired[str]
    request: str
    rounds: int
    statement_hash: NotRequired[str]
    status: Literal["pending", "accepted", "final", "undetermined"]
    template: str
    terms: NotRequired[str]
    tokens: Tokens
    waits_behind: NotRequired[Behind]
    windows: NotRequired[Windows]


class QuestionList(TypedDict):
    next: NotRequired[str]
    questions: list[Question] | None


class RefusedChange(TypedDict):
    id: str
    problem: Problem


class RefusedPolicy(TypedDict):
    index: int
    problem: Problem


class RetryPlan(TypedDict):
    questions: list[Row]


Revision = TypedDict(
    "Revision",
    {
        "at": str,
        "covers": NotRequired[Span],
        "from": str,
        "kind": Literal["create", "amend", "renew", "cancel"],
        "original": NotRequired[Any],
        "params": NotRequired[Any],
        "state": NotRequired[Any],
        "terms": NotRequired[str],
        "until": NotRequired[str],
        "version": int,
    },
)


class Rights(TypedDict):
    may_appeal: bool
    may_ask: bool
    may_rule: NotRequired[bool]
    side: NotRequired[Literal["payer", "claimant"]]
    window: NotRequired[Window]


class Round(TypedDict):
    agreed: int
    appeal: NotRequired[int]
    bar: NotRequired[int]
    called: Moment
    commitments: int
    decided: NotRequired[Moment]
    draw: Draw
    evidence: list[Evidence] | None
    gaps: NotRequired[list[Gap] | None]
    hearing: int
    leader: int
    offered: NotRequired[list[int] | None]
    proposal: NotRequired[Proposal]
    repeat: NotRequired[bool]
    reveals: int
    rung: NotRequired[int]
    seats: list[Seat] | None
    shared: NotRequired[bool]
    sure: NotRequired[bool]
    upholds: NotRequired[bool]
    verdict: Literal["open", "passed", "split", "short", "repeated", "adjusted"]
    wordings: NotRequired[list[Hearing] | None]


class RowResult(TypedDict):
    problem: NotRequired[Problem]
    question: NotRequired[Question]
    row: int


class Shown(TypedDict):
    instructions: NotRequired[str]
    pages: list[ShownPage] | None


class SiteList(TypedDict):
    sites: list[SiteRate]


class Spending(TypedDict):
    cap: Cap
    capped_until: NotRequired[str]
    last_month: Tokens
    month: Tokens
    today: Tokens
    total: Tokens


class TemplateList(TypedDict):
    next: NotRequired[str]
    templates: list[TemplateSummary] | None


class Timesheet(TypedDict):
    closed: bool
    month: str
    since: NotRequired[str]
    validators: list[Work]


class Transcript(TypedDict):
    cited_by: list[CitingSeat] | None
    digest: str
    shown: NotRequired[Shown]


class WebhookStatus(TypedDict):
    name: str
    payers: NotRequired[list[str] | None]
    through: str
    trouble: NotRequired[WebhookTrouble]
    types: NotRequired[list[str] | None]
    url: str


class Account(TypedDict):
    admin: bool
    app: str
    keepers: list[int] | None
    key: Key


class AuditStart(TypedDict):
    before: NotRequired[Question]
    period: Period


class BatchReply(TypedDict):
    results: list[RowResult] | None


class ChangeCheck(TypedDict):
    changed: list[str]
    missing: NotRequired[list[str] | None]
    next: NotRequired[str]
    proposed: list[str]
    refused: list[RefusedChange]
    renewed: NotRequired[list[str] | None]
    unchanged: int


class CreateManyInputBody(TypedDict):
    contracts: list[Policy]


class Event(TypedDict):
    at: str
    id: str
    missed_after: NotRequired[str]
    question: Question
    seq: NotRequired[int]
    side: NotRequired[Literal["payer", "claimant"]]
    type: Literal[
        "question.accepted",
        "question.appealed",
        "question.upheld",
        "question.overturned",
        "question.parked",
        "question.final",
        "question.undetermined",
    ]


class EventList(TypedDict):
    events: list[Event]
    missed_after: NotRequired[str]
    more: bool
    next: str


class Glance(TypedDict):
    answer: NotRequired[Any]
    app: str
    appealable: NotRequired[bool]
    appealable_until: NotRequired[str]
    appeals_heard: NotRequired[int]
    args: Any
    asked_at: str
    award: int
    cause: NotRequired[Literal["disagreement", "contract_failed", "fault", "needs_move", "beginning_in_doubt", "refuted"]]
    contract: str
    cover_from: NotRequired[str]
    currency: NotRequired[str]
    disputed: bool
    ended_at: NotRequired[str]
    id: str
    key: str
    links: NotRequired[list[str] | None]
    metadata: NotRequired[Any]
    note: NotRequired[str]
    open_proof: NotRequired[OpenProof]
    outcome: NotRequired[Literal["awarded", "denied", "unresolved"]]
    overturns: NotRequired[int]
    owner: str
    paid: int
    parked: NotRequired[Parked]
    policy_made_at: NotRequired[str]
    policy_metadata: NotRequired[Any]
    policy_version: NotRequired[int]
    position: NotRequired[int]
    proof: NotRequired[Proof]
    quotes: NotRequired[list[Quote] | None]
    ranges: NotRequired[Any]
    reason: NotRequired[str]
    receipt: NotRequired[Receipt]
    record_digest: NotRequired[str]
    request: str
    rounds: int
    statement_hash: NotRequired[str]
    status: Literal["pending", "accepted", "final", "undetermined"]
    template: str
    terms: NotRequired[str]
    tokens: Tokens
    wait_s: float
    waits_behind: NotRequired[Behind]
    windows: NotRequired[Windows]


class Hold(TypedDict):
    for_s: float
    kept: NotRequired[Round]
    since: Moment


class Matches(TypedDict):
    contracts: list[str] | None
    more: bool
    questions: list[Question] | None


class Overview(TypedDict):
    absent: int
    accepted: int
    backlog_s: float
    benched: int
    disputed: int
    disputes: list[Glance] | None
    hearings: int
    latest: list[Glance] | None
    node: NodeStatus
    oldest: list[Glance] | None
    parked: int
    pending: int


class PolicyCheck(TypedDict):
    refused: list[RefusedPolicy]


class PolicyHistory(TypedDict):
    revisions: list[Revision] | None


class WebhookEvent(TypedDict):
    data: Event
    timestamp: str
    type: str


class WebhookList(TypedDict):
    serial: int
    webhooks: list[WebhookStatus] | None


class Appeal(TypedDict):
    app: str
    decided: NotRequired[Moment]
    filed: Moment
    hold: NotRequired[Hold]
    links: NotRequired[list[str] | None]
    reason_hash: NotRequired[str]
    request: str
    result: Literal["open", "won", "lost", "lapsed"]
    side: Literal["payer", "claimant"]


class Record(TypedDict):
    accepted: NotRequired[Moment]
    app: str
    appeals: list[Appeal] | None
    args: Any
    asked: Moment
    cause: NotRequired[Literal["disagreement", "contract_failed", "fault", "needs_move", "beginning_in_doubt", "refuted"]]
    contract: str
    encoded: NotRequired[str]
    encoded_hearings: NotRequired[str]
    ended: NotRequired[Moment]
    id: str
    key: str
    limits: Limits
    note: NotRequired[str]
    paid: int
    position: NotRequired[int]
    reason: NotRequired[str]
    request: str
    rounds: list[Round] | None
    standing: NotRequired[int]
    status: Literal["pending", "accepted", "final", "undetermined"]
    summary: NotRequired[Summary]
    sure: bool


class Dossier(TypedDict):
    encoded: str
    encoded_hearings: NotRequired[str]
    format: str
    models: NotRequired[list[Models] | None]
    record: Record
    result: Question
    rosters: list[Roster] | None
    seals: list[Proof] | None
    template_source: str
    terms: Terms
    transcripts: NotRequired[list[Transcript] | None]


class Entry(TypedDict):
    question: Question
    record: NotRequired[Record]
    seq: int


class Page(TypedDict):
    ended: list[Entry] | None
    next: int
