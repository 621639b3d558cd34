# A prediction market with a deadline: "Will it happen by the end of the year, by a
# consensus of credible reporting?" port_reports.yaml explains feeds and articles.
name: event_market
about: >-
  Resolves to Yes if two of the named sites report that the event happened between the
  start of the opening day and the end of the closing day. Resolves to No if they report
  that it can no longer happen, or if they have not reported it two days after the close.
  The first resolution stands. What is paid goes to Yes, and the rest of the pot to No.

params:
  feeds: {type: list, of: url, min: 3, about: "The feeds, sitemaps or searches of the sites to trust"}
  articles: {type: list, of: {type: text, max: 200}, min: 1, about: The forms of their articles' addresses}
  event: {type: text, min: 10, max: 2000, about: "The market's rule for what counts. Its dates go in opens and closes"}
  words: {type: list, of: {type: text, max: 60}, min: 1, max: 4, about: "What a headline about it must mention; a|b is either"}
  opens: {type: date, about: The first day on which the event counts}
  closes: {type: date, about: The last day}
  never_before: {type: bool, default: false, about: "The event cannot have happened before the opening day, so a report of it needs no date"}
  zone: {type: zone, default: America/New_York}
  pot: {type: int, min: 1}

require:
  a market must open before it closes: params.opens <= params.closes

sources:
  - index: params.feeds
articles:
  pattern: params.articles
  words: params.words
  from: params.opens
quorum: 2

# The event may also happen before the market opens, or after it closes. Validators are
# told these days, and pass over any report whose `when` lies outside them.
period:
  of: when
  from: params.opens
  until: params.closes
  zone: params.zone
  never_before: params.never_before

prompt: |
  Has this happened, and if so when? {{ params.event }}
  A page that says only that it is planned, expected or has not happened yet reports nothing.

answer:
  happened: {type: bool, about: "True if it has happened, and false only if it no longer can."}
  when: {type: time, only_if: happened, tense: past, about: When it happened.}

equivalence:
  happened: exact
  when: {within: 24h}

# From this moment, "nothing reported" is this answer. Before it, it is too early.
deadline:
  at: at(params.closes, "23:59:59", params.zone) + days(2)
  answer: {happened: false}

# The award is Yes's share of the pot.
award: >-
  answer.happened && answer.when >= at(params.opens, "00:00", params.zone) &&
  answer.when <= at(params.closes, "23:59:59", params.zone) ? params.pot : 0
pays: once

# An outcome that pays nothing here pays the other side, so audit those too.
audit: all

# One contract is the whole market, and its first conclusive outcome closes it. So the
# two sides are not both paid if a report turns up later, or vanishes. With a contract
# for each side they could be, since contracts know nothing of each other.
state:
  winner: {type: choice, of: [open, "yes", "no"], initial: '"open"'}
settle:
  pay: >-
    state.winner == "open" ? award : 0
  state:
    winner: >-
      state.winner != "open" ? state.winner : award > 0 ? "yes" : "no"
