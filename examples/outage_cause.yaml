# Shows free text, compared by a model under a principle that you write.
# port_closure.yaml explains the parts that are the same.
name: outage_cause
about: Pays a fixed sum when a service outage had a covered cause.

params:
  sites: {type: list, of: url, min: 2, about: The status pages and news sites to trust}
  place: {type: slug, about: The service}
  covered:
    type: list
    of: {type: choice, of: [power, network, software, hardware, attack, maintenance]}
  payout: {type: int, min: 0}
  cover: {type: int, min: 0, about: The most that the policy pays in all}

args:
  incident: {type: slug, default: latest}
  statement: {type: text, default: "", max: 500, about: The claimant's own words}

sources: params.sites.map(site, site + "/outage/" + params.place + "/" + args.incident)

prompt: |
  What was the root cause of the outage at {{ params.place }} in the incident
  "{{ args.incident }}", and which category does it fall under?
  {{ args.statement == "" ? "" :
     "The claimant says, which is not evidence: " + strings.quote(args.statement) }}

answer:
  cause: {type: text, min: 1, about: The root cause in one sentence.}
  category: {type: choice, of: [power, network, software, hardware, attack, maintenance]}

# A principle costs each voter one more model call. It is spent only when all the
# other rules are met and the two texts differ.
equivalence:
  cause:
    principle: >-
      Both name the same root cause. Wording and level of detail may differ, but
      a different failed component, or a symptom given as the cause, is not the same.
  category: exact

# Let money hang on the exact field. The free text is there to make a leader
# show that it found the same event, not only the same category.
award: >-
  answer.category in params.covered ? params.payout : 0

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
