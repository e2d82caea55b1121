"""Makes every call of the API on documents that are at a limit, each on three new peers that may take 2 GiB of memory.

    python3 tests/limits/routes.py target/release/retract [TRIAL...]

It fails as trials.py does, and if the API has a call that it does not make.
"""

from __future__ import annotations

import re
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from files import paragraphs, run, word_file
from peers import Client, Cluster
from trials import MOST_CHARS, contract, main

START = "1. Payment\nPay Acme within 30 days.\n"
ROOM = MOST_CHARS - 1_000
TRIALS: list[Callable[[Cluster], None]] = []


def trial(each: Callable[[Cluster], None]) -> Callable[[Cluster], None]:
    TRIALS.append(each)
    return each


def unless_too_large(client: Client, path: str, body: Any = None) -> Any:
    status, reply = client.send(path, body)
    if status >= 300 and status != 413:
        raise AssertionError(f"{path:.80}: {status} {reply!s:.200}")
    return reply if status < 300 else None


def read(ada: Client, doc: str) -> None:
    for path in ("", "/access", "/authorship", "/changes?since=original", "/comments", "/versions", "/runs"):
        ada.call(doc + path)
    for path in ("?view=markdown", "/outline", "/search?q=Acme", "/paragraphs"):
        unless_too_large(ada, doc + path)
    ada.send(f"{doc}/clauses/1")
    ada.live(doc).expect("welcome")


def remark(ada: Client, doc: str, base: str) -> None:
    thread = ada.call(f"{doc}/comments", {"base": base, "at": 0, "len": 2, "text": "Why?"})["comment"]
    reply = ada.call(f"{doc}/comments/{thread}/replies", {"text": "So."})["comment"]
    for path, body in (
        (f"/comments/{thread}/resolve", {"resolved": True}),
        (f"/comments/{reply}/share", {"shared": True}),
        (f"/comments/{reply}/delete", {}),
        ("/rename", {"title": "Lease"}),
        ("/versions", {"name": "Draft"}),
        ("/share", {"authors": ["ada", "ben", "drafter"]}),
    ):
        ada.call(doc + path, body)


def review(cluster: Cluster, doc: str, base: str) -> None:
    """An agent joins two lines and changes a number, a lawyer changes that again, and another takes it all back."""
    ada, agent, at = cluster.ada, cluster.agent, START.index("30")
    name = agent.call(f"{doc}/runs", {})["run"]
    edits = [{"at": at, "delete": 2, "insert": "sixty full"}, {"at": START.index("\n"), "delete": 1, "insert": " "}]
    drafted = agent.edit(doc, base, edits, run=name)
    agent.call(f"{doc}/runs/{name}/close", {})
    typed = cluster.ben.edit(doc, drafted["version"], [{"at": at, "delete": 5, "insert": "ninety"}])
    ada.call(f"{doc}/runs/{name}")
    unless_too_large(ada, f"{doc}/runs/{name}/passages")
    unless_too_large(ada, f"{doc}/reverts", {"run": name, "dry_run": True})
    revert = ada.call(f"{doc}/reverts", {"run": name})["revert"]
    for path in ("/reverts", f"/reverts/{revert}", f"/reverts/{revert}/effect"):
        ada.call(doc + path)
    places = unless_too_large(ada, f"{doc}/places") or {"places": [{"id": "none"}], "version": base}
    ada.send(f"{doc}/places/{places['places'][0]['id']}/settle", {"action": "remove", "previewed": places["version"]})
    ada.call(f"{doc}/reverts/{revert}/undo", {})
    cluster.ben.call(f"{doc}/edits/undo", {"first": typed["change"], "last": typed["change"]})
    sweep = ada.call("/v1/sweeps", {"author": "drafter", "wait_ms": 60_000})["sweep"]
    ada.call(f"/v1/sweeps/{sweep}")
    for path in ("resume", "undo"):
        ada.call(f"/v1/sweeps/{sweep}/{path}", {"wait_ms": 60_000})
    ada.call(f"{doc}/runs/{name}/accept", {"previewed": ada.call(f"{doc}?brief=true")["version"]})
    unless_too_large(ada, f"{doc}/edits", {"edits": [{"find": "Acme", "replace": "Zenith"}]})


