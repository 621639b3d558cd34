# Shows a list of objects as a parameter, a requirement on parameters, and an
# award in tiers. port_closure.yaml explains the parts that are the same.
name: flight_delay
about: Pays in tiers by how late a flight arrived, up to an aggregate limit.

params:
  sites: {type: list, of: url, min: 2, about: The flight trackers to trust}
  place: {type: slug, about: The flight}
  tiers:
    type: list
    min: 1
    max: 8
    of:
      type: object
      fields:
        minutes: {type: number, min: 0, about: The least delay that reaches this tier}
        payout: {type: int, min: 0}
  cover: {type: int, min: 0, about: The most that the policy pays in all}

# Checked once, when a policy is made. Whoever breaks it is shown the words.
require:
  list the tiers from the shortest delay to the longest: >-
    [1, 2, 3, 4, 5, 6, 7].all(i,
      i >= size(params.tiers) || params.tiers[i - 1].minutes < params.tiers[i].minutes)

args:
  incident: {type: slug, default: latest}
  statement: {type: text, default: "", max: 500, about: The claimant's own words}

sources: params.sites.map(site, site + "/flight/" + params.place + "/" + args.incident)

prompt: |
  By how many minutes was flight {{ params.place }} delayed in the incident
  "{{ args.incident }}"?
  {{ args.statement == "" ? "" :
     "The claimant says, which is not evidence: " + strings.quote(args.statement) }}

# With a unit, a model that replies "2.5 hours" is understood to mean 150.
answer:
  minutes: {type: number, min: 0, unit: minutes, about: "The delay, or 0 if on time."}

# Trackers differ by a few minutes. A leader cannot use that to nudge a delay
# into the next tier, because equivalent answers must have the same award.
equivalence:
  minutes: {within: 10}

# Of the tiers that the delay reaches, take the payout of the last.
award: >-
  params.tiers.map(tier, answer.minutes >= tier.minutes, tier.payout).last().orValue(0)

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
