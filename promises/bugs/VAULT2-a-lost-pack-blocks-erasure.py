from kit.archives import main, say, within

WORDS = b"PRIVATE-my-home-address-is-1-Quay-Street"


def test(net, control):
    """All share one archive. It loses one pack, for good."""
    (net.folder / "archive").mkdir()
    net.found(4, lambda v: {"archive": {"dir": str(net.folder / "archive"), "keep": "5s"}})
    net.publish("port")
    net.report("kessa", "latest", 9, 55)
    net.insure(["p"])
    id = net.ask("p", "claim", statement=WORDS.decode())
    height = net.wait(id)["proof"]["height"]
    net.archived(height + 20, 0, 1, 2, 3)
    holders = lambda: [v for v in range(4) if (path := net.home(v) / "data/statements/texts").exists() and WORDS in path.read_bytes()]
    assert len(holders()) >= 3
    if not control:
        [pack] = [p for p in net.folder.glob("archive/*/packs/*") if int(p.name[:12]) < height <= int(p.name[13:25])]
        pack.unlink()
    for v in range(4):  # so that no cache has the pack
        net.stop(v)
        net.start(v)
        net.ready(v)
    replies = [net.sure("acme", f"/v1/questions/{id}/erasures?contract=p", {}, "erase", v, seconds=5) for v in range(4)]
    say("erasure over HTTP:", [code for code, _ in replies], replies[0][1].get("detail", ""))
    say("the command:", net.cli("acme", "statements", "erase", id, "--timeout", "10s"))
    within(30, lambda: not holders())
    return holders(), f"the erasure got {[code for code, _ in replies]}, and the words are on the disks of validators {holders()}"


main(test)
