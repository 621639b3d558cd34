"""The plan `archive`: all nodes share one, which goes away or is spoilt while old claims are read and sent again. Then its rules."""
import asyncio
import glob
import os
from typing import TYPE_CHECKING

from wire import ENDED, now, question_id

if TYPE_CHECKING:
    from faults import Faults
    from judge import Judge

SILENT_FOR = 5  # seconds for which a node may go on taking its archive for failed


class Archive:
    def __init__(self, faults: "Faults") -> None:
        self.f, self.net, self.c = faults, faults.net, faults.c

    async def turn(self) -> str:
        """Runs across the other faults. Afterward the operators put back what they had backed up."""
        how, folder = self.f.next_of("archive", "away", "flipped", "away", "cut short", "lost", "swapped"), self.net.archive
        if how == "away":
            os.rename(folder, folder + ".away")
            await self.revisit(self.f.dice.uniform(6, 20))
            os.rename(folder + ".away", folder)
            return "archive away"
        packs = sorted(glob.glob(os.path.join(folder, "**", "*.pack"), recursive=True))
        chosen = self.f.dice.sample(packs, (len(packs) + 1) // 2)
        for path in chosen:
            await asyncio.to_thread(self.spoil, path, how, packs[0])
        await self.revisit(self.f.dice.uniform(6, 20))
        for path in chosen:
            os.replace(self.backup(path), path)
        return f"{len(chosen)} packs {how}" if chosen else "nothing"

    def backup(self, path: str) -> str:
        return os.path.join(self.net.directory, os.path.basename(path))

    def spoil(self, path: str, how: str, other: str) -> None:
        with open(other if how == "swapped" else path, "rb") as file:
            data = bytearray(file.read())
        os.rename(path, self.backup(path))
        for at in range(self.f.dice.randrange(5000), len(data), 5000) if how == "flipped" else ():
            data[at] ^= 16
        if how != "lost":
            with open(path, "wb") as spoilt:
                spoilt.write(data[:len(data) // 2] if how == "cut short" else data)

    async def revisit(self, seconds: float) -> None:
        c, until = self.c, now() + seconds
        while now() < until:
            await asyncio.sleep(.15)
            if c.plain:
                claim = c.plain[int(len(c.plain) * c.dice.random() ** 2)]  # most often an old one
                c.spawn(c.read(question_id(claim["app"], claim["key"]), claim["app"], proved=c.dice.random() < .3))
                c.spawn(c.ask(c.dice.choice([claim, claim, {**claim, "metadata": {"again": True}}]), tries=1))

    async def rejoin(self) -> None:
        """When there is most history, and still load, some disks are emptied."""
        s = now()
        self.c.note("fault", plan="disks", s=s, what=await self.f.disks("empty"), r=now())
        self.c.strike("rejoins from the archive", self.net.logged(self.net.members, b"taking the index of history from the archive"))


def failing(judge: "Judge", line: dict) -> bool:
    return any(fault["s"] <= line["r"] and line["s"] <= fault["r"] + SILENT_FOR for fault in judge.archive_faults)


def is_blamed(judge: "Judge", line: dict) -> bool:
    """Whether a reply says that the archive has failed, and it had."""
    return line["code"] == 503 and "archive" in line.get("detail", "") and failing(judge, line)


def revisits(judge: "Judge") -> list[dict]:
    """The reads and asks of questions that had ended, while the archive failed."""
    lines = judge.of["read"] + judge.of["ask"] if judge.archive_faults else []
    return [line for line in lines if line["id"] in judge.results and judge.reached[line["id"]][3] < line["s"] and failing(judge, line)]


def check(judge: "Judge") -> None:
    for line in revisits(judge):
        result, q = judge.results[line["id"]], line.get("q", {})
        if line["op"] == "read":
            judge.check("O23.found", line["code"] in (0, 200, 429, 503), line)
        elif line["digest"] != result["request"]:
            judge.check("O23.key", line["code"] not in (202, 404), "another body has its key:", line)
        elif line["code"] not in (0, 429, 503) and "batch" not in line:
            judge.check("O23.key", q.get("status") in ENDED and q["asked_at"] == result["asked_at"], line, "is not", result)


def strikes(judge: "Judge") -> dict[str, int]:
    if "archive" not in judge.run["plans"]:
        return {}
    taken = [ask for ask in judge.of["ask"] if ask.get("q", {}).get("status") == "pending"]
    return {"503s for the archive": sum(is_blamed(judge, line) for line in revisits(judge)),
            "claims taken without it": sum(any(fault["s"] < ask["s"] < ask["r"] < fault["r"] for fault in judge.archive_faults) for ask in taken)}
