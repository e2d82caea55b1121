"""The editor as the binary serves it."""

from pathlib import Path

import httpx2
from conftest import Cluster

DIST = Path(__file__).parent.parent / "web/dist"


def test_every_built_file_is_served_and_can_be_revalidated(cluster: Cluster) -> None:
    with httpx2.Client(base_url=cluster.urls[0]) as http:
        assert http.get("/").content == (DIST / "index.html").read_bytes()
        for file in filter(Path.is_file, DIST.rglob("*")):
            reply = http.get(path := str(file.relative_to(DIST)))
            assert reply.content == file.read_bytes()
            assert http.get(path, headers={"If-None-Match": reply.headers["ETag"]}).status_code == 304
        assert "javascript" in http.get("/assets/editor.js").headers["Content-Type"]
        assert http.post("/v1/nothing").json()["error"]["code"] == "not_found"
