"""Records what a released binary stores: `python3 make.py PATH/TO/retract NAME` writes NAME.tar.gz beside this script.

The archive holds three servers' folders, a laptop's, a backup, their throwaway key, and `record.json` with what that binary
said of them. crates/retract/tests/end_to_end/released.rs opens it with the present one. Linux only, for its addresses.
The script follows the newest release. An earlier archive was made by the script of the commit that added it.
"""

from __future__ import annotations

import contextlib
import json
import signal
import subprocess
import sys
import tarfile
import tempfile
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from functools import cache
from itertools import cycle, product
from pathlib import Path
from typing import Any

Json = dict[str, Any]

SERVERS, LAPTOP = (0, 1, 2), 3
KINDS = ("agent", "admin")
READS = {"/comments": "comments", "/versions": "versions", "?view=numbered": "text"}
TEXT = (
    "1. Fees. Customer will pay $2,500 within 30 days after the invoice date. Late sums bear interest.\n"
    "2. Liability. Provider is not liable for delay. Liability is capped at the fees paid.\n"
    "3. Law. English law governs this “Agreement” 📜.\n"
)


def host(peer: int) -> str:
    """The folders remember these, so they are addresses at which no later test has anything."""
    return f"127.83.41.{peer + 1}"


def wait_for(what: str, holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + 30
    while True:
        try:
            if holds():
                return
        except OSError:
            pass
        assert time.monotonic() < deadline, f"{what}: not within 30 s"
        time.sleep(0.05)


class Cluster:
    def __init__(self, binary: str, folder: Path) -> None:
        self.binary, self.folder = binary, folder
        self.machines: dict[int, str] = {}
        self.laptop = LAPTOP
        self.reviewers: list[str] = []
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.command("init", "key")
        if "found" in self.command("--help").split():
            self.command("found", "--dir", "peer0")
        self.token = cache(self.make_token)
        self.laptop_token = self.command("laptop", "--author", "lee", "--expires", "100y", "--key", "key", "laptop.key")

    def command(self, *arguments: str) -> str:
        return subprocess.check_output([self.binary, *arguments], cwd=self.folder, text=True).strip()

    def make_token(self, author: str) -> str:
        kind = ["agent", "--reviewer"] if author in self.reviewers else [author if author in KINDS else "person"]
        return self.command("token", "--key", "key", "--author", author, "--kind", *kind, "--expires", "100y")

    def spawn(self, *peers: int) -> None:
        for peer in peers:
            flags = f"--dir peer{peer} --machine {self.machines.get(peer, f'm{peer}')} --http {host(peer)}:7400"
            flags += " --log error --join " + ",".join(f"{host(server)}:7300" for server in SERVERS)
            flags += " --key laptop.key" if peer == self.laptop else f" --key key --listen {host(peer)}:7300"
            command = [self.binary, "peer", *flags.split()]
            self.processes[peer] = subprocess.Popen(command, cwd=self.folder, stdout=subprocess.DEVNULL)

    def start(self, *peers: int) -> None:
        self.spawn(*peers)
        wait_for("the peers are ready", lambda: all(map(self.ready, peers)))

    def ready(self, peer: int) -> bool:
        health = self.call("/health", peer=peer)
        return bool(health["ready"] and health["peers"] >= len(SERVERS))

    def kill(self, *peers: int) -> None:
        for process in [self.processes.pop(peer) for peer in peers]:
            process.kill()
            process.wait()

    def call(self, path: str, body: Json | None = None, by: str = "admin", peer: int = 0, method: str = "") -> Json:
        token = self.laptop_token if peer == self.laptop else self.token(by)
        data = None if body is None else json.dumps(body).encode()
        url, headers = f"http://{host(peer)}:7400/v1{path}", {"Authorization": f"Bearer {token}"}
        request = urllib.request.Request(url, data, headers, method=method or ("POST" if data else "GET"))
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30) as response:
                reply: Json = json.load(response)
        except urllib.error.HTTPError as error:
            raise OSError(f"{path}: {error.read().decode()}") from error
        return reply


