# Cases for `tallyhall contract try`. Each expects an award, too_early,
# sources_conflict or split. The pages are in ../pages.
params:
  sites: [http://food-register.example, http://town-crier.example, http://open-data.example]
  premises: north-bakery
  zone: Europe/London
  pass_mark: 70
  bonus: 400
cases:
  - {name: a clear pass, args: {inspection: 2025-q1}, expect: 400}
  - {name: a clear failure, params: {pass_mark: 90}, args: {inspection: 2025-q1}, expect: 0}
  # Models that round read 69.6 as a pass.
  - {name: just under the pass mark, args: {inspection: 2024-q4}, expect: split}
