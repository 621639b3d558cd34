#!/usr/bin/env python3
"""After an upgrade a validator loses data/, restores its last backup with the old release, and upgrades again. In the control it loses its whole directory."""

from kit.ops import main, re, say, shutil, within


def test(net, control):
    net.found(4, net.old)
    net.enrol()
    net.must("backup", "old.backup", "--unencrypted", "--dir", net.home(3))
    net.upgrade(["admin", "acme"])
    net.stop(3)
    shutil.rmtree(net.home(3) if control else net.home(3) / "data")
    net.must("restore", "old.backup", "--dir", net.home(3), program=net.old)
    (net.dir / "copy").mkdir()
    shutil.copy(net.home(0) / "upgrade.json", net.dir / "copy")
    for folder, name in (net.folder, "the shared folder"), ("copy", "a folder with only upgrade.json"):
        [(code, out)] = net.convert([3], folder, timeout=40)
        say(f"upgrade in {name} exits {code}:", *re.findall("(?:tallyhall|Upgraded): .*", out))
        if code == 0:
            break
    else:
        return True, "the restored validator cannot be upgraded"
    for state in "restored and upgraded", "wiped after that":
        net.launch(3)
        if within(60, lambda: net.ready(3)):
            return state != "restored and upgraded", "the validator is ready, once " + state
        status = net.call("/v1/status", v=3)
        say(f"{state}, it is not ready in a minute, and says:", status.get("trouble"), "/", status.get("next_step"))
        net.stop(3)
        shutil.rmtree(net.home(3) / "data")
    return True, "restore and upgrade report success, and the validator never works again, even with no data"


main(test)
