"""An agent's first five minutes, walked with the official MCP SDK over both transports."""

import json
import os
import signal
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import anyio
import httpx2
import pytest
from conftest import BINARY, Cluster
from mcp import Client, StdioServerParameters
from mcp.client.streamable_http import streamable_http_client
from retract import Client as Api
from retract import Quote

pytestmark = pytest.mark.anyio

CONTRACT = (Path(__file__).parent.parent / "crates/retract/src/demo/sample.md").read_text(encoding="utf-8")


@dataclass
class Agent:
    client: Client
    doc: str

    async def reply(self, tool: str, fails: bool, arguments: dict[str, Any]) -> Any:
        result = await self.client.call_tool(tool, {"doc": self.doc, **arguments})
        assert bool(result.is_error) == fails, result
        return result.structured_content

    async def call(self, tool: str, **arguments: Any) -> Any:
        return await self.reply(tool, False, arguments)

    async def refused(self, tool: str, **arguments: Any) -> Any:
        return await self.reply(tool, True, arguments)

    async def start(self) -> str:
        return str((await self.call("start_run", label="Soften clause 14"))["run"])


@asynccontextmanager
async def agent_on(cluster: Cluster, transport: str, text: str = CONTRACT, *limits: str) -> AsyncIterator[Agent]:
    doc = json.loads(cluster.command("Rosa", "import", "-", "--json", stdin=text))["id"]
    url, token = cluster.urls[0], cluster.token("drafter", "agent", *limits)
    async with httpx2.AsyncClient(headers={"Authorization": f"Bearer {token}"}, timeout=60) as http:
        stdio = StdioServerParameters(command=BINARY, args=["mcp", "--url", url, "--token", token])
        server = stdio if transport.startswith("stdio") else streamable_http_client(f"{url}/mcp", http_client=http)
        async with Client(server, mode="legacy" if transport.endswith("legacy") else "auto") as client:
            yield Agent(client, doc)


def change(find: str, replace: str) -> list[dict[str, str]]:
    return [{"find": find, "replace": replace}]


async def test_an_agent_names_a_matter_to_create_list_and_search_there_until_a_wall(cluster: Cluster) -> None:
    cluster.command("Rosa", "matter", "create", "Project Heron", "--edit", "drafter")
    cluster.command("Rosa", "matter", "create", "Project Owl")
    async with agent_on(cluster, "http", "The heron fee is 30.") as agent:
        call = agent.client.call_tool
        memo = {"title": "Memo", "text": "The heron fee is 60."}
        made: Any = (await call("create_document", {**memo, "matter": "project heron"})).structured_content
        for tool, more in [("list_documents", {}), ("search_all", {"phrase": "heron fee"})]:
            found: Any = (await call(tool, {"matter": "Project Heron", **more})).structured_content
            assert [each["doc"] for each in found["documents"]] == [made["doc"]]
            assert (await call(tool, {"matter": "Project Owl", **more})).is_error
        assert (await call("create_document", {**memo, "matter": "Project Owl"})).is_error

        admin = Api(cluster.urls, cluster.token("ops", "admin"))
        admin.firm.wall(next(admin.firm.matters("Heron")).matter, "drafter")
        for tool, more in [("list_documents", {}), ("search_all", {"phrase": "heron fee"})]:
            found = (await call(tool, more)).structured_content
            assert made["doc"] not in [each["doc"] for each in found["documents"]]
        assert (await call("read", {"doc": made["doc"]})).is_error
        assert (await call("start_run", {"doc": made["doc"], "label": "Pry"})).is_error


