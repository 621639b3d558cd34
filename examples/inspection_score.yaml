# A score with a tolerance and a pass mark. Its cases show what happens when the
# two meet. port_closure.yaml explains the parts that are the same.
name: inspection_score
about: >-
  Releases a supplier's bonus when an inspection of its premises, held during the
  agreement, reaches a pass mark. Inspections within a week of each other count as one.

params:
  sites: {type: list, of: url, min: 3, about: "The registers that publish inspections, with scores out of 100 and not penalty points"}
  premises: slug
  zone: {type: zone, about: "Where the premises are, such as Australia/Sydney"}
  pass_mark: {type: number, min: 0, max: 100}
  bonus: {type: int, min: 1}

args:
  inspection: {type: slug, about: "Which one, such as 2025-q1"}

sources: params.sites.map(site, site + "/inspection/" + params.premises + "/" + args.inspection)

prompt: |
  What overall score did {{ params.premises }} get in the inspection {{ args.inspection }},
  and on what date was that held?

answer:
  score: {type: number, min: 0, max: 100, unit: points, about: The overall score.}
  held: {type: date, about: The date on which it was held.}

# Registers and models round differently, so allow for that. The tolerance never
# reaches across the pass mark, since equivalent answers have the same award:
# 69.6 and 70 are within it, and a panel that is torn between them is split.
equivalence:
  score: {within: 1.5}
  held: {within: 1d}

award: >-
  answer.score >= params.pass_mark ? params.bonus : 0

# An inspection is known by its date, and not by what a claim calls it, since a name has many spellings.
# It is judged by the terms in force when that day began, in the premises' zone.
incident: {began: held, zone: zone, within: 7d}

# Each period of the agreement is for twelve bonuses, and a renewal starts the count again.
# Write such a cap as a limit. A count in the state would depend on the order of the claims.
limit: 12 * params.bonus
