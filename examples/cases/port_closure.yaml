# Cases for `tallyhall contract try`. Each expects an award, an outcome (awarded, denied
# or unresolved), too_early, sources_conflict or split. The pages are in ../pages.
params:
  sites: [http://evening-post.example, http://town-crier.example, http://open-data.example]
  place: tarn
  threshold_hours: 48
  payout: 1000
  cover: 5000
cases:
  - {name: a long closure, args: {incident: gale}, expect: 1000}
  - {name: the same under a higher threshold, params: {threshold_hours: 72}, args: {incident: gale}, expect: denied}
  - {name: a policy bought after the closure, cover: {from: 2026-01-01}, args: {incident: gale}, expect: denied}