@pytest.mark.parametrize("transport", ["stdio", "http", "stdio legacy", "http legacy"])
async def test_an_agent_edits_clause_14_and_recovers_from_each_mishap_in_one_call(
    cluster: Cluster, transport: str
) -> None:
    async with agent_on(cluster, transport) as agent:
        assert all(tool.description for tool in (await agent.client.list_tools()).tools)
        listed: Any = (await agent.client.call_tool("list_documents", {"title": "storage"})).structured_content
        assert listed["documents"] == [{"doc": agent.doc, "title": "Records Storage Agreement"}]
        outline = (await agent.call("outline"))["clauses"]["items"]
        assert [entry["title"] for entry in outline if entry["clause"] == "14"] == ["Liability"]
        read = await agent.call("read", clause="14")
        assert read["text"].startswith("**14. Liability**") and "**15." not in read["text"]
        run = await agent.start()

        ambiguous = await agent.refused("edit", run=run, edits=change("within 30 days", "within 60 days"))
        assert [passage["clause"] for passage in ambiguous["passages"]] == ["4", "14", "15"]
        quote = ambiguous["passages"][1]["quote"]
        await agent.call("edit", run=run, edits=change(quote, quote.replace("30", "60")))

        cluster.command("Lee", "edit", agent.doc, "prompt written notice", "immediate written notice")
        stale = await agent.refused("edit", run=run, edits=change("give the Supplier prompt written notice", "tell"))
        quote = stale["passages"][0]["quote"]
        assert "immediate written notice" in quote
        await agent.call("edit", run=run, edits=change(quote, quote.replace("written", "email")))

        # To the agent, the first of these timed out.
        first = await agent.call("edit", run=run, edits=change("to fraud", "to fraud or theft"))
        again = await agent.call("edit", run=run, edits=change("to fraud", "to fraud or theft"))
        assert (first["repeated"], again["repeated"], again["version"]) == (False, True, first["version"])

        since = (await agent.call("changes_since", version=read["version"]))["changes"]["items"]
        assert any("immediate" in each["inserted"] for each in since)
        finished = await agent.call("finish_run", run=run)
        assert finished["saved"] and finished["changes"]["total"] == 3
        # The link names the server in use, and the client leaves one that is slow to answer.
        assert finished["review_link"] in [f"{url}/#doc={agent.doc}&run={run}" for url in cluster.urls]

    expected = CONTRACT.replace("records within 30", "records within 60").replace("to fraud", "to fraud or theft")
    assert cluster.command("Rosa", "print", agent.doc) == expected.replace("prompt written", "immediate email")


async def test_quotes_fold_typography_but_never_words_or_digits(cluster: Cluster) -> None:
    async with agent_on(cluster, "stdio", "1. The “Fee” is\u00a0$100.\n\n2. The “Fee” is fixed.\n") as agent:
        run = await agent.start()
        assert (await agent.refused("edit", run=run, edits=change('"Fee" is $1000', "")))["error"] == "no_match"
        await agent.call("edit", run=run, edits=change('"Fee" is $100', '"Fee" is $200'))
        await agent.call("edit", run=run, edits=[{"find": "Fee", "replace": "Rate", "clause": "2"}])
        same = await agent.call("edit", run=run, edits=change("fixed", "fixed"))
        assert not same["changed"] and "Nothing changed" in same["note"]

        await agent.refused("edit", run=run, edits=change("fixed", "open") + change("absent", "x"))
        await agent.call("edit", run=run, key="k", edits=change("fixed", "capped"))
        assert (await agent.refused("edit", run=run, key="k", edits=change("capped", "x")))["error"] == "key_reused"
        assert (await agent.call("read"))["text"] == "1. The “Fee” is\u00a0$200.\n\n2. The “Rate” is capped.\n"


async def test_loose_arguments_are_understood_or_refused_but_never_widened(cluster: Cluster) -> None:
    async with agent_on(cluster, "stdio") as agent:
        assert (await agent.call("read", clause=14))["text"].startswith("**14. Liability**")
        await agent.refused("read", clause=14.10)
        run = await agent.start()
        await agent.call("edit", run=run, edits=change("48 hours", "72 hours"))
        await agent.refused("revert", run=run, section="4")
        assert "72 hours" in (await agent.call("read", clause="9"))["text"]


async def test_a_rewrite_is_stale_only_if_its_own_clause_changed(cluster: Cluster) -> None:
    async with agent_on(cluster, "http") as agent:
        run, read = await agent.start(), await agent.call("read", clause="Liability")
        cluster.command("Lee", "edit", agent.doc, "go by post", "go by courier")
        text = read["text"].replace("24 months", "12 months")
        done = await agent.call("rewrite_clause", run=run, clause="14", text=text, version=read["version"])

        cluster.command("Lee", "edit", agent.doc, "$2,000,000", "$3,000,000")
        text = text.replace("greater", "lesser")
        stale = await agent.refused("rewrite_clause", run=run, clause="14", text=text, version=done["version"])
        assert "this reply's `version`" in stale["next"]
        assert not any(word in stale["message"] + stale["next"] for word in ("`base`", "colleague", "Quote"))
        text = stale["passages"][0]["quote"].replace("greater", "lesser")
        await agent.call("rewrite_clause", run=run, clause="14", text=text, version=stale["version"])

        assert "lesser of $3,000,000 and the fees paid in the 12 months" in (await agent.call("read"))["text"]
        changes = (await agent.call("show_run", run=run))["changes"]["items"]
        assert [(each["original"], each["written"]) for each in changes] == [("greater", "lesser"), ("24", "12")]


