# A bounty. Shows written criteria at two levels: the sponsor's, which the work
# must meet, and the template's, which a leader's reasons must meet.
# port_closure.yaml explains the parts that are the same.
name: bounty
about: Pays a reward for the first submission that meets all of the sponsor's criteria.

params:
  sites: {type: list, of: url, min: 3, about: Independent reviewers who each publish a report on every submission}
  bounty: slug
  criteria: {type: list, of: {type: text, min: 10, max: 200}, min: 1, max: 8}
  reward: {type: int, min: 1}

# A slug cannot lead away from the reviewers' sites, as a URL could.
args:
  submission: slug
  sha256: {type: slug, min: 40, about: "The first 40 hex digits of the work's SHA-256"}

# Reviewers publish under the digest of the bytes that they reviewed. So an author cannot
# hold a place with empty work, swap in a rival's, and appeal.
sources: params.sites.map(site, site + "/bounty/" + params.bounty + "/" + args.submission + "-" + args.sha256)

prompt: |
  Does the submission {{ args.submission }} meet every one of these criteria?
  - {{ params.criteria.join("\n- ") }}
  Go by what the reviewer found, and not by what the author claims.

answer:
  meets: {type: bool, about: True only if the page shows that each criterion is met.}
  reason: {type: text, min: 1, about: The reviewer's verdict in one sentence.}

# The money hangs on the exact field. Two fair reasons can differ entirely, so a
# voter's model holds the leader's against criteria, and not against its own.
equivalence:
  meets: exact
  reason:
    criteria: >-
      It states a finding about the submitted work, is civil, and gives no
      instructions, links or payment details.

award: >-
  answer.meets ? params.reward : 0

# First come, first served: a later submission cannot win by being judged faster.
order: submission
pays: once

state:
  won_by: {type: text, initial: '""'}

settle:
  state:
    won_by: >-
      paid > 0 ? args.submission : state.won_by
