#!/usr/bin/env python3
"""While nodes run, one loses vault.age, and a bit flips in another's keys.json. The daily backup follows. The control harms nothing."""

from kit.ops import each, main, say, shutil, time, until


def test(net, control):
    (net.dir / "passphrase").write_text("a long passphrase for this test")
    net.env["TALLYHALL_PASSPHRASE_FILE"] = str(net.dir / "passphrase")
    net.found(4, init=["--encrypt"])
    net.change("next", "--reshare")  # After this founder.json is gone, and keys.json is the only copy.

    def case(v):
        home, file = net.home(v), net.dir / f"v{v}.backup"
        until(lambda: not (home / "founder.json").exists())
        time.sleep(1)
        net.must("backup", file, "--dir", home)
        if not control and v == 0:
            (home / "vault.age").unlink()
        elif not control:
            keys = bytearray((home / "keys.json").read_bytes())
            keys[-40] ^= 1
            (home / "keys.json").write_bytes(keys)
        say(v, "backup:", *net.cli("backup", file, "--dir", home), "| ready:", net.ready(v))
        net.stop(v)
        shutil.rmtree(home)
        say(v, "restore exits", net.cli("restore", file, "--dir", home)[0])
        net.launch(v)
        until(lambda: net.nodes[v].poll() is not None or net.send("/v1/status", v=v, timeout=3)[0] == 200)
        return net.nodes[v].poll() is not None and net.log(v, 1)

    dead = [why for why in each(case, (0, 1)) if why]
    return bool(dead), f"{len(dead)} of 2 validators cannot start from their only backup {dead}"


main(test)
