"""Small templates on one JSON feed, which need no model."""


def ship(name="ship", more=""):
    """Pays 1000 if the feed does not show by a deadline that a ship has arrived: the case in docs/reference/watches.md."""
    return f"""name: {name}
params: {{feed: url, due: time}}
sources:
  - data: params.feed
    format: json
    select: $.calls[*]
    row: {{ship: text, status: text}}
    where: row.ship == "Skua" && row.status == "arrived"
    answer: {{arrived: size(rows) > 0}}
quorum: authority
answer: {{arrived: bool}}
equivalence: {{arrived: exact}}
deadline: {{at: params.due, answer: {{arrived: false}}}}
award: "answer.arrived ? 0 : 1000"
pays: once
max_age: 0s
{more}
"""


def calls(status):
    return {"calls": [{"ship": "Tern", "status": "arrived"}, {"ship": "Skua", "status": status}]}


def gauge(name="gauge", more="pays: once"):
    """Pays 1000 if a river stands at 5 or more. It has no incident, so cover goes by the time of asking."""
    return f"""name: {name}
params: {{feed: url}}
sources:
  - data: params.feed
    format: json
    select: $.readings[*]
    row: {{level: int}}
    answer: {{level: "rows[0].level"}}
quorum: authority
answer: {{level: int}}
equivalence: {{level: exact}}
award: "answer.level >= 5 ? 1000 : 0"
{more}
"""


def launch():
    """event_market on a feed: Yes if it shows a launch, and No at the deadline."""
    return """name: launch
params: {feed: url, due: time}
sources:
  - data: params.feed
    format: json
    select: $.flights[*]
    row: {id: text, status: text}
    ids: [id]
    where: row.id == "skua-1" && row.status == "launched"
    answer: {happened: size(rows) > 0}
quorum: authority
answer: {happened: bool}
equivalence: {happened: exact}
deadline: {at: params.due, answer: {happened: false}}
award: "answer.happened ? 100 : 0"
pays: once
audit: all
max_age: 0s
state: {closed: {type: bool, initial: "false"}}
settle: {pay: "state.closed ? 0 : award", state: {closed: "true"}}
"""


def flights(status):
    return {"flights": [{"id": "tern-4", "status": "launched"}, {"id": "skua-1", "status": status}]}