class Doc:
    """A document, and every version that it has had."""

    def __init__(self, cluster: Cluster, title: str, content: Json | None = None) -> None:
        made = cluster.call("/docs", {"title": title} | (content or {"text": TEXT}), "importer")
        self.cluster, self.id, self.versions = cluster, made["id"], [made["version"]]
        self.runs: dict[str, str] = {}
        self.reverts: list[str] = []
        self.keyed: list[Json] = []

    def call(self, path: str = "", body: Json | None = None, by: str = "admin") -> Json:
        reply = self.cluster.call(f"/docs/{self.id}{path}", body, by)
        if body is not None:
            self.versions += [each["version"] for each in (reply, self.call("?brief=true")) if "version" in each]
        return reply

    def run(self, by: str) -> str:
        if by not in self.runs:
            self.runs[by] = self.call("/runs", {"label": f"Work of {by}"}, by)["run"]
        return self.runs[by]

    def splice(self, pattern: str) -> Json:
        """The splice that `before[old|new]after` stands for in the present text."""
        before, old, new, after = pattern.replace("]", "[").replace("|", "[").split("[")
        text = self.call()["text"]
        assert text.count(before + old + after) == 1, f"{pattern!r} is not once in {text!r}"
        return {"at": text.index(before + old + after) + len(before), "delete": len(old), "insert": new}

    def edit(self, by: str, *edits: Json, base: str | None = None) -> str:
        body = {"run": self.run(by), "base": base or self.call()["version"], "edits": list(edits)}
        return str(self.call("/edits", body, by)["change"])

    def quote(self, find: str, replace: str) -> str:
        return self.edit("agent", {"find": find, "replace": replace})

    def type(self, by: str, pattern: str) -> list[str]:
        """Backspaces and types, with a change for each key."""
        at, delete, new = self.splice(pattern).values()
        keys = [{"at": at + i, "delete": 1, "insert": ""} for i in reversed(range(delete))]
        keys += [{"at": at + i, "delete": 0, "insert": key} for i, key in enumerate(new)]
        return [self.edit(by, key) for key in keys]

    def close(self, by: str) -> str:
        self.call(f"/runs/{self.runs[by]}/close", {}, by)
        return self.runs.pop(by)

    def revert(self, **selection: object) -> str:
        self.reverts.append(
            self.call("/reverts", selection | {"reason": "Not agreed", "previewed": self.call()["version"]}, "rae")[
                "revert"
            ]
        )
        return self.reverts[-1]

    def undo(self, revert: str) -> str:
        self.reverts.append(self.call(f"/reverts/{revert}/undo", {}, "rae")["revert"])
        return self.reverts[-1]

    def revert_as(self, by: str, **selection: object) -> str:
        return str(self.call("/reverts", dict(selection), by)["revert"])

    def with_key(self, path: str, request: Json, by: str) -> Json:
        """Makes a keyed write, and notes what its receipt names."""
        request = request | {"key": f"key-{len(self.keyed)}"}
        reply = self.call(path, request, by)
        receipt = {name: reply[name] for name in ("change", "run", "revert") if name in reply}
        self.keyed.append({"path": f"/docs/{self.id}{path}", "by": by, "request": request, "receipt": receipt})
        return reply

    def cut_and_paste(self, by: str, text: str, before: str) -> None:
        self.edit(by, self.splice(f"[{text}|]"))
        self.edit(by, self.splice(f"[|{text}]{before}"))

    def line(self, number: int) -> str:
        return str(self.call()["text"].splitlines(keepends=True)[number])

    def record(self) -> Json:
        runs = self.call("/runs")["runs"]
        # A peer closes an automatic run whenever it next can.
        runs = [
            {"run": run["run"], "author": run["author"], "edits": run["edits"]} if run["open"] else run for run in runs
        ]
        now = self.call()
        return {
            "id": self.id,
            "doc": {key: now.get(key) for key in ("title", "text", "authors")},
            "versions": {version: self.call(f"?at={version}")["text"] for version in self.versions},
            "runs": [{key: value for key, value in run.items() if value is not None} for run in runs],
            "reverts": self.call("/reverts")["reverts"],
            "authorship": self.call("/authorship")["stretches"],
            "access": {key: self.call("/access")[key] for key in ("authors", "creator", "changes")},
            "reads": {path: {field: self.call(path)[field]} for path, field in READS.items()},
            "keyed": self.keyed,
            "has_places": bool(self.call("/places")["places"]),
        }

    def undo_everything(self) -> list[Json]:
        """Undoes each revert and undo, the newest first, then the oldest first."""
        order = self.reverts[::-1] + self.reverts
        return [{"revert": revert, "text": self.undo(revert) and self.call()["text"]} for revert in order]


