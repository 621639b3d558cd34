import shutil

from kit.archives import main, say, until


def test(net, control):
    """v0 has had an archive from the start. v1 sets up the second one later, or, as the control, from the start too.
    Votes are kept for 5 s, which stands for 30 days."""
    first, second = net.folder / "first", net.folder / "second"
    first.mkdir()
    second.mkdir()
    archive = lambda folder: {"archive": {"dir": str(folder), "keep": "5s"}}
    net.found(4, lambda v: {"keep_records": "5s"} | (archive(first) if v == 0 else archive(second) if v == 1 and control else {}))
    net.publish("port")
    net.report("kessa", "latest", 9, 55)
    net.insure(["p"])
    id = net.ask("p", "claim")
    height = net.wait(id)["proof"]["height"]
    if not control:
        until(lambda: net.sure("acme", f"/v1/questions/{id}/record", v=1)[0] == 410, 60, "v1 to drop the votes")
        net.stop(1)
        net.settings(1, **archive(second))
        net.start(1)
        net.ready(1)
    net.archived(height + 15, 0, 1)

    def pack_in(folder):
        return [p for p in folder.glob("*/packs/*") if int(p.name[:12]) < height <= int(p.name[13:25])]

    [lost] = pack_in(first)
    say("v0 loses", lost.name, "; the second archive has", [p.name for p in pack_in(second)])
    net.stop(0)
    lost.unlink()
    for other in pack_in(second):  # ARCHIVE.md's cure, and also the nearest thing to it
        shutil.copy(other, lost.parent)
        if not lost.exists():
            shutil.copy(other, lost)
    net.start(0)
    net.ready(0)
    codes = [net.sure("acme", f"/v1/questions/{id}", v=v, seconds=20)[0] for v in (0, 1)]
    assert codes[1] == 200
    return codes[0] != 200, f"after the copy from the second archive, the claim gets {codes[0]} at v0, and {codes[1]} at v1"


main(test)
