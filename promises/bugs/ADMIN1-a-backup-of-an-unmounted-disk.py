#!/usr/bin/env python3
"""data/ is a link to a mount point, and the disk is not mounted at the daily backup. In the control it is."""

import os
from kit.ops import main, one_result, say


def test(net, control):
    one_result(net)
    home, mount, file = net.home(0), net.dir / "mnt", net.dir / "v0.backup"
    net.stop(0)
    os.rename(home / "data", mount)
    os.symlink(mount, home / "data")
    net.start(0)
    net.must("backup", file, "--dir", home, "--unencrypted")
    before = file.stat().st_size
    net.stop(0)
    if not control:  # A disk that does not mount leaves an empty directory.
        os.rename(mount, net.dir / "dead-disk")
        mount.mkdir()
    code, out = net.cli("backup", file, "--dir", home, "--unencrypted")
    say(code, out)
    net.must("restore", file, "--dir", net.home(9))
    lost = not (net.home(9) / "data/store").exists()
    return lost, f"the second backup exits {code}; the file goes from {before} to {file.stat().st_size} bytes, and restores {'no log and no results' if lost else 'the results'}"


main(test)