def contested(doc: Doc) -> str:
    """An agent's run that lawyers have covered, kept, retyped and typed into."""
    doc.quote("$2,500 within 30 days", "$1,000 within 60 days")
    doc.quote("is not liable", "is liable")
    doc.quote("capped at the fees paid", "unlimited for every kind of loss")
    doc.quote("English", "New York")
    doc.type("lee", "[60|45] days")
    doc.type("lee", "$1,[0|5]00")
    doc.type("kim", "unlimi[ted|ted]")
    doc.type("kim", "every [|known ]kind")
    doc.type("lee", "Yor[k law|k statute]")
    doc.type("kim", "delay[|q]")
    doc.type("kim", "delay[q|]")
    return doc.close("agent")


def whole_revert(doc: Doc) -> None:
    revert = doc.revert(run=contested(doc))
    doc.type("kim", "is [not|never] liable")
    doc.undo(doc.undo(revert))
    doc.revert(run=doc.close("lee"))


def partial_reverts(doc: Doc) -> None:
    changes = [doc.quote("30 days", "two months"), doc.quote("delay", "any loss"), doc.quote("English", "Irish")]
    doc.edit(
        "agent", {"text": doc.call()["text"].replace(" Late sums bear interest.", "") + "4. Notices go by post.\n"}
    )
    keys = doc.type("lee", "[Customer|Custodian]")
    doc.type("kim", "two [months|weeks]")
    run = doc.close("agent")
    doc.revert(first=changes[0], last=changes[1])
    doc.revert(first=keys[3], last=keys[-1])
    passages = doc.call(f"/runs/{run}/passages")["passages"]
    doc.revert(run=run, passages=[each["id"] for each in passages if "Irish" in each["written"]])
    doc.revert(run=run, clause="1")


def forks_and_ctrl_z(doc: Doc) -> None:
    doc.run("agent"), doc.run("lee")
    base, splices = doc.call()["version"], [doc.splice(each) for each in ("[30|90] days", "[English|Swiss]", "3[0|5] ")]
    for by, splice in zip(("agent", "agent", "lee"), splices, strict=True):
        doc.edit(by, splice, base=base)
    for pattern, flips in (("delay[| or loss]", [False]), ("[Late|Overdue]", [False, True])):
        keys = doc.type("kim", pattern)
        for redo in flips:
            doc.call("/edits/undo", {"run": doc.run("kim"), "first": keys[0], "last": keys[-1], "redo": redo}, "kim")
    doc.call("/edits", {"base": doc.call()["version"], "edits": [doc.splice("paid[| last year]")]}, "sam")
    doc.revert(run=doc.close("agent"))


def sharing(doc: Doc) -> None:
    doc.call("/rename", {"title": "Shared with a few"}, "importer")
    doc.call("/share", {"authors": ["lee", "rae"]}, "importer")
    doc.type("lee", "[Law|Courts]. ")
    doc.call("/share", {"authors": ["eve", "kim", "lee", "rae"]}, "importer")
    doc.call(by="lee")
    doc.call("/share", {"authors": ["importer", "kim", "rae"]}, "lee")


def moves(doc: Doc) -> None:
    doc.edit("agent", {"move": {"clause": "3"}, "before": {"clause": "1"}})
    doc.quote("not liable", "wholly liable")
    doc.edit("agent", {"move": {"find": "Late sums bear interest."}, "after": {"find": "the fees paid."}})
    doc.type("lee", "[English|Scots] law")
    doc.type("kim", "bear [|no ]interest")
    doc.revert(run=doc.close("agent"))


def cuts_and_pastes(doc: Doc) -> None:
    doc.quote("30 days", "90 days")
    doc.quote("for delay", "for any delay")
    doc.cut_and_paste("lee", doc.line(1), "1. Fees")
    doc.run("kim"), doc.run("sam")
    base, typed = doc.call()["version"], doc.splice("the [|first ]invoice")
    doc.cut_and_paste("kim", doc.line(1), "2. Liability")
    doc.edit("sam", typed, base=base)
    doc.revert(run=doc.close("agent"))
    doc.revert(run=doc.close("lee"))


