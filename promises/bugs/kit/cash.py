"""Variants of the example earthquake_cover."""
import json
import os
from net import DAY, HOUR, SITES, example, sleep
from wire import iso, now, public_key
FEED = SITES[0] + "/feed.json"
DEDUCTIBLE = """
state:
  losses: {type: int, initial: 0}
settle:
  pay: math.greatest(award - math.greatest(params.deductible - state.losses, 0), 0)
  state:
    losses: state.losses + award
"""
LIMIT, SHARE = "\nlimit: params.cover\n", "\nsettle:\n  pay: award * params.share / 100\n"


def quake_template(more="", within="168h", name="quake"):
    params = "".join(f"  {p}: {{type: int, min: 0}}\n" for p in ("cover", "deductible", "share") if "params." + p in more)
    source = example("earthquake_cover").replace("name: earthquake_cover", "name: " + name).replace("params:\n", "params:\n" + params, 1)
    if within != "168h":
        source = source.replace("within: 168h", "within: " + within).replace("{within: 1m}", "{within: 1s}")
    return source + more


def tiers(**payouts):
    return [{"magnitude": int(m[1:]), "payout": p} for m, p in payouts.items()]


def only(shock):
    """The args of a claim on one shock."""
    return {"from": iso(int(shock[0])), "before": iso(int(shock[0]) + 1)}


async def until(moment):
    await sleep(max(moment - now(), 0))


async def settled(n, app, policy):
    """Waits for all of a policy's questions, and returns what they paid."""
    await sleep(2)
    return sum([(await n.ended(app, q["id"]))["paid"] for q in await n.claims(app, policy)])


def holder():
    """A holder's token, and its public key."""
    seed = os.urandom(32).hex()
    return "th_" + seed, public_key(seed)


def port_template(more="", name="port"):
    """Pays 1 for each hour of a closure."""
    params = "".join(f"  {p}: {{type: int, min: 0}}\n" for p in ("cover", "deductible", "share") if "params." + p in more)
    return f"""name: {name}
params:
{params}  site: {{type: url}}
args:
  incident: {{type: slug, default: latest}}
sources:
  - pages: '[params.site + "/" + args.incident]'
quorum: authority
prompt: Was the port closed, from when, and for how many hours?
answer:
  began: time
  hours: {{type: int, min: 0}}
equivalence:
  began: {{within: 12h}}
  hours: exact
incident: {{began: began, within: 72h}}
award: answer.hours
""" + more


def report(began, hours):
    """A page that the stub model reads as that answer."""
    return ["text/html", f"<html><body><article><h1>Port closed</h1><p>The port was closed from {began} for {hours} hours. The code is {json.dumps({'began': began, 'hours': hours}).encode().hex()}.</p></article></body></html>"]


async def moved_port(n, more="", **params):
    """Makes a holder's policy, and moves it to another site with an offer. Returns claim(edition, day, hour or None, award), which gives what was paid."""
    await n.enrol("ins")
    await n.publish("ins", port_template(more))
    start, (token, key) = (int(now()) // DAY - 25) * DAY, holder()
    await n.create("ins", "port", [{"id": "p", "holder": key, "params": {"site": SITES[0], **params}, "cover": {"from": iso(start - 10 * DAY)}}])
    await n.post("ins", "/v1/contracts/p/moves", {"params": {"site": SITES[1]}})

    async def claim(edition, day, hour, award):
        began, name = iso(start + day * DAY + (hour or 0) * HOUR)[:10 if hour is None else None], f"d{day}h{hour}a{award}".lower()
        await n.tell({"pages": {f"{SITES[edition - 1]}/{name}": report(began, award)}})
        q = await n.decide(token, "p", {"incident": name, "@edition": edition})
        print(f"edition {edition}, began {began}, award {award}: {q['status']}, paid {q['paid']} {q.get('note', '')}")
        return q["paid"]
    return claim
