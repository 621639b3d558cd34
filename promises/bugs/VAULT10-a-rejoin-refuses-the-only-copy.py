from kit.archives import main, say, until, within


def test(net, control):
    """v0 to v2 share an archive. v3 has none, and so keeps every result. It keeps votes for 5 s, which stands for 30 days."""
    (folder := net.folder / "archive").mkdir()
    net.found(4, lambda v: {"keep_log": "5s"} | ({"archive": {"dir": str(folder), "keep": "5s"}} if v < 3 else {} if control else {"keep_records": "5s"}))
    net.publish("port")
    net.report("kessa", "latest", 9, 55)
    net.insure(["p"])
    id = net.ask("p", "claim")
    height = net.wait(id)["proof"]["height"]
    net.archived(height + 15, 0, 1, 2)
    until(lambda: net.sure("acme", f"/v1/questions/{id}/record", v=3)[0] == (200 if control else 410), 60, "v3 to drop the votes")
    [pack] = [p for p in folder.glob("*/packs/*") if int(p.name[:12]) < height <= int(p.name[13:25])]
    pack.unlink()
    for v in 1, 2:  # so that no cache has the pack
        net.stop(v)
        net.start(v)
        net.ready(v)
    net.kill(0)
    net.wipe(0)
    net.start(0)
    until(lambda: net.metric(0, "caught_up"), 90, "v0 to vote")
    ready = within(75, lambda: net.is_ready(0), 1)
    codes = [net.sure("acme", f"/v1/questions/{id}", v=v, seconds=3)[0] for v in (0, 3)]
    assert codes[1] == 200
    say(net.status(0).get("trouble", "v0 has no trouble"))
    return not ready, f"v0 is {'' if ready else 'not '}ready, and lacks {net.metric(0, 'missing_blocks'):.0f} blocks; the claim gets {codes[0]} there, and {codes[1]} at v3"


main(test)