async def test_a_rewrite_deletes_only_the_pages_that_were_read(cluster: Cluster) -> None:
    terms = "".join(f"“Term {n}” means the thing numbered {n} in the order form, as amended.\n\n" for n in range(400))
    async with agent_on(cluster, "http", f"## 1. Terms\n\n{terms}## 2. Fees\n\nPay.\n\nAdd tax.\n") as agent:
        run, pages = await agent.start(), [await agent.call("read", clause="1")]
        while "next_from" in pages[-1]:
            pages.append(await agent.call("read", clause="1", **{"from": pages[-1]["next_from"]}))
        skipped = await agent.call("read", clause="1", **{"from": 24_000})
        for page, text in [(pages[0], pages[0]["text"]), (pages[1], ""), (skipped, "")]:
            refusal = await agent.refused("rewrite_clause", run=run, clause="1", text=text, version=page["version"])
            assert refusal["error"] == "ambiguous" and "read the whole clause" in refusal["message"]
        await agent.refused("rewrite_clause", run=run, clause="2", text="", version=pages[-1]["version"])

        cluster.command("Lee", "edit", agent.doc, "numbered 7 ", "marked 7 ")
        stale = await agent.refused("rewrite_clause", run=run, clause="1", text="", version=pages[-1]["version"])
        assert stale["error"] == "no_match" and not {"passages", "version"} & stale.keys()
        page = await agent.call("read", clause="1")
        while "next_from" in page:
            page = await agent.call("read", clause="1", **{"from": page["next_from"]})
        await agent.call("rewrite_clause", run=run, clause="1", text="None.", version=page["version"])
        assert (await agent.call("read"))["text"] == "## 1. Terms\n\nNone.\n\n## 2. Fees\n\nPay.\n\nAdd tax.\n"


async def test_every_name_in_the_outline_finds_its_own_clause(cluster: Cluster) -> None:
    text = (
        "# Terms\n\n1. Fees. One.\n\n# Exhibit A\n\n1. Fees. Two.\n\n# Exhibit A\n\n1. Fees. Three.\n\n2. Tax. Four.\n"
    )
    async with agent_on(cluster, "stdio", text) as agent:
        names = [entry["clause"] for entry in (await agent.call("outline"))["clauses"]["items"] if entry["level"] == 2]
        assert names == ["Terms > 1", "Exhibit A > 1 #1", "Exhibit A > 1 #2", "2"]
        last_words = [(await agent.call("read", clause=name))["text"].split()[-1] for name in names]
        assert last_words == ["One.", "Two.", "Three.", "Four."]
        assert [each["clause"] for each in (await agent.refused("read", clause="1"))["passages"]] == names[:3]


async def test_a_document_keeps_its_windows_line_ends(cluster: Cluster) -> None:
    async with agent_on(cluster, "stdio", "1. Fees:\r\n\r\n(a) one.\r\n\r\n2. Tax.\r\n") as agent:
        run, version = await agent.start(), (await agent.call("outline"))["version"]
        await agent.call("rewrite_clause", run=run, clause="1", text="1. Fees:\n\n(a) one.\n(b) two.", version=version)
        await agent.call("edit", run=run, edits=change("Tax.", "Tax.\n3. Law."))
        assert (await agent.call("read"))[
            "text"
        ] == "1. Fees:\r\n\r\n(a) one.\r\n(b) two.\r\n\r\n2. Tax.\r\n3. Law.\r\n"


async def test_a_reverted_agent_is_told_in_its_next_reply_whatever_it_asks(cluster: Cluster) -> None:
    async with agent_on(cluster, "http") as agent:
        run = await agent.start()
        await agent.call("edit", run=run, edits=change("law of Ohio", "law of Utah"))
        assert "taken_back" not in await agent.call("outline")
        cluster.command("Rosa", "revert", agent.doc, run, "--reason", "Ohio was agreed")
        # Waits until the agent's peer has the revert.
        version = json.loads(cluster.command("Rosa", "print", agent.doc, "--json"))["version"]
        await agent.call("changes_since", version=version)

        edit = await agent.refused("edit", run=run, edits=change("courts of Ohio", "courts of Utah"))
        for reply in [edit, await agent.call("read", clause="18"), await agent.call("start_run", label="Next")]:
            assert (reply["taken_back"]["by"], reply["taken_back"]["reason"]) == ("Rosa", "Ohio was agreed")
        assert "taken_back" not in await agent.call("outline")
    assert cluster.command("Rosa", "print", agent.doc) == CONTRACT


async def test_an_agent_previews_reverts_and_undoes(cluster: Cluster) -> None:
    async with agent_on(cluster, "stdio") as agent:
        run = await agent.start()
        await agent.call("edit", run=run, edits=change("48 hours", "72 hours") + change("by post", "by fax"))
        edited = (await agent.call("read"))["text"]
        assert (await agent.call("list_runs", author="drafter"))["runs"][0]["run"] == run

        preview = await agent.call("preview_revert", run=run, clause="9")
        assert [(each["removed"], each["inserted"]) for each in preview["changes"]["items"]] == [("72", "48")]
        assert (await agent.call("read"))["text"] == edited
        revert = await agent.call("revert", run=run, clause="9")
        assert (await agent.call("read"))["text"] == CONTRACT.replace("by post", "by fax")
        assert (await agent.call("undo_revert", revert=revert["revert"]))["state"] == "restored"
        assert (await agent.call("read"))["text"] == edited


