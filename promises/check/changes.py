"""The plan `epochs`: a change is signed by hand, and reaches the log as a fault strikes."""
import asyncio
import base64
import json
import os
import re
import shutil
from typing import TYPE_CHECKING

from cluster import Broken
from wire import HOST, compact

if TYPE_CHECKING:
    from faults import Faults

REFUSED = 4  # a command's exit code
LOSSES = "empty disks", "old disks", "empty disks, and all killed", "old disks, and all killed"


def half_signed(document: str) -> str:
    whole = json.loads(base64.b64decode(document))
    return base64.b64encode(compact({**whole, "signatures": whole["signatures"][:len(whole["signatures"]) // 2]}).encode()).decode()


class Changes:
    def __init__(self, faults: "Faults") -> None:
        self.f, self.net, self.c = faults, faults.net, faults.c
        self.absentee: int | None = None
        self.missed: list[tuple[str, str]] = []

    async def turn(self) -> str:
        f, net = self.f, self.net
        if f.suspect or not await f.all_back():
            return "nothing"
        newcomer = max(net.leaving | set(net.members)) + 1
        kind = f.next_of("change", "more", "fewer", "swap", "new keys", "new keys", "narrow door")
        if kind in ("more", "swap") and newcomer == net.places:
            kind = "new keys"
        if kind == "fewer" and len(net.members) <= f.founders:
            kind = "new shares"
        chosen = f.dice.choice([v for v in net.members[2:] if v != self.absentee])  # The first two have the webhooks.
        coming, going = {}, [chosen] * (kind in ("fewer", "swap", "new keys"))
        flags = ["--reshare", "--set", f"appeal_window={f.dice.randint(2, 9)}s", "--set", f"max_open={300 if kind == 'narrow door' else 100000}"]
        if kind in ("more", "swap"):
            coming[newcomer] = net.home(newcomer)
            flags += ["--add", await net.init(newcomer)]
        if kind == "new keys":
            coming[chosen] = net.home(chosen) + ".new"
            flags += ["--replace", await net.init(chosen, coming[chosen])]
        elif going:
            flags += ["--remove", f"v{chosen:02}"]

        staying = [v for v in net.members if v not in going]
        if self.absentee is None and len(staying) + len(coming) > 4 and f.dice.random() < .4:
            self.absentee = f.dice.choice(staying[1:])
        present = [net.home(v) for v in staying if v != self.absentee]
        rival, _ = await self.sign(["--set", "appeal_window=1s"], list(map(net.home, net.members)))
        folder, charter = await self.sign(flags, present + list(coming.values()) + [net.home(v) for v in going if v not in coming])
        if self.absentee is not None:
            self.missed.append((folder, charter))
        document = await self.document_of(folder)
        await self.c.probe("A37", [422], None, "POST", "/v1/epochs", {"document": half_signed(document)})

        for v in coming.keys() - going:
            net.configure(v)
            net.start(v)
        net.leaving |= set(going)
        fault = f.next_of("amid", "all killed", "cut", "cut in two", "pause", "away", *LOSSES)
        victims = await self.victims(fault, staying, coming, going)
        await asyncio.gather(self.strike(fault, victims, staying + [v for v in coming if v not in going]), self.submit(folder, also=document))
        await self.submit(rival, REFUSED)
        await self.c.probe("A37", [409], None, "POST", "/v1/epochs", {"document": await self.document_of(rival)}, node=staying[0])
        await self.c.probe("A37", [200], None, "POST", "/v1/epochs", {"document": document}, node=staying[0])
        await self.finish(coming, going)
        self.c.strike("changes amid a fault")
        return f"{kind} {list(coming)} {going}, amid {fault} {victims}"

    async def sign(self, flags: list[str], operators: list[str]) -> tuple[str, str]:
        """Holds a ceremony, and returns its folder and its charter."""
        folder = self.c.name("change-")
        stage = json.loads(await self.net.must("change", "propose", folder, "--dir", self.net.home(0), *flags, "--json"))
        while True:
            await asyncio.gather(*(self.net.must("change", "step", folder, "--dir", home, "--charter", stage["charter"]) for home in operators))
            if stage["round"] == "done":
                return folder, stage["charter"]
            stage = json.loads(await self.net.must("change", "close", folder, "--json"))

    async def document_of(self, folder: str) -> str:
        """No file has the document, so a stand-in for a node takes it from the command, and refuses it."""
        documents: list[str] = []

        async def take(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            if length := re.search(rb"(?i)content-length: (\d+)", await reader.readuntil(b"\r\n\r\n")):
                documents.append(json.loads(await reader.readexactly(int(length[1])))["document"])
            writer.write(b"HTTP/1.1 422 No\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
            writer.close()
        async with await asyncio.start_server(take, HOST, 0) as server:
            await self.net.command("change", "submit", folder, "--node", f"http://{HOST}:{server.sockets[0].getsockname()[1]}", "--timeout", "10s")
        if not documents:
            raise Broken("change submit sent no document")
        return documents[0]

    async def submit(self, folder: str, want: int = 0, also: str = "") -> None:
        """If the document is given, it goes to two more nodes at once."""
        await self.f.spell(0, .7)
        for _ in range(2 * bool(also)):
            self.c.spawn(self.c.probe("A37", [200], None, "POST", "/v1/epochs", {"document": also}))
        nodes = ",".join(f"http://{HOST}:{self.net.api(v)}" for v in self.net.members if v not in self.net.leaving)
        code, out = await self.net.command("change", "submit", folder, "--node", nodes, "--timeout", "3m", timeout=200)
        self.f.note("command", promise="A37", what=f"change submit, which must exit with {want}, and did with {code}", code=int(code != want), out=out[-600:])

    async def victims(self, fault: str, staying: list[int], coming: dict[int, str], going: list[int]) -> list[int]:
        """Those who come, go or are absent count among the third that may lack their data, and are the first to lose it."""
        others = self.f.dice.sample(staying, len(staying))
        if fault in ("cut in two", "pause"):
            return others[:len(self.net.members) // 2]
        room = (min(len(self.net.members), len(staying) + len(coming)) - 1) // 3 - len(going)
        newcomers = [v for v in coming if v not in going][:room]
        return newcomers + await self.f.losable(room - len(newcomers), sorted(others, key=lambda v: v != self.absentee))

    async def strike(self, fault: str, victims: list[int], running: list[int]) -> None:
        f, net = self.f, self.net
        if fault.startswith("old disks"):
            await f.copy_data(victims)
            await f.spell(3, 6)
        await f.spell(0, .7)
        if fault.startswith("cut"):
            await net.cut([(a, b) for a in range(net.places) for b in range(net.places) if (a in victims) != (b in victims)])
            await f.spell(8, 12)
            await net.cut([])
        elif fault == "pause":
            net.pause(victims)
            await f.spell(4, 6)
            net.pause(victims, False)
        else:
            await net.kill(running if fault.endswith("all killed") else victims)
            for v in victims if fault in LOSSES else ():
                await f.lose(v, False)
                if os.path.exists(net.home(v) + ".old"):
                    os.rename(net.home(v) + ".old", net.home(v, "data"))
            await (f.spell(40, 45) if fault == "away" else f.spell(0, 2))  # Away, it outlasts the log that its peers keep.
            for v in running:
                net.start(v)

    async def finish(self, coming: dict[int, str], going: list[int]) -> None:
        net = self.net
        for v in going:
            for _ in range(240):
                net.reap()
                if v in net.processes:
                    await asyncio.sleep(.5)
            self.f.note("secrets", node=v, removed=True, running=v in net.processes, files=net.secrets(v))
            await net.kill([v])
            if v in coming:
                os.replace(net.home(v, "node.log"), os.path.join(coming[v], "node.log"))
                shutil.rmtree(net.home(v))
                os.rename(coming[v], net.home(v))
                await net.reboot(v)
                net.configure(v)
                net.leaving.discard(v)
        net.members = sorted({*net.members, *coming} - net.leaving)
        if len(self.missed) == 2:
            await self.step_late()
        await self.f.all_back()

    async def step_late(self) -> None:
        """The absentee takes its shares, oldest first, while its node runs."""
        for folder, charter in self.missed:
            code, out = await self.net.command("change", "step", folder, "--dir", self.net.home(self.absentee), "--charter", charter)
            self.f.note("command", promise="O5", what="change step, late", code=code, out=out[-600:])
        self.absentee, self.missed = None, []
