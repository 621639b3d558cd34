# Shows synonyms: many wordings, few meanings, and no model needed to compare
# them. port_closure.yaml explains the parts that are the same.
name: wildfire_order
about: Pays a fixed sum when a wildfire evacuation reaches a given level.

params:
  sites: {type: list, of: url, min: 2, about: The news sites to trust}
  place: {type: slug, about: The district}
  pays_from: {type: choice, of: [advisory, warning, order], about: The lowest level that pays}
  payout: {type: int, min: 0}
  cover: {type: int, min: 0, about: The most that the policy pays in all}

args:
  incident: {type: slug, default: latest}
  statement: {type: text, default: "", max: 500, about: The claimant's own words}

sources: params.sites.map(site, site + "/wildfire/" + params.place + "/" + args.incident)

prompt: |
  What level of wildfire evacuation did the authorities declare for
  {{ params.place }} in the incident "{{ args.incident }}"?
  {{ args.statement == "" ? "" :
     "The claimant says, which is not evidence: " + strings.quote(args.statement) }}

answer:
  level: {type: text, max: 100, about: The evacuation level.}

# Case, punctuation and spacing are ignored, so "Level 3" agrees with "GO NOW!".
# A wording that is not listed is refused, and the model is asked again.
equivalence:
  level:
    synonyms:
      none: [no evacuation, all clear, no order in place]
      advisory: [evacuation advisory, level 1, be ready, evacuation watch]
      warning: [evacuation warning, level 2, be set, voluntary evacuation]
      order: [evacuation order, level 3, go now, mandatory evacuation]

# The record keeps the model's words, but expressions see only the four names.
award: |
  answer.level == "order" ||
  answer.level == "warning" && params.pays_from != "order" ||
  answer.level == params.pays_from
    ? params.payout : 0

state:
  cover_left: {type: int, min: 0, initial: params.cover}
  claims_paid: {type: int, initial: 0}

# The award is paid for as long as the cover lasts.
settle:
  pay: math.least(award, state.cover_left)
  state:
    cover_left: state.cover_left - paid
    claims_paid: >-
      paid > 0 ? state.claims_paid + 1 : state.claims_paid

pays: every_time
