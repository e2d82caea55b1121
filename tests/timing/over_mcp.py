"""One round of the MCP tools, through the official SDK. It leaves the text as it found it."""

from typing import Any

from test_mcp import Agent, change

from timing.clock import Clock
from timing.subject import CLAUSE, OVERWRITTEN, PHRASE, QUOTE, Subject


async def play(it: Subject, clock: Clock, agent: Agent) -> None:
    async def tool(name: str, note: str = "", **arguments: Any) -> Any:
        with clock.time("MCP", f"`{name}` {note}".strip()):
            return await agent.call(name, **arguments)

    with clock.time("MCP", "`list_documents`"):
        assert not (await agent.client.call_tool("list_documents", {})).is_error
    assert (await tool("outline"))["length"] == len(it.text)
    assert it.text.startswith((await tool("read"))["text"])
    assert (await tool("search", phrase=PHRASE))["matches"]["total"] == 1
    assert (await tool("changes_since", "the first version", version=it.first_version))["changes"]["total"] > it.edits
    run, read = (await tool("start_run", label="Timing"))["run"], await tool("read", "a clause", clause=CLAUSE)
    assert read["text"] == it.clause()
    assert (await tool("list_runs"))["runs"][0]["run"] == run

    await tool("rewrite_clause", run=run, clause=CLAUSE, text=read["text"] + " More.", version=read["version"])
    await tool("edit", run=run, edits=change(QUOTE, "Nothing"))
    it.expect(it.text.replace(it.clause(), it.clause() + " More.").replace(QUOTE, "Nothing"))
    with clock.time("MCP", "`edit` that fails"):
        assert (await agent.refused("edit", run=run, edits=change("Marker3x never applied", "")))["passages"]
    assert (await tool("changes_since", version=read["version"]))["changes"]["total"] == 2
    assert (await tool("finish_run", run=run))["changes"]["total"] == 2
    await agent.call("revert", run=run)

    assert (await tool("show_run", run=it.run))["changes"]["total"] == it.edits
    assert (await tool("preview_revert", run=it.run))["changes"]["total"] == it.edits - OVERWRITTEN
    revert = (await tool("revert", run=it.run))["revert"]
    it.expect(it.reverted)
    await tool("undo_revert", revert=revert)
    it.expect(it.text)