def keyed_writes(doc: Doc) -> None:
    doc.with_key("/rename", {"title": "Keyed writes, renamed"}, "importer")
    run = doc.with_key("/runs", {"label": "Keyed"}, "agent")["run"]
    edits = [{"find": "30 days", "replace": "60 days"}]
    doc.with_key("/edits", {"run": run, "base": doc.call()["version"], "edits": edits}, "agent")
    doc.with_key("/edits", {"edits": [{"find": "English", "replace": "Welsh"}]}, "sam")
    doc.call(f"/runs/{run}/close", {}, "agent")
    doc.reverts.append(doc.with_key("/reverts", {"run": run, "reason": "Not agreed"}, "rae")["revert"])
    doc.reverts.append(doc.with_key(f"/reverts/{doc.reverts[0]}/undo", {}, "rae")["revert"])


def chosen(choice: str) -> Callable[[Doc], None]:
    def story(doc: Doc) -> None:
        doc.revert(run=contested(doc), contested=choice)

    return story


def mixed_choices(doc: Doc) -> None:
    run = contested(doc)
    passages = [each["id"] for each in doc.call(f"/runs/{run}/passages")["passages"] if each["contested"]]
    doc.revert(run=run, choices=dict(zip(passages, cycle(["original", "keep", "exact"]))))


def settled(action: str) -> Callable[[Doc], None]:
    def story(doc: Doc) -> None:
        doc.revert(run=contested(doc))
        while places := doc.call("/places")["places"]:
            try:
                doc.call(
                    f"/places/{places[0]['id']}/settle", {"action": action, "previewed": doc.call()["version"]}, "sam"
                )
            except OSError:  # The place has nothing to remove.
                doc.call(f"/places/{places[0]['id']}/settle", {"action": "leave"}, "sam")

    return story


def lifts(doc: Doc) -> None:
    """A reviewer who shares one revert with a colleague, and has undone another, is taken back."""
    runs = []
    for find, replace in (("30 days", "60 days"), ("delay", "any loss"), ("English", "Irish")):
        doc.quote(find, replace)
        runs.append(doc.close("agent"))
    doc.revert_as("vic", run=runs[0])
    doc.revert_as("vic", run=runs[1]), doc.revert_as("kim", run=runs[1])
    doc.call(f"/reverts/{doc.revert_as('kim', run=runs[2])}/undo", {}, "vic")
    doc.type("vic", "[Late|Overdue]")
    doc.close("vic")
    doc.revert(author="vic")


def only_lifts(doc: Doc) -> None:
    revert = doc.revert_as("vic", run=contested(doc), contested="original", previewed=doc.call()["version"])
    doc.revert(author="vic")
    assert doc.call(f"/reverts/{revert}")["state"] == "restored"


def joins(doc: Doc) -> None:
    """An author is taken back, one of whose runs a colleague has reverted already."""
    doc.quote("30 days", "60 days")
    doc.revert_as("kim", run=doc.close("agent"))
    doc.quote("English", "Irish")
    doc.close("agent")
    doc.revert(author="agent")


def reviewing(doc: Doc) -> None:
    """Comments, acceptances, a named version and a restore."""
    doc.quote("30 days", "60 days")
    doc.with_key("/versions", {"name": "First"}, "kim")
    doc.with_key(f"/runs/{doc.run('agent')}/accept", {"previewed": doc.call()["version"]}, "kim")
    doc.quote("English", "Irish")
    thread = doc.with_key("/comments", {"find": "Irish law", "text": "Why?", "shared": True}, "kim")["comment"]
    doc.call(f"/comments/{thread}/replies", {"text": "Their wish."}, "lee")
    doc.call(f"/comments/{thread}/resolve", {"resolved": True}, "kim")
    doc.close("agent")
    doc.edit("sam", {"restore": "name:First"})
    doc.revert(run=doc.close("sam"))


def word_document(cluster: Cluster) -> Doc:
    """A Word document that was sent, came back changed, and was then reviewed."""
    ours, theirs = (
        Doc(cluster, "Source", {"text": text}).call("/exports", {})["docx"]
        for text in (TEXT, TEXT.replace("2,5", "9,0"))
    )
    doc = Doc(cluster, "Word", {"docx": ours})
    doc.call("/exports", {"to": "Acme"}, "kim")
    doc.call("/imports", {"docx": theirs, "from": "Acme", "base": "sent"}, "kim")
    reviewing(doc)
    return doc


