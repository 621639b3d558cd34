"""What the scripts of held appeals share."""
import json
import os
from kit import DAY, MIDNIGHT, brief, broken, say, sleep
from liars import A, B, C
from wire import public_key

MODE = os.environ.get("MODE", "")
QUAKES, SHOCK = A + "/quakes.json", MIDNIGHT - 5 * DAY


def quakes(rows):
    """Each row is seconds after the main shock, and a magnitude."""
    return 200, {"Content-Type": "application/json"}, json.dumps({"features": [
        {"properties": {"type": "earthquake", "status": "reviewed", "mag": mag, "time": (SHOCK + after) * 1000}, "geometry": {"coordinates": [10, 10, 5]}} for after, mag in rows]})


def quake_policy(net, name, **more):
    net.policy("earthquake_cover", name, {"feed": QUAKES, "tiers": [{"magnitude": 7, "payout": 1000}]}, **more)


def port_policy(net, name, **more):
    net.policy("port_closure", name, {"sites": [A, B, C], "place": name, "threshold_hours": 48, "payout": 1000, "cover": 5000}, **more)


def accepted(net, policy, args=None, award=1000, **how):
    question = net.ask(policy, args, **how)
    if (q := net.wait(question, "accepted")).get("award", 0) != award:
        broken("the first answer: " + brief(q))
    return question


def overturn(net, question, *links):
    net.appeal(question, *links)
    for _ in range(400):
        if not (q := net.ok("GET", "/v1/questions/" + question)).get("disputed"):
            break
        sleep(.2)
    if q.get("award"):
        broken("the appeal did not win: " + brief(q))
    say("the appeal has won:", brief(q))


def story(net, q):
    record = net.ok("GET", "/v1/questions/%s/record" % q["id"])
    return brief(q)[:600] + " after " + str([(a.get("app"), a.get("result")) for a in record.get("appeals") or []])


def holder(net, name):
    """Returns a new holder's public key. Its calls are then made with app=name."""
    seed, token = os.urandom(32).hex(), net.token
    net.token = lambda app: "th_" + seed if app == name else token(app)
    return public_key(seed)


def held(net, question):
    for _ in range(150):
        if "link" in net.ok("GET", "/v1/questions/" + question).get("parked", {}).get("detail", ""):
            return
        sleep(.2)
    broken("it is not held")
