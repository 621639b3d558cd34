# Cases for `tallyhall contract try`. Each expects an award, too_early,
# sources_conflict or split. The pages are in ../pages.
params:
  sites: [http://code-review.example, http://build-farm.example, http://audit-guild.example]
  bounty: csv-import
  criteria:
    - The importer reads quoted fields.
    - The test suite passes.
    - The manual describes the new option.
  reward: 750
cases:
  - {name: work that meets all three, args: {submission: pr-41}, expect: 750}
  - {name: work without its manual, args: {submission: pr-38}, expect: 0}