async def test_an_agent_chooses_and_settles_but_never_deletes_a_correction(cluster: Cluster) -> None:
    text = "1. Pay on the invoice date.\n\n2. Late sums bear 1.5% per month.\n"
    async with agent_on(cluster, "http", text, "--reviewer") as agent:
        run = await agent.start()
        edits = change("the invoice date", "receipt of a correct invoice") + change("month", "year")
        await agent.call("edit", run=run, edits=edits)
        cluster.command("Lee", "edit", agent.doc, "correct", "valid")
        last = json.loads(cluster.command("Lee", "edit", agent.doc, "1.5", "8", "--json"))
        await agent.call("changes_since", version=last["version"])
        kept = "1. Pay on receipt of a valid invoice.\n\n2. Late sums bear 8% per month.\n"

        preview = await agent.call("preview_revert", run=run)
        (date,) = preview["contested"]["items"]
        assert (date["by"], date["keep"], date["original"]) == (
            ["Lee"],
            "receipt of a valid invoice",
            "the invoice date",
        )
        assert (await agent.refused("revert", run=run, contested="original"))["error"] == "forbidden"
        revert = await agent.call("revert", run=run, choices={date["id"]: "keep"}, previewed=preview["version"])
        assert (await agent.call("read"))["text"] == kept and "warning" not in revert
        assert [place["check"] for place in revert["places"]["items"]] == [
            [{"why": "unread", "text": "2. Late sums bear 8% per month."}]
        ]
        await agent.call("undo_revert", revert=revert["revert"])

        await agent.call("revert", run=run)
        reverted, places = (await agent.call("read"))["text"], (await agent.call("list_places"))["places"]
        (place,) = (each for each in places["items"] if each["clause"] == "1")
        assert {"action": "keep", "gives": "receipt of a valid invoice"} in place["actions"]
        for action in ("restore", "remove"):
            assert (await agent.refused("settle", place=place["place"], action=action))["error"] == "forbidden"
        settled = await agent.call("settle", place=place["place"], action="keep")
        assert ((await agent.call("read"))["text"], (await agent.call("list_places"))["places"]["total"]) == (kept, 1)
        late = await agent.call("settle", place=place["place"], action="leave")
        assert late["overruled_by"]["stands"] == "keep" and "overruled_by" not in settled
        await agent.call("undo_revert", revert=late["revert"])
        await agent.call("undo_revert", revert=settled["revert"])
        assert ((await agent.call("read"))["text"], (await agent.call("list_places"))["places"]) == (reverted, places)


async def test_an_agent_moves_a_clause_and_a_retry_moves_it_once(cluster: Cluster) -> None:
    fees, tax, law = "1. Fees. Pay now. Pay in full.\n\n", "2. Tax. Add it.\n\n", "3. Law. Ohio.\n"
    async with agent_on(cluster, "stdio", fees + tax + law) as agent:
        run = await agent.start()
        for wrong in [{"clause": "2"}, {"before": "1"}, {"clause": "2", "before": "1", "after": "3"}]:
            assert (await agent.refused("move_clause", run=run, **wrong))["error"] == "bad_request"
        assert (await agent.refused("move_clause", run=run, find="Pay", after="2"))["error"] == "ambiguous"
        replies = [await agent.call("move_clause", run=run, clause=2, before=1) for _ in range(2)]
        assert [reply["repeated"] for reply in replies] == [False, True]
        (moved,) = (await agent.call("show_run", run=run))["changes"]["items"]
        assert (moved["moved"], "written" in moved) == (tax, False)
        await agent.call("edit", run=run, edits=change("2. Tax", "1. Tax") + change("1. Fees", "2. Fees"))
        await agent.call("move_clause", run=run, find="Pay now.", after_text="in full.")
        assert (await agent.call("read"))["text"] == "1. Tax. Add it.\n\n2. Fees. Pay in full. Pay now.\n\n" + law
        await agent.call("revert", run=run)
        assert (await agent.call("read"))["text"] == fees + tax + law


async def test_an_agent_is_told_when_its_paste_arrives_with_others_changes(cluster: Cluster) -> None:
    async with agent_on(cluster, "http", "1. Fees. Pay in 30 days. Pay in full.\n\n2. Tax. Add it.\n") as agent:
        lees = json.loads(cluster.command("Lee", "edit", agent.doc, "30", "60", "--json"))
        await agent.call("changes_since", version=lees["version"])
        run = await agent.start()
        assert "adjusted" not in await agent.call("edit", run=run, edits=change(" Pay in 60 days.", ""))
        revert = json.loads(cluster.command("Lee", "revert", agent.doc, lees["run"], "--json"))
        await agent.call("changes_since", version=revert["version"])
        pasted = await agent.call("edit", run=run, edits=change("Add it.", "Add it. Pay in 60 days."))
        assert (await agent.call("read"))["text"] == "1. Fees. Pay in full.\n\n2. Tax. Add it. Pay in 30 days.\n"
        assert "Read it again" in pasted["adjusted"]


