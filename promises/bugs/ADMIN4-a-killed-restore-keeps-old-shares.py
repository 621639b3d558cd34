#!/usr/bin/env python3
"""A restore of lost data is killed, and the node gets its data from its peers. In the control the restore ends."""

import os
from kit.ops import json, main, one_result, say, shutil, signal, time, until


def test(net, control):
    one_result(net)
    home, file = net.home(0), net.dir / "v0.backup"
    (net.dir / "passphrase").write_text("a long passphrase for this test")
    net.env["TALLYHALL_PASSPHRASE_FILE"] = str(net.dir / "passphrase")
    keys = json.loads((home / "keys.json").read_text())
    secrets = {"the old share": keys["seal"], "the signing key": keys["signing"], "the founder's seed": json.loads((home / "founder.json").read_text())["seed"]}
    net.must("backup", file, "--dir", home)
    net.stop(0)
    shutil.rmtree(home / "data")
    restore = net.spawn("restore", file, "--dir", home)
    while not control and restore.poll() is None:
        if any(files for _, _, files in os.walk(home / "data")):  # It has come to the data, which is most of its work.
            restore.send_signal(getattr(signal, os.environ.get("SIGNAL", "SIGKILL")))
            break
    say("restore exits", restore.wait())
    net.launch(0)
    until(lambda: net.ready(0) or net.nodes[0].poll() is not None)
    if not net.ready(0):
        say("the node says:", net.log(0, 1))
        shutil.rmtree(home / "data")
        net.start(0)
    net.change("next", "--reshare")
    until(lambda: not (home / "founder.json").exists())
    time.sleep(1)
    net.stop(0)
    say(net.must("keys", "encrypt", "--dir", home).replace(str(net.dir), ""))
    left = [f"{what} in {f.relative_to(home)}" for f in home.rglob("*") if f.is_file() for what, secret in secrets.items() if secret.encode() in f.read_bytes()]
    return bool(left), "after new shares and keys encrypt, plain on the disk: " + (", ".join(left) or "nothing")


main(test)