def open_plan(cluster: Cluster, doc: Doc) -> Json:
    """A keyed edit that peer 0 has offered to the others, which hear nothing more."""
    request: Json = {"edits": [{"find": "interest.", "replace": "interest. No set-off applies."}], "key": "plan"}
    for peer in (1, 2):
        cluster.processes[peer].send_signal(signal.SIGSTOP)
    with contextlib.suppress(OSError):
        raise AssertionError(cluster.call(f"/docs/{doc.id}/edits", request | {"wait_ms": 200}, "sam"))
    return {
        "doc": doc.id,
        "by": "sam",
        "request": request,
        "text": TEXT.replace("interest.", "interest. No set-off applies."),
    }


STORIES = {
    "A whole revert": whole_revert,
    "Partial reverts": partial_reverts,
    "Forks and Ctrl-Z": forks_and_ctrl_z,
    "Sharing": sharing,
    "Moves": moves,
    "Cuts and pastes": cuts_and_pastes,
    "Keyed writes": keyed_writes,
    "Mixed choices": mixed_choices,
    **{f"Chosen: {choice}": chosen(choice) for choice in ("keep", "original")},
    **{f"Settled with {action}": settled(action) for action in ("leave", "remove", "restore", "keep")},
    "Lifts": lifts,
    "Only lifts": only_lifts,
    "Joins": joins,
    "Reviewing": reviewing,
}


def last_request(cluster: Cluster, by: str, form: str, keyed: bool) -> tuple[Doc, Json]:
    """A document with an open run, and an edit for it that the old rules narrow, or that covers and keeps."""
    doc = Doc(cluster, f"In flight: {by}, {form}" + ", with a key" * keyed)
    doc.edit("kim", doc.splice("[30 days|2 months]"))
    first = {"base": doc.call()["version"], "edits": [doc.splice("[Late|Overdue]")]}
    run = doc.call("/edits", first | ({"run": doc.run(by)} if by == "agent" else {}), by)["run"]
    edits = {
        "splice": [doc.splice("[within 2 months after|within 3 months of]")],
        "splices": [doc.splice("paid.[| Taxes are extra.]"), doc.splice("[2 months|six weeks]")],
        "quote": [{"find": "$2,500 within 2 months", "replace": "$2,700 within one calendar month"}],
    }[form]
    return doc, {"run": run, "base": doc.call()["version"], "edits": edits} | ({"key": "last"} if keyed else {})


def more_sweeps(cluster: Cluster) -> tuple[list[Doc], list[Json]]:
    """A sweep with a key and one of a preview. Each lifts a revert and joins one, and its author has worked since."""
    docs, sweeps = [], []
    for author in ("keyed-bot", "previewed-bot"):
        doc = Doc(cluster, f"Sweep of {author}")
        doc.quote("English", "Irish")
        doc.revert_as(author, run=doc.close("agent"))
        doc.edit(author, doc.splice("[30|60] days"))
        doc.revert_as("kim", run=doc.close(author))
        doc.edit(author, doc.splice("[delay|any loss]"))
        doc.close(author)
        request: Json = {"author": author, "reason": "A bad release"}
        preview = cluster.call("/sweeps", request | {"dry_run": True}, "rae")["preview"]
        request |= {"key": "sweep"} if author == "keyed-bot" else {"previewed": preview}
        sweep = cluster.call("/sweeps", request, "rae")
        assert sweep["complete"], sweep
        doc.edit(author, doc.splice("[Late|Overdue]"))
        later = doc.close(author)
        docs.append(doc)
        sweeps.append({"sweep": sweep["sweep"], "request": request, "doc": doc.id, "later": later})
    return docs, sweeps


def edit_after_revocation(cluster: Cluster) -> Doc:
    """Peer 0 takes an edit alone, whose author the others revoke meanwhile. Her earlier edit has no mark."""
    doc = Doc(cluster, "Edited after a revocation")
    doc.edit("ida", doc.splice("[30|60] days"))
    doc.close("ida"), doc.run("ida")
    wait_for("everything is saved", lambda: cluster.call("/cluster")["safe"])
    cluster.kill(0)
    time.sleep(3)
    cluster.call("/tokens/revoke", {"author": "ida"}, peer=1)
    cluster.kill(1, 2)
    time.sleep(3)
    cluster.spawn(0)
    request = {"run": doc.runs["ida"], "edits": [{"find": "English", "replace": "Irish"}], "wait_ms": 200}
    wait_for("peer 0 answers alone", lambda: cluster.call(f"/docs/{doc.id}/edits?stale=true", request, "ida"))
    cluster.start(1, 2)
    wait_for("the edit is marked", lambda: "unauthorized" in json.dumps(doc.call("/places")))
    return doc


