# Cases for `tallyhall contract try`. Each expects an award, too_early,
# sources_conflict or split. The pages are in ../pages.
params:
  sites: [http://evening-post.example, http://league-tables.example, http://open-data.example, http://fan-zone.example, http://town-crier.example]
  match: cup-final
  home: Orvik United
  away: Kessa Rovers
  pot: 900
cases:
  - {name: four sources outvote a fan site, expect: 900}
  - name: a match that has yet to be played
    params: {match: replay, sites: [http://evening-post.example, http://league-tables.example, http://open-data.example]}
    expect: too_early