async def test_no_reply_floods_the_context_window(cluster: Cluster) -> None:
    text = "".join(f"{number}. Fees. The fee for item {number} is due on delivery.\n\n" for number in range(1, 901))
    async with agent_on(cluster, "stdio", text) as agent:
        replies = [await agent.call("read")]
        while "next_from" in replies[-1]:
            replies.append(await agent.call("read", **{"from": replies[-1]["next_from"]}))
        assert "".join(reply["text"] for reply in replies) == text

        pages = [(await agent.call("outline"))["clauses"]]
        while "next_from" in pages[-1]:
            pages.append((await agent.call("outline", **{"from": pages[-1]["next_from"]}))["clauses"])
        assert [entry["clause"] for page in pages for entry in page["items"]] == [str(n) for n in range(1, 901)]

        found = await agent.call("search", phrase="DUE ON")
        assert found["matches"]["total"] == 900
        run = await agent.start()
        edits = [each for n in range(1, 61) for each in change(f"item {n} is due", f"item {n} is owed")]
        await agent.call("edit", run=run, edits=edits)
        lees = Api(cluster.urls[0], cluster.token("Lee")).document(agent.doc)
        with lees.run("Correct") as correction:
            correction.edit([Quote(f"item {n} is owed", f"item {n} is payable") for n in range(1, 61, 2)])
        preview = await agent.call("preview_revert", run=run)
        rest = await agent.call("preview_revert", run=run, **{"from": preview["places"]["next_from"]})
        assert rest["places"]["items"][0]["clause"] not in [each["clause"] for each in preview["places"]["items"]]
        assert all(len(json.dumps(reply)) < 16_000 for reply in [*replies, *pages, found, preview])


async def test_a_token_limits_what_the_tools_can_do(cluster: Cluster) -> None:
    async with httpx2.AsyncClient() as http:
        call = {"jsonrpc": "2.0", "id": 1, "method": "tools/list"}
        assert (await http.post(f"{cluster.urls[0]}/mcp", json=call)).status_code == 401
    async with agent_on(cluster, "http", CONTRACT, "--read-only") as agent:
        await agent.call("outline")
        assert (await agent.refused("start_run", label="x"))["error"] == "forbidden"


async def test_a_cancelled_edit_is_not_made(cluster: Cluster) -> None:
    async with agent_on(cluster, "stdio") as agent:
        run = await agent.start()
        cluster.freeze()
        with anyio.move_on_after(0.3):
            await agent.call("edit", run=run, edits=change("48 hours", "72 hours"))
        # Messages are handled in order, so this answer shows that the cancellation has arrived.
        await agent.client.list_tools(cache_mode="bypass")
        for pid in cluster.pids:
            os.kill(pid, signal.SIGCONT)
        await agent.call("outline")
        await agent.call("outline")
        assert (await agent.call("finish_run", run=run))["changes"]["total"] == 0
    assert cluster.command("Rosa", "print", agent.doc) == CONTRACT


async def test_every_tool_that_can_delete_text_says_so(cluster: Cluster) -> None:
    async with agent_on(cluster, "http") as agent:
        hints = {tool.name: tool.annotations for tool in (await agent.client.list_tools()).tools}
    harmless = {name for name, hint in hints.items() if hint and not hint.read_only_hint and not hint.destructive_hint}
    assert harmless == {"create_document", "start_run", "finish_run", "comment"}


async def test_a_page_of_another_origin_is_refused(cluster: Cluster) -> None:
    url = cluster.urls[0]
    headers = {
        "Authorization": f"Bearer {cluster.token('drafter', 'agent')}",
        "Accept": "application/json, text/event-stream",
    }
    ping = {"jsonrpc": "2.0", "id": 1, "method": "ping"}
    async with httpx2.AsyncClient(headers=headers) as http:
        for origin, status in [(url, 200), ("https://other.example", 403), ("null", 403), (cluster.urls[1], 403)]:
            for message in (ping, [ping]):
                reply = await http.post(f"{url}/mcp", json=message, headers={"Origin": origin})
                assert reply.status_code == status, origin
                assert (reply.headers.get("connection") == "close") == (status != 200)


