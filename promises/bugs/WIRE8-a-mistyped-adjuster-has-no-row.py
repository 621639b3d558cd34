import json
import os
import subprocess

from kit.applications import SITES, main, policy, write

EACH = """
import json, sys
from tallyhall import Tallyhall
c = json.loads(sys.argv[1])
hall = Tallyhall(c["nodes"], network=c["network"], public_key=c["publicKey"], token=c["token"])
try:
    print("left out", sorted(hall.create_each("port", json.loads(sys.argv[2]))))
except Exception as error:
    print("raised", error)
"""


def trial(net, control):
    """The control's bad row names the payer as the adjuster of a policy that has a claimant, which is refused too."""
    python = net.python()
    net.publish("port")
    net.enrol("surveyor")
    bad, name = 2500, "acme" if control else "surveyer"
    rows = [f"P{i},{' '.join(SITES)},kessa,48,100,300,broker,{name if i == bad else 'surveyor'}" for i in range(2, 3002)]  # P2 is on row 2.
    file = write(net, "book.csv", "id,sites,place,threshold,payout,limit,askers,adjuster\n" + "\n".join(rows) + "\n")
    code, out, err = net.cli("contract", "import", "port", file, "--rejected", "mend.csv", "--dry-run")
    print(f"import: exit {code}: {err.splitlines()[-1]}")
    mend = os.path.join(net.dir, "mend.csv")
    named = f"row {bad}" in err and os.path.exists(mend) and f"P{bad}," in open(mend).read()
    three = [policy(f"E{i}", askers=["broker"], adjuster=name if i == 1 else "surveyor") for i in range(3)]
    print("create_each:", subprocess.run([python, "-c", EACH, net.config(), json.dumps(three)], capture_output=True, text=True, check=True).stdout.strip())
    made = [c["id"] for c in net.must("GET", "/v1/contracts?prefix=E")["contracts"]]
    return not named or made != ["E0", "E2"], f"row {bad} was {'' if named else 'not '}named and saved; create_each made {made} of the good rows E0 and E2"


main(trial)
