# Start here: this example explains every part of a template. The others add one
# idea each. Check yours with `tallyhall contract lint FILE`; the reference is
# docs/CONTRACTS.md. Expressions are CEL (https://cel.dev).
name: port_closure
about: >-
  We pay the agreed sum if the port is closed to shipping for longer than the
  agreed hours, by a closure that begins during the period of cover. Closures that
  begin within 72 hours of each other are one event, which is paid once. We pay
  no more than the aggregate limit in all.

# A policy is this template with these values filled in. An amendment may change
# the threshold and the sums, but not what is asked or where.
params:
  sites: {type: list, of: url, min: 2, about: The news sites to trust}
  place: {type: slug, about: The port}
  threshold_hours: {type: number, min: 0}
  payout: {type: int, min: 0, about: What one closure is worth}
  cover: {type: int, min: 0, about: The aggregate limit}

# Each question brings these. They are short and typed: a claimant's own words
# travel beside the question, and no model or expression ever sees them.
args:
  incident: {type: slug, default: latest}
  detail: {type: slug, default: all, about: "A berth or a terminal, if the claim is about only one"}

# Every validator fetches these pages for itself. No site decides alone: an answer
# needs a quorum of them. port_reports.yaml finds its pages in feeds instead.
# Only an article's own text can report, but any other on its page can object. So
# "ignore" is a CSS selector for posts and adverts. This one fits the demo's sites.
sources:
  - pages: params.sites.map(site, site + "/port/" + params.place + "/" + args.incident)
    ignore: h3:contains("Readers write") ~ div, aside.demo-offer
quorum: majority

# Ask for facts, and leave the threshold out. A model cannot lean toward a line
# that it does not see, and all policies on one port can share one hearing.
prompt: |
  Was the port of {{ params.place }} closed to shipping in the incident
  "{{ args.incident }}", and if so from when, and for how many hours in all?
  Count only hours that have passed.
  {{ has(args.detail) ? 'The part in question is "' + args.detail + '".' : "" }}

# What a model must report of each page. It may always say that the page reports
# nothing, which is not a vote for "no".
answer:
  closed: bool
  began: {type: time, only_if: closed, about: When the closure began.}
  hours: {type: number, min: 0, unit: hours, about: "The length of the closure, or 0."}
  summary: {type: text, default: "", about: One sentence on what happened.}

# When do two validators agree? Each field needs a rule. On top of these, the two
# answers must have the same award: with a threshold of 48 hours, 47 and 49 are
# within the tolerance, and still not equivalent.
equivalence:
  closed: exact
  began: {within: 12h}
  hours: {within: 2}
  summary: unchecked # For people to read. No expression can.

# A closure is known by when validators find that it began, whatever the claim
# calls it. That decides whether it is covered, under which terms, and whether
# it has been paid already.
incident: {began: began, within: 72h}

# What an answer is worth. It cannot read the state, so any number of claims on
# one policy are judged at once.
award: >-
  answer.closed && answer.hours > params.threshold_hours ? params.payout : 0

# The most that a period of cover pays in all.
limit: params.cover

# The chance that colluding validators get a false, paying answer past its count.
risk: 1e-9

# What the policy remembers from one claim to the next.
state:
  paid_so_far: {type: int, initial: 0}
  cover_left: {type: int, min: 0, initial: params.cover}
  claims_paid: {type: int, initial: 0}

# Runs once for each outcome as it becomes final, in order. Here `award` is what
# is still due on the incident, and `paid` is as much of that as the limit allows.
settle:
  state:
    paid_so_far: state.paid_so_far + paid
    cover_left: math.greatest(params.cover - state.paid_so_far - paid, 0)
    claims_paid: >-
      paid > 0 ? state.claims_paid + 1 : state.claims_paid
