name: inspection_score
about: Releases a supplier's bonus when an inspection of its premises reaches a pass mark.

params:
  sites: {type: list, of: url, min: 3, about: The registers that publish inspections}
  premises: slug
  pass_mark: {type: number, min: 0, max: 100}
  bonus: {type: int, min: 1}

args:
  inspection: {type: slug, about: "Which one, such as 2027-q1"}

sources: params.sites.map(site, site + "/inspection/" + params.premises + "/" + args.inspection)

prompt: |
  What overall score did {{ params.premises }} get in the inspection {{ args.inspection }}?

answer:
  score: {type: number, min: 0, max: 100, unit: points, about: The overall score.}

equivalence:
  score: {within: 1.5}

award: >-
  answer.score >= params.pass_mark ? params.bonus : 0

pays: every_time
state:
  rewarded: {type: list, of: slug, max: 12, initial: "[]"}

settle:
  pay: >-
    args.inspection in state.rewarded || size(state.rewarded) >= 12 ? 0 : award
  state:
    rewarded: >-
      paid > 0 ? state.rewarded + [args.inspection] : state.rewarded
