# Cases for `tallyhall contract try`. Each expects an award, too_early,
# sources_conflict or split. The pages are in ../pages.
params:
  sites: [http://evening-post.example, http://town-crier.example, http://open-data.example]
  place: th204
  tiers: [{minutes: 120, payout: 100}, {minutes: 240, payout: 300}]
  cover: 1000
cases:
  - {name: three hours late, args: {incident: jan-04}, expect: 100}
