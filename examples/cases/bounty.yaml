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
  - {name: work that meets all three, args: {submission: pr-41, sha256: "9d9e2c5d64aacd6b867318fedc47ff1bcddd39a7"}, expect: 750}
  - {name: work without its manual, args: {submission: pr-38, sha256: "b9d2815b40a23d33fc8275beb3b05986aa3c33c4"}, expect: 0}
