# Start here: this example explains every part of a template. The others add one
# idea each. Check yours with `tallyhall contract lint FILE`; the reference is
# docs/CONTRACTS.md. Expressions are CEL (https://cel.dev).
name: port_closure
about: Pays a fixed sum when a port is closed for longer than a threshold.

# A policy is this template with these values filled in. They never change.
params:
  sites: {type: list, of: url, min: 2, about: The news sites to trust}
  place: {type: slug, about: The port}
  threshold_hours: {type: number, min: 0}
  payout: {type: int, min: 0, about: What one closure is worth}
  cover: {type: int, min: 0, about: The most that the policy pays in all}

# Each question brings these. A field with a default may be left out.
args:
  incident: {type: slug, default: latest}
  statement: {type: text, default: "", max: 500, about: The claimant's own words}

# Every validator fetches these pages for itself. No page decides alone: an
# answer needs the support of a quorum of them, each on a different site.
sources: params.sites.map(site, site + "/port/" + params.place + "/" + args.incident)
quorum: majority

# Ask for facts, and leave the threshold out. A model cannot lean toward a line
# that it does not see, and all policies on one port can share a model call.
prompt: |
  Was the port of {{ params.place }} closed to shipping in the incident
  "{{ args.incident }}", and if so for how many hours in all?
  {{ args.statement == "" ? "" :
     "The claimant says, which is not evidence: " + strings.quote(args.statement) }}

# What a model must report. It may always say "too early" or "the sources
# conflict" instead, which is awarded nothing.
answer:
  closed: bool
  hours: {type: number, min: 0, unit: hours, about: "The length of the closure, or 0."}
  summary: {type: text, default: "", about: One sentence on what happened.}

# When does a validator agree with the leader? Each field needs a rule. On top of
# these, the two answers must have the same award: with a threshold of 48 hours,
# 47 and 49 are within the tolerance, and still not equivalent.
equivalence:
  closed: exact
  hours: {within: 2}
  summary: unchecked # For people to read. No expression can.

# What an answer is worth. It cannot read the state, so any number of claims on
# one policy are judged at once.
award: >-
  answer.closed && answer.hours > params.threshold_hours ? params.payout : 0

# The chance that colluding validators get a false, paying answer past its audit.
risk: 1e-9

# What the policy remembers from one claim to the next.
state:
  cover_left: {type: int, min: 0, initial: params.cover}
  claims_paid: {type: int, initial: 0}

# Runs once for each outcome as it becomes final, in order.
settle:
  pay: math.least(award, state.cover_left)
  state:
    cover_left: state.cover_left - paid
    claims_paid: >-
      paid > 0 ? state.claims_paid + 1 : state.claims_paid

pays: every_time
