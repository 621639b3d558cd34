"""Keeps each backup that says that it was saved, and at the end brings the network back from it alone. Among peers, an empty one would seem to restore."""
import asyncio
import glob
import os
import shutil

from clients import Clients
from cluster import Cluster, flip_a_bit
from wire import ENDED, H, Reply, compact


def digest(reply: Reply) -> str:
    return H("result", compact(reply.body)).hex()[:16] if reply.ok else str(reply.code)


class Backups:
    def __init__(self, clients: Clients) -> None:
        self.c, self.net = clients, clients.cluster
        self.folder = os.path.join(self.net.directory, "backups")
        self.saved: list[tuple[str, int, str, dict[str, str]]] = []

    async def served(self, v: int) -> dict[str, str]:
        """The digests of some results that a node serves now, from the first to the latest."""
        ended = list(self.c.ended.items())
        replies = await asyncio.gather(*(self.c.read(qid, app, node=v) for qid, app in ended[::len(ended) // 30 + 1] + ended[-10:]))
        return {reply.body["id"]: digest(reply) for reply in replies if reply.body.get("status") in ENDED}

    async def daily(self, v: int, cut_short: bool) -> None:
        """Backs a running node up into the folder that has its earlier backups, and keeps a copy of that folder. The copy must restore even if a later backup was killed."""
        net, served = self.net, await self.served(v)
        os.makedirs(folder := os.path.join(self.folder, f"daily-{v}"), exist_ok=True)
        for last in False, True:
            code, out = await net.command("backup", folder, "--dir", net.home(v), "--unencrypted", timeout=self.c.dice.uniform(.02, .4) if last and cut_short else 120)
            if not (last and cut_short):
                self.c.note("command", promise="N12", what="backup into a folder", code=code, out=out[-400:])
            if not last:
                await asyncio.sleep(self.c.dice.uniform(5, 12))
                served |= {} if cut_short else await self.served(v)
        copy = os.path.join(self.folder, self.c.name(""))
        await asyncio.to_thread(shutil.copytree, folder, f"{copy}/{v}.backup")
        await self.keep(copy, v, "daily, cut short" if cut_short else "daily", served)

    async def take(self, v: int, kind: str, served: dict[str, str]) -> None:
        """Damage is done to a copy, so that it costs the network nothing."""
        net, home = self.net, self.net.home(v)
        os.makedirs(folder := os.path.join(self.folder, self.c.name("")))
        if kind == "damaged":
            home = os.path.join(folder, "copy")
            await asyncio.to_thread(shutil.copytree, net.home(v), home)
            for path in glob.glob(home + "/data/store/**/results-*.seg", recursive=True):
                flip_a_bit(path, os.path.getsize(path) // 10)
        code, out = await net.command("backup", f"{folder}/{v}.backup", "--dir", home, "--unencrypted")
        if kind in ("running", "killed"):
            self.c.note("command", promise="O9", what="backup", code=code, out=out[-400:])
        if code:
            self.c.note("shown", promise="Z65", path=f"the files left by a backup that failed with: {out[-300:]}", got=glob.glob(folder + "/*.backup*"), want=[])
            return await net.remove(folder)
        await self.keep(folder, v, kind, served)

    async def keep(self, folder: str, v: int, kind: str, served: dict[str, str]) -> None:
        """The other operators save only their keys."""
        net = self.net
        for other in set(net.members) - {v}:
            code, out = await net.command("backup", f"{folder}/{other}.backup", "--dir", net.home(other), "--unencrypted", "--no-data")
            self.c.note("command", promise="O9", what="backup --no-data", code=code, out=out[-400:])
        self.saved.append((folder, v, kind, served))

    async def restore_each(self) -> None:
        """The network must have stopped, since each restored one takes its ports."""
        for saved in self.saved:
            await self.restore(*saved)
            self.c.strike("backups restored alone")

    async def restore(self, folder: str, source: int, kind: str, served: dict[str, str]) -> None:
        c, net = self.c, Cluster(self.net.binary, folder, 0, self.net.base, self.net.record)
        net.members = sorted(int(name.removesuffix(".backup")) for name in os.listdir(folder) if name.endswith(".backup"))
        promise = "N12" if kind.startswith("daily") else "Z65"
        for v in net.members:
            code, out = await net.command("restore", f"{v}.backup", "--dir", net.home(v))
            c.note("command", promise=promise, what=f"restore, {kind}", code=code, out=out[-400:])
            if code:
                return
            for path in glob.glob(net.home(v, "webhooks.json*")):  # What happens from here on is another history.
                os.remove(path)
        private = [name for name in ("data/statements", "grounds", "signed") if os.path.exists(net.home(source, name))]
        c.note("shown", promise="Z66", path="what a backup must not hold", got=private, want=[])
        code, _ = await net.command("restore", f"{source}.backup", "--dir", net.home(source))
        c.note("shown", promise="Z67", path="whether a restore over data is refused", got=code > 0, want=True)
        try:
            await asyncio.gather(*(net.command("recover", "recovery", "--dir", net.home(v), "--accept-loss") for v in net.members))
            tries = 10 if await net.ready(net.members, 90) else 1

            async def read(qid: str, v: int) -> str:
                for _ in range(tries):
                    if not (reply := await net.http.call(v, "GET", "/v1/questions/" + qid, c.token(c.ended[qid]))).doubt:
                        break
                    await asyncio.sleep(1)
                return digest(reply)
            for v in net.members:
                got = await asyncio.gather(*(read(qid, v) for qid in served))
                lost = {qid: now for (qid, then), now in zip(served.items(), got, strict=True) if now != then}
                c.note("shown", promise=promise, node=v, path=f"the results lost by a backup of {source}, {kind}", got=lost, want={})
        finally:
            await net.stop()