def exchange(ada: Client, doc: str) -> bool:
    """Says whether the document could go out and come back."""
    unless_too_large(ada, f"{doc}/exports", {"since": "original"})
    sent = unless_too_large(ada, f"{doc}/exports", {"to": "Acme"})
    return bool(sent and unless_too_large(ada, f"{doc}/imports", {"docx": sent["docx"], "from": "Acme"}))


def organise(ada: Client, doc: str) -> None:
    ada.call("/v1/review")
    ada.call("/v1/search?q=Acme")
    matter = ada.call("/v1/matters", {"name": "Lease", "members": {"ben": "edit", "drafter": "edit"}})["matter"]
    ada.call(f"{doc}/file", {"matter": matter})
    for trashed in (True, False):
        ada.call(f"{doc}/trash", {"trashed": trashed})
    # Only a document that came from a Word file can have one.
    ada.send(f"{doc}/sender", {"from": "Acme"})


def every_call(cluster: Cluster, doc: str, base: str) -> bool:
    review(cluster, doc, base)
    remark(cluster.ada, doc, base)
    read(cluster.ada, doc)
    has_returned = exchange(cluster.ada, doc)
    organise(cluster.ada, doc)
    return has_returned


def on_text(cluster: Cluster, text: str) -> bool:
    return every_call(cluster, *cluster.ada.create(START + text))


def on_file(cluster: Cluster, body: str, **others: str) -> bool:
    return every_call(cluster, *cluster.ada.create("", docx=word_file(paragraphs(START) + body, **others)))


@trial
def longest_text(cluster: Cluster) -> None:
    on_text(cluster, contract(ROOM))


@trial
def longest_file(cluster: Cluster) -> None:
    on_file(cluster, paragraphs(contract(ROOM).replace("Terms\n", "")))


@trial
def most_paragraphs(cluster: Cluster) -> None:
    on_file(cluster, "<w:p/>" * 300_000)
    cluster.ada.call("/v1/docs", {"title": "T", "docx": word_file("<w:p/>" * 2_900_000)}, 413)


@trial
def most_runs(cluster: Cluster) -> None:
    on_file(cluster, f"<w:p>{(run('a', '<w:b/>') + run('b')) * 100}</w:p>" * 3_000)


@trial
def eight_hundred_pages(cluster: Cluster) -> None:
    if not on_file(cluster, paragraphs(contract(2_500_000))):
        raise AssertionError("it did not come back")


@trial
def exports_at_once(cluster: Cluster) -> None:
    doc, _ = cluster.ada.create(contract(2_000_000))
    lawyers = [cluster.client(f"lawyer{number}") for number in range(8)]
    with ThreadPoolExecutor(len(lawyers)) as pool:
        [file] = set(pool.map(lambda each: each.call(f"{doc}/exports", {"since": "original"})["docx"], lawyers))
        back = {"docx": file, "from": "Acme", "base": "original", "dry_run": True}
        list(pool.map(lambda each: each.call(f"{doc}/imports", back), lawyers[:4]))