async def test_the_agent_carries_on_when_its_peer_dies(cluster: Cluster) -> None:
    async with agent_on(cluster, "stdio") as agent:
        run = await agent.start()
        await agent.call("edit", run=run, edits=change("48 hours", "72 hours"))
        os.kill(cluster.pids[0], signal.SIGKILL)
        assert (await agent.call("edit", run=run, edits=change("48 hours", "72 hours")))["repeated"]
        assert (await agent.call("edit", run=run, edits=change("72 hours", "96 hours")))["saved"]
    assert cluster.command("Rosa", "print", agent.doc) == CONTRACT.replace("48 hours", "96 hours")


async def test_an_edit_is_made_again_once_the_run_has_undone_it_and_retries_still_count_once(cluster: Cluster) -> None:
    async with agent_on(cluster, "http", "1. Pay in 30 days.\n\n2. No fraud.\n") as agent:
        run = await agent.start()

        async def repeated(find: str, replace: str) -> bool:
            return bool((await agent.call("edit", run=run, edits=change(find, replace)))["repeated"])

        for find, replace in [("30", "60"), ("60", "30")] * 2 + [("30", "60")]:
            assert [await repeated(find, replace), await repeated(find, replace)] == [False, True]
            assert f"in {replace} days" in (await agent.call("read"))["text"]

        assert not await repeated("fraud", "fraud or theft")
        assert not await repeated("Pay", "Remit")
        assert await repeated("fraud", "fraud or theft"), "another edit in between does not make a retry new"
        assert not await repeated(" or theft", "")
        assert not await repeated("fraud", "fraud or theft")

        read = await agent.call("read", clause="1")
        rewrite = {"run": run, "clause": "1", "text": read["text"].replace("60", "90"), "version": read["version"]}
        await agent.call("rewrite_clause", **rewrite)
        assert not await repeated("90", "60")
        assert [(await agent.call("rewrite_clause", **rewrite))["repeated"] for _ in range(2)] == [False, True]
        assert (await agent.call("read"))["text"] == "1. Remit in 90 days.\n\n2. No fraud or theft.\n"


@pytest.mark.parametrize("meanwhile", ["corrected", "deleted", "old words elsewhere", "taken back"])
async def test_what_others_do_to_an_edit_never_makes_its_repeat_new(cluster: Cluster, meanwhile: str) -> None:
    async with agent_on(cluster, "stdio", "1. Fees. Pay in 30 days.\n2. Term. One year.\n3. Law. Ohio.\n") as agent:
        run, edits = await agent.start(), change("30 days.", "60 days. Interest is 5% a year.")
        await agent.call("edit", run=run, edits=edits)
        await agent.call("edit", run=run, edits=change("Ohio", "Utah"))
        command, *arguments = {
            "corrected": ["edit", "60 days. Interest is 5%", "30 days. Interest is 4%"],
            "deleted": ["edit", "60 days. Interest is 5% a year.", "30 days."],
            "old words elsewhere": ["edit", "One year.", "One year. Notice is 30 days."],
            "taken back": ["revert", run, "--clause", "1"],
        }[meanwhile]
        done = json.loads(cluster.command("Lee", command, agent.doc, *arguments, "--json"))
        await agent.call("changes_since", version=done["version"])
        before = (await agent.call("read"))["text"]
        assert (await agent.call("edit", run=run, edits=edits))["repeated"]
        assert (await agent.call("read"))["text"] == before


async def test_a_move_is_made_again_only_once_the_run_has_moved_it_back(cluster: Cluster) -> None:
    async with agent_on(cluster, "stdio", "1. Fees. Pay.\n2. Term. One year.\n3. Law. Ohio.\n") as agent:
        run = await agent.start()
        await agent.call("move_clause", run=run, clause="3", before="2")
        await agent.call("move_clause", run=run, find="3. Law. Ohio.", after_text="One year.")
        assert not (await agent.call("move_clause", run=run, clause="3", before="2"))["repeated"]
        await agent.call("edit", run=run, edits=change("3. Law", "2. Law") + change("2. Term", "3. Term"))
        await agent.call("move_clause", run=run, clause="2", before="1")
        await agent.call("edit", run=run, edits=change("2. Law", "1. Law") + change("1. Fees", "2. Fees"))
        assert (await agent.call("move_clause", run=run, clause="2", before="1"))["repeated"]
        assert (await agent.call("read"))["text"] == "1. Law. Ohio.\n2. Fees. Pay.\n3. Term. One year.\n"


