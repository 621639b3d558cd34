name: match_market
about: Pays the pot to those who backed one result of a match.

params:
  sites: {type: list, of: url, min: 3, about: "Newspapers, the league's own tables, and score feeds"}
  match: slug
  home: {type: text, min: 1, max: 80}
  away: {type: text, min: 1, max: 80}
  backed: {type: choice, of: [home, away, draw], about: The result that this side of the market bet on}
  pot: {type: int, min: 1}

require:
  home and away must be different teams: params.home != params.away

sources: params.sites.map(site, site + "/match/" + params.match)
quorum: majority

prompt: |
  What was the final result of the match {{ params.match }}?
  - home: {{ params.home }}
  - away: {{ params.away }}
  If it has not ended, nothing is reported yet.

answer:
  result: {type: choice, of: [home, away, draw], about: "The side that won, or a draw."}

equivalence:
  result: exact

award: >-
  answer.result == params.backed ? params.pot : 0
pays: once

audit: all

state:
  result: {type: text, initial: '"open"'}

settle:
  pay: >-
    state.result == "open" ? award : 0
  state:
    result: >-
      state.result == "open" ? answer.result : state.result