def make(cluster: Cluster, archive: tarfile.TarFile) -> Json:
    cluster.start(*SERVERS)
    marked = edit_after_revocation(cluster)
    cluster.start(LAPTOP)
    docs = [Doc(cluster, title) for title in STORIES]
    for doc, story in zip(docs, STORIES.values(), strict=True):
        story(doc)

    # A restore stores snapshots. So peer 0 has those, with a log tail for what follows, and the others have only logs.
    cluster.kill(0)
    cluster.command("backup", "--dir", "peer0", "first-backup")
    cluster.command("restore", "--dir", "peer0", "first-backup")
    assert len(list(cluster.folder.glob("peer0/doc-*"))) >= len(docs), "peer 0 has no snapshots"
    cluster.start(0)
    for doc in docs[:3]:
        doc.edit("bot", doc.splice("governs[| and binds]"))
        doc.close("bot")
    sweep = cluster.call("/sweeps", {"author": "bot", "reason": "A bad release"}, "rae")
    assert sweep["complete"] and len(sweep["docs"]) == 3, sweep
    swept, sweeps = more_sweeps(cluster)
    docs += [*swept, marked, word_document(cluster)]
    planned = Doc(cluster, "An open plan")
    cluster.call(f"/pins/{docs[0].id}", {}, peer=LAPTOP, method="PUT")
    wait_for(
        "the laptop has its pin",
        lambda: cluster.call(f"/docs/{docs[0].id}", peer=LAPTOP)["text"] == docs[0].call()["text"],
    )
    ways = [
        *product(["agent"], ["splice", "splices", "quote"], [False, True]),
        *product(["lee"], ["splice", "splices"], [False]),
    ]
    revoked, spared = [cluster.token("eve"), cluster.token("max")], cluster.make_token("max")
    cluster.call("/tokens/revoke", {"author": "eve"})
    cluster.call("/tokens/revoke", {"token": revoked[1]})
    waiting = [(by, *last_request(cluster, by, form, keyed)) for by, form, keyed in ways]
    wait_for("everything is saved", lambda: cluster.call("/cluster")["safe"])
    cluster.kill(LAPTOP)
    # Saved is two replicas, and the third should have it all too. A laptop is awaited if it goes off with its servers.
    time.sleep(10)
    record: Json = {"docs": [doc.record() for doc in docs], "in_flight": []}
    record |= {"pin": docs[0].id, "laptop_token": cluster.laptop_token, "revoked": revoked, "spared": [spared]}

    # The last requests reach peer 0 alone.
    record["plans"] = [open_plan(cluster, planned)]
    cluster.kill(1, 2)
    for by, doc, request in waiting:
        assert not doc.call("/edits", request | {"wait_ms": 200}, by)["saved"]
        record["in_flight"].append({"doc": doc.id, "by": by, "request": request, "text": doc.call()["text"]})
    cluster.kill(0)
    cluster.command("backup", "--dir", "peer0", "backup")
    for name in ("key", "laptop.key", "backup", "peer0", "peer1", "peer2", "peer3"):
        archive.add(cluster.folder / name, name, filter=anonymous)

    cluster.start(*SERVERS)
    for doc, entry in zip(docs, record["docs"], strict=True):
        entry["undos"] = doc.undo_everything()
    for each in (sweep, *sweeps):
        undone = cluster.call(f"/sweeps/{each['sweep']}/undo", {}, "rae")
        assert undone["complete"], undone
    texts = {doc.id: doc.call()["text"] for doc in docs}
    return record | {"sweep": sweep["sweep"], "more_sweeps": sweeps, "after_its_undo": texts}


def anonymous(entry: tarfile.TarInfo) -> tarfile.TarInfo:
    entry.uid, entry.gid, entry.uname, entry.gname = 0, 0, "", ""
    return entry


def main(binary: str, name: str) -> None:
    path = Path(__file__).with_name(f"{name}.tar.gz")
    with tempfile.TemporaryDirectory(prefix="retract-") as folder, tarfile.open(path, "w:gz") as archive:
        cluster = Cluster(str(Path(binary).resolve()), Path(folder))
        try:
            record = make(cluster, archive)
        finally:
            cluster.kill(*cluster.processes)
        Path(folder, "record.json").write_text(json.dumps(record, indent=1))
        archive.add(Path(folder, "record.json"), "record.json", filter=anonymous)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(*sys.argv[1:])
