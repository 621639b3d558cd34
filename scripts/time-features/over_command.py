"""The features through the command. Each time includes the start of the program."""

import json
import re
import subprocess
from itertools import islice
from pathlib import Path

from inputs import ONE_OFF, RULING, TEMPLATE, count, drive, load, unresolved


def run(*args: str) -> str:
    return subprocess.run(["tallyhall", *args], stdout=subprocess.PIPE, text=True, check=True).stdout


def greatest(*args: str) -> int:
    """Returns the greatest number in the first line that a command prints."""
    return max(map(int, re.findall(r"\d+", run(*args).splitlines()[0].replace(",", ""))))


def lines(mark: str, *args: str) -> int:
    return count(line for line in run(*args).splitlines() if mark in line)


def stream() -> int:
    with subprocess.Popen(["tallyhall", "events", "--after", "0"], stdout=subprocess.PIPE, text=True) as events:
        seen = count(islice((line for line in events.stdout or () if "final" in line), len(load("claims")) + 2))
        events.terminate()
    return seen


def bundled(*args: str) -> int:
    run(*args)
    return Path("bundle.jsonl").read_bytes().count(b'\n{"result"')


drive(
    {
        "one-off": lambda: lines("outcome awarded", "ask", "--question", ONE_OFF["question"], "--source", ONE_OFF["sources"][0]),
        "check": lambda: greatest("contract", "import", TEMPLATE, "policies.csv", "--dry-run"),
        "import": lambda: greatest("contract", "import", TEMPLATE, "policies.csv"),
        "policies": lambda: lines("P/", "contract", "list", "--prefix", "P/"),
        "amend": lambda: len(json.loads(run("contract", "amend", "--template", TEMPLATE, "--prefix", "P/", '{"threshold_hours": 36}', "--json"))["changed"]),
        "renew-dry": lambda: greatest("contract", "import", TEMPLATE, "renewals.csv", "--update", "--dry-run"),
        "renew": lambda: greatest("contract", "import", TEMPLATE, "renewals.csv", "--update"),
        "claim": lambda: lines("outcome awarded", "ask", "P/0", "--wait", "final"),
        "stream": stream,
        "questions": lambda: lines(",final,", "questions", "--csv"),
        "totals": lambda: json.loads(run("questions", "--totals", "--json"))["count"],
        "audit": lambda: bundled("audit", "bundle.jsonl"),
        "audit-check": lambda: bundled("verify", "bundle.jsonl"),
        "verify": lambda: lines("proved", "verify", "result.json"),
        "export": lambda: bool(run("export", load("result")["id"])),
        "to-retry": lambda: lines(",final,", "questions", "--to-retry", "--csv"),
        "to-rule": lambda: lines(",final,", "questions", "--to-rule", "--csv"),
        "retry": lambda: greatest("questions", "retry", unresolved()),
        "retry-all": lambda: greatest("questions", "retry"),
        "alike-dry": lambda: len(json.loads(run("adjust", unresolved(), json.dumps(RULING), "--alike", "--dry-run", "--json"))["ruled"]),
        "rule": lambda: bool(run("adjust", unresolved(), json.dumps(RULING))),
        "timesheet": lambda: lines(",", "validators", "--csv") - 1,
        "bills": lambda: lines("demo", "bills", "--dir", ".tallyhall/node0", "--csv"),
        "status": lambda: len(json.loads(run("status", "--json"))["validators"]),
        "backup": lambda: bool(run("backup", "backup.tar.zst", "--dir", ".tallyhall/node0", "--unencrypted")),
    }
)
