import time

from kit.archives import each, iso, main, say


def test(net, control):
    """v0's archive loses one pack, which has only a claim of acme's. birch has never had a claim there."""
    (folder := net.folder / "archive").mkdir()
    net.found(4, lambda v: {} if v else {"archive": {"dir": str(folder), "keep": "5s"}})
    net.publish("port")
    net.report("kessa", "latest", 9, 55)
    net.insure(["a"])
    height = net.wait(net.ask("a", "old"))["proof"]["height"]
    net.archived(height + 10, 0)
    [pack] = [p for p in folder.glob("*/packs/*") if int(p.name[:12]) < height <= int(p.name[13:25])]
    if not control:
        pack.unlink()
    since = iso(time.time() - 1)
    net.insure(["b"], app="birch")
    net.wait(net.ask("b", "new", app="birch"), "birch", v=0)
    paths = {"list": "/v1/questions", "totals": "/v1/questions/totals", "audit": f"/v1/audit?from={since}"}
    read = lambda: dict(zip(paths, each(lambda path: net.sure("birch", path, v=0, seconds=15)[0], paths.values())))
    say("birch's reads before the restart:", read())
    net.stop(0)
    net.start(0)
    net.ready(0)
    codes = read()
    assert set(codes.values()) <= {200, 503}, codes
    return 503 in (codes["list"], codes["totals"]), f"after a restart, birch's own reads get {codes}"


main(test)