async def test_a_repeated_revert_never_overrides_a_persons_undo(cluster: Cluster) -> None:
    async with agent_on(cluster, "stdio", "1. Pay in 30 days.\n2. Ohio.\n") as agent:
        run = await agent.start()
        for wrong in ("60", "90"):
            await agent.call("edit", run=run, edits=change("30", wrong))
            assert "repeated" not in await agent.call("revert", run=run, clause="1")
            assert "30" in (await agent.call("read"))["text"]
        await agent.call("edit", run=run, edits=change("Ohio", "Utah"))
        first = await agent.call("revert", run=run)
        await agent.call("undo_revert", revert=first["revert"])
        second = await agent.call("revert", run=run)
        assert "Ohio" in (await agent.call("read"))["text"]
        undone = json.loads(cluster.command("Rosa", "undo", agent.doc, second["revert"], "--json"))
        await agent.call("changes_since", version=undone["version"])
        assert "Rosa has undone" in (await agent.call("revert", run=run))["note"]
        assert "Utah" in (await agent.call("read"))["text"]


async def test_a_name_that_was_read_before_a_renumbering_is_refused(cluster: Cluster) -> None:
    async with agent_on(cluster, "stdio", "1. Fees. Pay in 30 days.\n2. Term. Give 30 days.\n") as agent:
        run, version = await agent.start(), (await agent.call("outline"))["version"]
        cluster.command("Lee", "edit", agent.doc, "2. Term", "3. Term")
        done = json.loads(cluster.command("Lee", "edit", agent.doc, "1. Fees", "1. Scope. All.\n2. Fees", "--json"))
        await agent.call("changes_since", version=done["version"])
        refused = await agent.refused("move_clause", run=run, clause="2", before="Fees", version=version)
        assert [passage["clause"] for passage in refused["passages"]] == ["3", "2"]


@pytest.mark.parametrize("clause", [None, "Terms"])
async def test_pages_are_of_one_text_or_say_that_it_changed(cluster: Cluster, clause: str | None) -> None:
    text = "# Terms\n\n" + "\n".join(f"{number}. Fees. Item {number} is due on delivery." for number in range(1, 901))
    async with agent_on(cluster, "http", text) as agent:
        pages, outline = [await agent.call("read", clause=clause)], (await agent.call("outline"))["clauses"]
        second = {"from": outline["next_from"]}
        done = json.loads(cluster.command("Lee", "edit", agent.doc, "Item 2 is due", "Item 2 is not yet due", "--json"))
        await agent.call("changes_since", version=done["version"])
        while "next_from" in pages[-1]:
            pages.append(await agent.call("read", clause=clause, **{"from": pages[-1]["next_from"]}))
        assert "".join(page["text"] for page in pages) == text and "has changed" in pages[-1]["note"]
        assert "warning" not in (await agent.call("outline", **second))["clauses"]
        done = json.loads(cluster.command("Lee", "edit", agent.doc, "# Terms", "# Terms\n\n## Preamble", "--json"))
        await agent.call("changes_since", version=done["version"])
        assert "warning" in (await agent.call("outline", **second))["clauses"]


async def test_a_body_of_too_many_values_is_refused_before_it_is_parsed(cluster: Cluster) -> None:
    headers = {
        "Authorization": f"Bearer {cluster.token('search', 'agent', '--read-only')}",
        "Accept": "application/json, text/event-stream",
    }
    async with httpx2.AsyncClient(headers=headers, timeout=60) as http:
        for values, status in [(99_000, 200), (101_000, 413)]:
            ping = {"jsonrpc": "2.0", "id": 1, "method": "ping", "params": {"_meta": {"padding": [0] * values}}}
            assert (await http.post(f"{cluster.urls[0]}/mcp", json=ping)).status_code == status


async def test_a_title_is_looked_for_on_every_page(cluster: Cluster) -> None:
    rosa = Api(cluster.urls[0], cluster.token("Rosa"))
    for title in ["Lease", *(f"Lease {number}" for number in range(1000))]:
        rosa.create(title, "Pay.")
    async with agent_on(cluster, "http") as agent:
        assert (await agent.call("read", doc="Lease"))["text"] == "Pay."
        rosa.create("Lease", "Pay now.")
        assert (await agent.refused("read", doc="Lease"))["error"] == "ambiguous"


async def test_a_blank_optional_argument_counts_as_left_out(cluster: Cluster) -> None:
    async with agent_on(cluster, "http", "1. Term. One year.\n\n2. Fees. Pay in 30 days.\n") as agent:
        schemas = {tool.name: tool.input_schema for tool in (await agent.client.list_tools()).tools}

        async def with_blanks(tool: str, **arguments: Any) -> Any:
            properties = schemas[tool]["properties"].items()
            kinds = {name: json.dumps(each) for name, each in properties if name not in schemas[tool]["required"]}
            blanks = {name: 0 if "integer" in kind else "" for name, kind in kinds.items()}
            return await agent.call(tool, **{**blanks, **arguments})

        run = (await with_blanks("start_run", label="Shorten"))["run"]
        for find, replace in [("One year", "Two years"), ("30", "60"), (" Pay in", "")]:
            await with_blanks("edit", run=run, edits=[{"find": find, "replace": replace, "clause": ""}])
        assert (await agent.call("read"))["text"] == "1. Term. Two years.\n\n2. Fees. 60 days.\n"
        for tool in ("outline", "read", "list_runs", "list_places"):
            assert await with_blanks(tool) == await agent.call(tool)


