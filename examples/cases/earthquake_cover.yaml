# Cases for `tallyhall contract try`. Each expects an award, too_early,
# sources_conflict or split. The pages are in ../pages.
params:
  feed: http://open-data.example/earthquake/week.json
  south: 37
  north: 40
  west: 20
  east: 24
  tiers: [{magnitude: 6, payout: 5000}, {magnitude: 7, payout: 20000}]
cases:
  - {name: the strongest shock in the area, expect: 5000}
  - {name: an aftershock, args: {day: "2025-03-05"}, expect: 0}
  - {name: a quiet area, params: {west: 23}, expect: too_early}
