"""A playbook over many contracts, through MCP, the Python package and the commands."""

import json
import subprocess
from pathlib import Path
from typing import Any

import pytest
from conftest import Cluster
from retract import AddClause, Client, Quote, Refused
from test_mcp import agent_on, change

TERMS = "1. Fees. Pay within 30 days.\n2. Notices. Give 30 days by post.\n"


@pytest.mark.anyio
async def test_one_tool_call_makes_a_run_and_its_repeat_makes_none(cluster: Cluster) -> None:
    async with agent_on(cluster, "http", TERMS) as agent:
        edits = change("30 days", "45 days")
        assert (await agent.refused("edit", edits=edits, all=True))["error"] == "bad_request"
        tried = await agent.call("edit", edits=edits, all=True, dry_run=True)
        assert [it["inserted"] for it in tried["changes"]["items"]] == ["45", "45"]
        call = {"edits": edits, "all": True, "label": "Playbook", "task": "terms", "note": "House terms"}
        first, again = await agent.call("edit", **call), await agent.call("edit", **call)
        assert (first["matches"], again["repeated"], again["run"]) == (2, True, first["run"])
        added = await agent.call("add_clause", text="Law. Ours.", after="2", label="Law", note="It had none")
        runs = (await agent.call("list_runs", author="drafter"))["runs"]
        assert [(it.get("task"), it["review"], it["open"]) for it in runs] == [
            (None, "open", False),
            ("terms", "open", False),
        ]
        shown = await agent.call("show_run", run=added["run"])
        assert [it["notes"] for it in shown["changes"]["items"]] == [["It had none"]]


def test_python_edits_in_one_call(cluster: Cluster) -> None:
    doc = Client(cluster.urls, cluster.token("drafter", "agent")).create("Terms", TERMS)
    edits = [Quote("30 days", "45 days", all=True), Quote("post", "email", note="Quicker")]
    assert len(doc.edit("Playbook", edits, dry_run=True).hunks) == 3
    reply = doc.edit("Playbook", edits, task="terms")
    assert (reply.matches, doc.read().text) == (2, TERMS.replace("30", "45").replace("post", "email"))
    assert [it.notes for it in doc.passages(reply.run)] == [[], ["Quicker"]]
    with doc.run("More", task="style") as run:
        run.replace("45", "60", all=True, note="Longer")
    assert [(it.task, it.open) for it in doc.runs()] == [("style", False), ("terms", False), (None, False)]


def test_python_insists_in_an_open_run(cluster: Cluster) -> None:
    doc = Client(cluster.urls[:1], cluster.token("drafter", "agent")).create("Terms", TERMS)
    edits = [AddClause("Tax. Add it.", after="2")]
    Client(cluster.urls[:1], cluster.token("Rosa")).document(doc.id).revert(doc.edit("Tax", edits).run)
    with doc.run("Tax", task="terms") as run:
        with pytest.raises(Refused, match="Rosa has taken back"):
            run.edit(edits)
        assert run.edit(edits, again=True).changed


def test_the_command_replaces_every_match(cluster: Cluster) -> None:
    doc = json.loads(cluster.command("Rosa", "import", "-", "--json", stdin=TERMS))["id"]
    assert "Nothing was written" in cluster.command("Rosa", "edit", doc, "30", "60", "--all", "--dry-run")
    reply = json.loads(cluster.command("Rosa", "edit", doc, "30", "45", "--all", "--note", "Agreed", "--json"))
    assert cluster.command("Rosa", "print", doc) == TERMS.replace("30", "45")
    assert cluster.command("Rosa", "show", doc, reply["run"]).count("note: Agreed") == 2


@pytest.mark.anyio
async def test_an_agent_finds_a_phrase_and_leaves_what_was_taken_back(cluster: Cluster) -> None:
    async with agent_on(cluster, "http", TERMS.replace("post", "pigeon post")) as agent:
        found: Any = (await agent.client.call_tool("search_all", {"phrase": "by Pigeon post"})).structured_content
        assert [(it["doc"], it["total"]) for it in found["documents"]] == [(agent.doc, 1)]
        call = {"edits": change("within 30", "within 45"), "task": "terms"}
        cluster.command("Rosa", "revert", agent.doc, (await agent.call("edit", **call))["run"], "--reason", "Agreed")
        refused = await agent.refused("edit", **call)
        assert refused["error"] == "taken_back" and "Agreed" in refused["message"]
        reply = await agent.call("edit", edits=change("30 days", "45 days"), all=True, task="terms")
        assert reply["skipped"]["items"] == [{"text": "30 days", "by": "Rosa", "reason": "Agreed"}]
        assert (await agent.call("edit", again=True, **call))["changed"]
        assert not (await agent.call("edit", again=True, **call)).get("warnings")
        assert (await agent.call("read"))["text"].count("45 days") == 2


def test_python_and_the_commands_list_the_queue_and_search(cluster: Cluster) -> None:
    client = Client(cluster.urls, cluster.token("lister", "agent"))
    docs = [client.create(f"Lease {number}", TERMS + "Quiet enjoyment.") for number in range(3)]
    runs = [doc.edit("Playbook", [Quote("Quiet", "Peaceful")], task="calm").run for doc in docs]
    assert [it.run for it in client.review(task="calm")] == runs[::-1]
    assert [it.id for it in client.search("peaceful enjoyment")] == [doc.id for doc in docs[::-1]]
    assert {doc.id for doc in docs} <= {it.id for it in client.active(0)}
    assert cluster.command("Rosa", "review", "--task", "calm").count("Lease") == 3
    assert cluster.command("Rosa", "grep", "peaceful enjoyment").count("Lease") == 3
    client.sweep("lister", task="calm")
    assert list(client.review(task="calm")) == []


@pytest.mark.anyio
async def test_an_agent_makes_a_document_once_from_text_or_a_template(cluster: Cluster) -> None:
    async with agent_on(cluster, "http", TERMS) as agent:
        client = Client(cluster.urls, cluster.token("drafter", "agent"))
        for source in [{"text": TERMS}, {"copy": agent.doc}]:
            call = {"title": "New lease", **source}
            made: Any = [(await agent.client.call_tool("create_document", call)).structured_content for _ in range(2)]
            assert made[0]["doc"] == made[1]["doc"]
            assert [bool(each.get("repeated")) for each in made] == [False, True]
            assert client.document(made[0]["doc"]).read().text == TERMS
        assert client.copy(agent.doc).read().text == TERMS


def test_a_folder_is_imported_once_and_each_bad_file_is_named(cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "old").mkdir()
    (tmp_path / "old" / "circle").symlink_to(tmp_path)
    for name in ["Acme deed.md", "old/Bolt deed.TXT", ".hidden.md", "~$open.docx", "scan.pdf"]:
        (tmp_path / name).write_text("# Deed\n" + TERMS)
    first, again = (json.loads(cluster.command("Rosa", "import", str(tmp_path), "--json")) for _ in range(2))
    assert [it["doc"]["title"] for it in first["imported"]] == ["Acme deed", "Bolt deed"]
    assert [it["doc"]["id"] for it in first["imported"]] == [it["doc"]["id"] for it in again["imported"]]
    (tmp_path / "Broken.docx").write_text("no zip")
    with pytest.raises(subprocess.CalledProcessError):
        cluster.command("Rosa", "import", str(tmp_path))
    assert cluster.command("Rosa", "list", "deed").count(" deed") == 2
