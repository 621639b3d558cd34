"""Starts `tallyhall dev`: real validator processes, on free ports."""

import json
import os
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

ROOT = Path(__file__).parents[3]


@pytest.fixture(scope="session")
def dev(tmp_path_factory: pytest.TempPathFactory) -> Iterator[dict[str, Any]]:
    scratch = tmp_path_factory.mktemp("tallyhall")
    program, info = scratch / "tallyhall", scratch / "dev" / "dev.json"
    subprocess.run(["go", "build", "-o", program, "./cmd/tallyhall"], cwd=ROOT, check=True)
    with subprocess.Popen([program, "dev", "--dir", info.parent, "--port", "0"], stdout=subprocess.DEVNULL) as process:
        try:
            while not info.exists():
                assert process.poll() is None, "tallyhall dev has stopped"
                time.sleep(0.1)
            yield json.loads(info.read_text())
        finally:
            process.terminate()


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item: pytest.Item) -> None:
    """A test that is marked as a known bug must fail. Once it passes, the mark has to go."""
    for mark in item.iter_markers("known_bug"):
        item.add_marker(pytest.mark.xfail(reason=f"known bug {mark.args[0]}", strict=True))
        if tally := os.environ.get("TALLYHALL_KNOWN_BUGS"):
            with open(tally, "a") as file:
                print(mark.args[0], item.name, "failed, as expected", file=file)
