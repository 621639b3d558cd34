# Cases for `tallyhall contract try`. Each expects an award, too_early,
# sources_conflict or split. The pages are in ../pages.
params:
  sites: [http://evening-post.example, http://town-crier.example, http://open-data.example]
  place: pine-ridge
  pays_from: warning
  payout: 2000
  cover: 2000
cases:
  - {name: one order in three wordings, args: {incident: august}, expect: 2000}
