import json
import os

from kit.applications import ROOT, main, must_cli, policy, write


def old_program(net):
    if os.environ.get("OLD"):
        return os.path.abspath(os.environ["OLD"])
    net.shell(f'mkdir "{net.dir}/old" && git archive fe2fbafc | tar -x -C "{net.dir}/old"', ROOT)
    net.shell("go build -o ../old-tallyhall ./cmd/tallyhall", net.dir + "/old")
    return net.dir + "/old-tallyhall"


def trial(net, control):
    """Set OLD to a built program of fe2fbafc, to save building it. The control uses today's program."""
    net.publish("port")
    net.story("kessa", 55)
    net.create("port", [policy("plain")])
    id = net.ask("plain", "claim")
    write(net, "result.json", json.dumps(net.ended(id)))
    if not control:
        net.binary = old_program(net)
    must_cli(net, "show", id)
    failed = {}
    for args in ["verify", "result.json"], ["explain", id, "--timeout", "15s"], ["export", id, "claim.json", "--timeout", "15s"]:
        code, _, err = net.cli(*args)
        print(f"{args[0]}: exit {code} {err}")
        if code:
            failed[args[0]] = code
    newest = open(os.path.join(ROOT, "CHANGELOG.md")).read().split("\n## Rules 4")[0]
    unsaid = {name: code for name, code in failed.items() if f"{name}`" not in newest}
    return bool(unsaid), f"commands that fail on a plain, true result, and that the changelog since rules 4 does not name: {unsaid}"


main(trial)
