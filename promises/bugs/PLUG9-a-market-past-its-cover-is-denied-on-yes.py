import json

from kit.papers import CONTROL, LAUNCH, READS_LAUNCH, Network, check, example, finish, host, model, papers, tallyhall, write

# The example event_market, for June. Its cover runs for the market's own days. Every paper reports a launch on 12 June.
net = Network(model(READS_LAUNCH))
terms = {
    "feeds": [host(site) + "/feed.xml" for site in papers(LAUNCH)],
    "articles": ["/news/*"],
    "event": "Norland launches its Skua rocket.",
    "words": ["Skua"],
    "opens": "2026-06-01",
    "closes": "2026-06-30",
    "pot": 900,
}
write(net.home, {"t.yaml": example("event_market")})
net.must("contract", "publish", "t.yaml", *net.flags)
made = tallyhall("contract", "create", "event_market", "M", json.dumps(terms), "--cover-from", "2026-06-01", *([] if CONTROL else ["--cover-until", "2026-07-01"]), *net.flags, cwd=net.home)
print("create:", made.stdout.strip(), made.stderr.strip())
if made.returncode and not CONTROL and "cover" in made.stderr and "422" in made.stderr:
    check(True, "Yes, or a refusal of that cover", made.stderr.strip())
    finish()
got = net.ask("M")
for change in ("amend", "renew"):
    done = tallyhall("contract", change, "M", "--until", "+30d", *net.flags, cwd=net.home)
    print(change + ":", done.returncode, done.stderr.strip().split("\n")[0])
check(got.outcome != "denied", "Yes, and never the outcome that means No", got)
finish()
