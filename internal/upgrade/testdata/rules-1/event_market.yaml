name: event_market
about: >-
  Resolves to Yes if two of the named sites report that the event happened by
  11:59 PM on the closing day. Resolves to No if they report that it happened later
  or can no longer happen, or if they have not reported it two days after the close.

params:
  feeds: {type: list, of: url, min: 3, about: "The feeds, sitemaps or searches of the sites to trust"}
  articles: {type: list, of: {type: text, max: 200}, min: 1, about: The forms of their articles' addresses}
  event: {type: text, min: 10, max: 2000, about: "The market's rule for what counts, without its dates"}
  words: {type: list, of: {type: text, max: 60}, min: 1, max: 4, about: "What a headline about it must mention; a|b is either"}
  opens: date
  closes: date
  zone: {type: zone, default: America/New_York}
  backed: {type: choice, of: ["yes", "no"], about: The side that this contract pays}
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

prompt: |
  Has this happened, and if so when? {{ params.event }}
  A page that says only that it is planned, expected or has not happened yet reports nothing.

answer:
  happened: {type: bool, about: "True if it has happened, and false only if it no longer can."}
  when: {type: time, only_if: happened, about: When it happened.}

equivalence:
  happened: exact
  when: {within: 24h}

deadline:
  at: at(params.closes, "23:59:59", params.zone) + days(2)
  answer: {happened: false}

award: >-
  (answer.happened && answer.when <= at(params.closes, "23:59:59", params.zone)) == (params.backed == "yes")
    ? params.pot : 0
pays: once

audit: all

state:
  resolved: {type: bool, initial: false}
settle:
  pay: >-
    state.resolved ? 0 : award
  state:
    resolved: true
