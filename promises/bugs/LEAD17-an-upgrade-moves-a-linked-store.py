#!/usr/bin/env python3
import sys

try:
    from kit.ops import main, re, say
except Exception as error:
    print("HARNESS FAILED:", error)
    sys.exit(2)

# One validator's data/store is a link to another disk. The control only restarts it.


def test(net, control):
    net.found(4, net.old)
    net.enrol()
    net.stop(3)
    store, disk = net.home(3) / "data/store", net.dir / "large-disk"
    disk.mkdir()
    store.rename(disk / "store"), store.symlink_to(disk / "store")
    net.start(3)
    if not control:
        done = net.convert(net.quiet_stop(["admin", "acme"]), timeout=60)
        say("upgrade at that validator:", done[3][0], done[3][1].replace(str(net.dir), "")[-600:])
        if done[3][0] and re.search("link|another disk", done[3][1]):
            return False, "the upgrade refuses"
        assert all(code == 0 for code, _ in done), done
        net.program = net.new
        net.start(0, 1, 2, 3)
    moved = disk.resolve() not in store.resolve().parents
    return moved, f"data/store is now at {store.resolve()}"


main(test)
