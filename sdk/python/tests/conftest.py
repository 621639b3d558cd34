"""Starts `tallyhall dev`: real validator processes, on free ports."""

import json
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
            yield json.loads(info.read_text()) | {"dir": info.parent}
        finally:
            process.terminate()
