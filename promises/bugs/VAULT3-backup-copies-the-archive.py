from kit.archives import main, say, within


def test(net, control):
    """v0's archive is on another disk. It is reached by a link in the validator's directory, or, as the control, directly."""
    (disk := net.folder / "disk").mkdir()
    (disk / "claims").mkdir()
    path = disk / "claims" if control else net.home(0) / "archive"
    net.found(4)
    net.stop(0)
    if not control:
        path.symlink_to(disk / "claims")
    net.settings(0, archive={"dir": str(path), "keep": "5s"})
    net.start(0)
    if not within(60, lambda: net.is_ready(0) or not net.is_up(0)) or not net.is_up(0):
        assert "archive" in net.log(0)[-400:]
        return False, "the node refuses such an archive: " + net.log(0)[-200:]
    net.publish("port")
    net.report("kessa", "latest", 9, 55)
    net.insure(["p"])
    net.archived(net.ask("p", "claim"), 0)
    (backups := net.folder / "backups").mkdir()
    net.must(0, "backup", backups)
    net.must(None, "restore", backups, "--dir", net.folder / "spare")
    packs = list((net.folder / "spare").rglob("*.pack"))
    say(len(packs), "packs of the archive are in the backup")
    disk.rename(net.folder / "unmounted")
    code, said = net.run(0, "backup", backups)
    say("with the archive's disk away, backup exits", code, said.strip())
    return packs or code, f"the backup holds {len(packs)} packs of the archive, and a backup with the archive away exits {code}"


main(test)