@pytest.mark.parametrize("transport", ["stdio", "http"])
async def test_an_agent_goes_on_writing_where_no_other_peer_is_in_reach(cluster: Cluster, transport: str) -> None:
    async with agent_on(cluster, transport, "Pay in 30 days.") as agent:
        # A peer that has just started hands the agent on to another, unless it has caught up on the document.
        rosa = {"Authorization": f"Bearer {cluster.token('Rosa')}"}
        async with httpx2.AsyncClient(headers=rosa, timeout=60) as http:
            (await http.get(f"{cluster.urls[0]}/v1/docs/{agent.doc}")).raise_for_status()
        run = await agent.start()
        for pid in cluster.pids[1:]:
            os.kill(pid, signal.SIGKILL)
        calls: list[tuple[str, dict[str, Any], str]] = [
            ("edit", {"edits": change("days", "working days")}, "Pay in 30 working days."),
            ("revert", {}, "Pay in 30 days."),
        ]
        for tool, arguments, text in calls:
            if transport == "http" and tool == "edit":
                refusal = await agent.refused(tool, run=run, **arguments)
                assert refusal["error"] == "cut_off" and "alone" in refusal["next"]
                arguments["alone"] = True
            assert (await agent.call(tool, run=run, **arguments))["saved"] is False
            assert (await agent.call("read"))["text"] == text


async def test_a_repeated_comment_is_said_once(cluster: Cluster) -> None:
    async with agent_on(cluster, "http", "1. Term. One year.\n") as agent:
        threads = {(await agent.call("comment", find="One year", text="Too short?"))["comment"] for _ in range(2)}
        await agent.call("comment", reply_to=threads.pop(), text="See the playbook.")
        assert not threads and (await agent.refused("comment", text="On what?"))["error"] == "bad_request"
        (thread,) = (await agent.call("list_comments"))["threads"]["items"]
        assert (thread["quote"], [it["text"] for it in thread["said"]]) == (
            "One year",
            ["Too short?", "See the playbook."],
        )


async def test_a_long_thread_comes_in_pages(cluster: Cluster) -> None:
    async with agent_on(cluster, "http", "1. Term. One year.\n") as agent:
        texts = [f"{number}: " + "word " * 1500 + "end" for number in range(12)]
        thread = (await agent.call("comment", find="One year", text=texts[0]))["comment"]
        for text in texts[1:]:
            await agent.call("comment", reply_to=thread, text=text)
        pages = [(await agent.call("list_comments"))["threads"]]
        while pages[-1].get("next_from"):
            pages.append((await agent.call("list_comments", **{"from": pages[-1]["next_from"]}))["threads"])
        entries = [entry for page in pages for entry in page["items"]]
        assert max(len(str(page)) for page in pages) < 36_000
        assert [it["text"] for entry in entries for it in entry["said"]] == texts
        assert [entry.get("continued", False) for entry in entries] == [False] + [True] * (len(entries) - 1)


async def test_an_agent_rewrites_a_word_clause_as_it_read_it(cluster: Cluster) -> None:
    rosa = Api(cluster.urls[0], cluster.token("Rosa"))
    draft = rosa.create("Draft", "# Fees\n\n- Pay **now**.\n- Add tax.\n\n# Law\n\nOurs.\n")
    doc, _ = rosa.import_word("Terms", draft.export_word()[0])
    async with agent_on(cluster, "http") as agent:
        agent.doc = doc.id
        read = await agent.call("read", clause="Fees")
        assert read["text"] == "Fees\n• Pay now.\n• Add tax."
        run, text = await agent.start(), read["text"].replace("now", "soon")
        await agent.call("rewrite_clause", run=run, clause="Fees", text=text, version=read["version"])
    assert doc.read().text == "Fees\nPay soon.\nAdd tax.\nLaw\nOurs.\n"


async def test_an_agent_adds_a_clause_once_and_numbers_and_citations_follow(cluster: Cluster) -> None:
    async with agent_on(cluster, "http", "1. Fees. See Section 2.\n2. Law. Section 2 of the Act.\n") as agent:
        run = await agent.start()
        first, again = [await agent.call("add_clause", run=run, text="Tax. Add it.", after=1) for _ in range(2)]
        assert (len(first["warnings"]), again["repeated"]) == (1, True)
        await agent.call("move_clause", run=run, clause="Tax", before="Fees", renumber=True)
        text = "1. Tax. Add it.\n2. Fees. See Section 3.\n3. Law. Section 2 of the Act.\n"
        assert (await agent.call("read"))["text"] == text