@trial
def most_lines(cluster: Cluster) -> None:
    doc, base = cluster.ada.create(START + "a\n" * (ROOM // 2))
    every_call(cluster, doc, base)
    cluster.ada.call(f"{doc}/paragraphs?end=3900000", refusal=413)


@trial
def one_line(cluster: Cluster) -> None:
    on_text(cluster, contract(ROOM).replace("\n", " "))


@trial
def most_cells(cluster: Cluster) -> None:
    on_text(cluster, "|a" * 63 + "|\n" + "|-" * 63 + "|\n" + "|\n" * 500_000)


@trial
def most_marks(cluster: Cluster) -> None:
    on_text(cluster, ("*a* `b` " * 100 + "\n") * 12_000)


@trial
def longest_style(cluster: Cluster) -> None:
    style = f'<w:style w:type="paragraph" w:styleId="S"><w:name w:val="{"x" * 1_000_000}"/></w:style>'
    if not on_file(cluster, paragraphs("Pay.\n" * 5_000, '<w:pStyle w:val="S"/>'), styles=style):
        raise AssertionError("it did not come back")


@trial
def lines_pasted_into_a_file(cluster: Cluster) -> None:
    for lines, props in ((4_000_000, ""), (100_000, f'<w:jc w:val="{"x" * 100_000}"/>')):
        doc, base = cluster.ada.create("", docx=word_file(paragraphs(START + "End", props)))
        pasted = cluster.ada.edit(doc, base, [{"at": len(START) + 1, "insert": "\n" * lines}])
        read(cluster.ada, doc)
        exchange(cluster.ada, doc)
        join = {"base": pasted["version"], "edits": [{"at": len(START) + 1, "delete": 1}]}
        unless_too_large(cluster.ben, f"{doc}/edits", join)
        cluster.ben.call(f"{doc}/reverts", {"run": pasted["run"]})
        cluster.ben.call(f"{doc}/outline")


@trial
def longest_link(cluster: Cluster) -> None:
    begin, middle, end = (f'<w:r><w:fldChar w:fldCharType="{kind}"/></w:r>' for kind in ("begin", "separate", "end"))
    code = f'<w:r><w:instrText>HYPERLINK "https://{"x" * 1_000_000}"</w:instrText></w:r>'
    doc, base = cluster.ada.create("", docx=word_file(f"<w:p>{begin}{code}{middle}{run('a b c')}{end}</w:p>"))
    cluster.ada.edit(doc, base, [{"at": 2, "delete": 1, "insert": "d\n" * 5_000}])
    exchange(cluster.ada, doc)


@trial
def most_comments(cluster: Cluster) -> None:
    doc, base = cluster.ada.create(START + contract(20_000))
    for _ in range(1_000):
        long = {"base": base, "at": 0, "len": 10_000, "text": "x" + "\x01" * 9_999, "shared": True, "wait_ms": 0}
        cluster.ada.call(f"{doc}/comments", long)
    every_call(cluster, doc, base)


@trial
def no_call_is_left_out(cluster: Cluster) -> None:
    doc, base = cluster.ada.create(START)
    every_call(cluster, doc, base)
    admin = cluster.client("root", "admin")
    for path in ("cluster", "docs", "health", "me", "ready", "users"):
        admin.call(f"/v1/{path}")
    matter = f"/v1/matters/{admin.call('/v1/matters')['matters'][0]['matter']}"
    admin.call(matter)
    admin.call(f"{matter}/members", {"members": {"cy": "view"}})
    admin.call(f"{matter}/walls", {"author": "cy", "walled": True})
    admin.call("/v1/users/cy/disable", {"disabled": True})
    admin.send("/v1/users/cy/release", {})
    cluster.ada.call("/v1/tokens", {"name": "helper"})
    cluster.ada.call("/v1/tokens")
    admin.call("/v1/tokens/revoke", {"author": "drafter"})
    made = {call for client in (cluster.ada, cluster.ben, cluster.agent, admin) for call in client.calls}
    # These read no document, or are called only by a peer that sweeps.
    apart = re.compile(r"/v1/(cluster/|pins|tokens/check|docs/\{doc\}/sweeps)")
    for path, methods in admin.call("/v1/openapi.json")["paths"].items():
        for method in methods:
            pattern = re.compile(method.upper() + " " + re.sub(r"\{\w+\}", "[^/]+", path))
            if not apart.match(path) and not any(map(pattern.fullmatch, made | admin.calls)):
                raise AssertionError(f"no trial calls {method} {path}")


if __name__ == "__main__":
    main(TRIALS)
