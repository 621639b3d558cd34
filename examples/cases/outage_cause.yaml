# Cases for `tallyhall contract try`. Each expects an award, too_early,
# sources_conflict or split. The pages are in ../pages.
params:
  sites: [http://evening-post.example, http://town-crier.example, http://open-data.example]
  place: cloudberry
  covered: [power, network]
  payout: 500
  cover: 5000
cases:
  - {name: one cause in three wordings, args: {incident: may}, expect: 500}
