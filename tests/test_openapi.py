"""Schemathesis sends requests made from the served spec, and checks each reply against it."""

import json
import subprocess
import sys
import urllib.request
from pathlib import Path
from typing import Any

from conftest import Cluster

CONTRACT = "# Terms\n\n## 1. Fees\n\nPay within 30 days.\n\n## 2. Law\n\nThe law of England governs.\n"


def post(url: str, token: str, body: dict[str, Any]) -> Any:
    request = urllib.request.Request(url, json.dumps(body).encode(), {"Authorization": f"Bearer {token}"})
    with urllib.request.urlopen(request) as reply:
        return json.load(reply)


def real_names(url: str, token: str) -> dict[str, str]:
    """A value for each name in a path. Invented ones would get no further than a 404."""
    doc = post(f"{url}/v1/docs", token, {"title": "Terms", "text": CONTRACT})["id"]
    path = f"{url}/v1/docs/{doc}"
    run = post(f"{path}/runs", token, {"label": "Fees"})["run"]
    post(f"{path}/edits", token, {"run": run, "edits": [{"find": "30", "replace": "60"}]})
    post(f"{path}/edits", token, {"edits": [{"find": "60", "replace": "45"}]})
    revert = post(f"{path}/reverts", token, {"run": run})
    sweep = post(f"{url}/v1/sweeps", token, {"author": "nobody"})["sweep"]
    place = revert["kept"][0]["id"]
    matter = post(f"{url}/v1/matters", token, {"name": "Merger"})["matter"]
    return {
        "doc": doc,
        "matter": matter,
        "run": run,
        "revert": revert["revert"],
        "place": place,
        "sweep": sweep,
        "clause": "1",
    }


def test_the_api_keeps_to_its_spec(cluster: Cluster, tmp_path: Path) -> None:
    url, token = cluster.urls[0], cluster.token("tester", "admin")
    names = "\n".join(f'"path.{name}" = "{value}"' for name, value in real_names(url, token).items())
    config = tmp_path / "schemathesis.toml"
    # The spec cannot say which names exist, or that an offset lies inside the text, so a valid request may get a 400.
    # Nor can it say what a Word file is, hence 415.
    config.write_text(
        f"[parameters]\n{names}\n"
        "[checks.positive_data_acceptance]\n"
        'expected-statuses = ["2xx", "400", "401", "403", "404", "409", "415"]\n'
    )
    command = [sys.executable, "-m", "schemathesis.cli", "--config-file", str(config), "run", f"{url}/v1/openapi.json"]
    command += ["--header", f"Authorization: Bearer {token}", "--checks", "all", "--max-examples", "30", "--seed", "1"]
    # The socket is not HTTP, and the other two would take away the cluster or the token under test.
    for operation in ("live", "drain", "revoke"):
        command += ["--exclude-operation-id", operation]
    subprocess.run(command, cwd=tmp_path, check=True)
