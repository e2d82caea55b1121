"""Records small clusters that an earlier release leaves in a state which its successor once misread.

`python3 cases.py PATH/TO/retract RELEASE` writes cases/NAME.tar.gz for each case of that release. An archive holds the
peers' folders, their throwaway key, and in `record.json` the names that the case returns.
crates/retract/tests/end_to_end/released/cases.rs goes on with each on the present release.
"""

from __future__ import annotations

import base64
import io
import json
import signal
import sys
import tarfile
import tempfile
import time
import zipfile
from collections.abc import Callable
from pathlib import Path

from make import LAPTOP, SERVERS, Cluster, Doc, Json, anonymous, wait_for

PAY = {"text": "Pay in 30 days."}


def settle(cluster: Cluster, servers: int = len(SERVERS)) -> None:
    def is_safe() -> bool:
        status = cluster.call("/cluster")
        return bool(status["safe"]) and sum(not peer["laptop"] for peer in status["peers"]) == servers

    wait_for("everything is saved", is_safe)


def stop(cluster: Cluster, *peers: int) -> None:
    for process in [cluster.processes.pop(peer) for peer in peers]:
        process.send_signal(signal.SIGTERM)
        process.wait()


def replace(doc: Doc, by: str, find: str, new: str) -> Json:
    """An edit in its author's automatic run."""
    return doc.call("/edits", {"edits": [{"find": find, "replace": new}]}, by)


def pin(cluster: Cluster, doc: Doc) -> None:
    cluster.start(LAPTOP)
    cluster.call(f"/pins/{doc.id}", {}, peer=LAPTOP, method="PUT")
    wait_for("the laptop has its pin", lambda: cluster.call(f"/docs/{doc.id}", peer=LAPTOP))
    time.sleep(1)


def changed_values(cluster: Cluster) -> Json:
    docs = []
    for start, written, typed in (
        ("$250,000", "$1,000", "[|,000] now"),
        ("$500,000", "$750,000", "[$|£]"),
        ("30 days", "2 months", "[2|3]"),
    ):
        doc = Doc(cluster, "Values", {"text": f"Pay {start} now."})
        run = replace(doc, "agent", start, written)["run"]
        doc.call("/edits", {"base": doc.call()["version"], "edits": [doc.splice(typed)]}, "ada")
        docs.append({"doc": doc.id, "run": run, "text": doc.call()["text"]})
    return {"docs": docs}


def keyed_sweep_and_shares(cluster: Cluster) -> Json:
    doc = Doc(cluster, "Swept", PAY)
    replace(doc, "agent", "30", "60")
    sweep = cluster.call("/sweeps", {"author": "agent", "key": "once"}, "importer")["sweep"]
    for authors in (["importer", "eve"], ["importer"]):
        doc.call("/share", {"authors": authors}, "importer")
    return {"doc": doc.id, "sweep": sweep}


def keyed_settlement(cluster: Cluster) -> Json:
    doc = Doc(cluster, "Settled", {"text": "Pay in 30 days by post."})
    run = replace(doc, "agent", "30 days", "60 weeks")["run"]
    replace(doc, "ada", "60", "45")
    doc.revert_as("ada", run=run)
    place = doc.call("/places")["places"][0]["id"]
    doc.call(f"/places/{place}/settle", {"action": "leave", "key": "once"}, "ada")
    return {"doc": doc.id, "place": place}


def unsaved_creates(cluster: Cluster) -> Json:
    Doc(cluster, "Other")
    settle(cluster)
    time.sleep(3)
    stop(cluster, 1, 2)
    requests = [{"title": title, "key": title, "wait_ms": 500} | PAY for title in ("Terms", "Lease")]
    assert not any(cluster.call("/docs", request, "ada")["saved"] for request in requests)
    stop(cluster, 0)
    return {"requests": requests}


def offline_share(cluster: Cluster) -> Json:
    doc = Doc(cluster, "Shared", PAY | {"authors": ["importer", "eve", "lee"]})
    pin(cluster, doc)
    stop(cluster, *SERVERS)
    time.sleep(3)
    assert not cluster.call(f"/docs/{doc.id}/share", {"authors": None, "wait_ms": 0}, peer=LAPTOP)["saved"]
    stop(cluster, LAPTOP)
    return {"doc": doc.id}


def revoked_while_a_laptop_is_off(cluster: Cluster) -> Json:
    doc = Doc(cluster, "Pinned", PAY)
    pin(cluster, doc)
    stop(cluster, LAPTOP)
    cluster.call("/tokens/revoke", {"token": cluster.token("agent")})
    time.sleep(2)
    return {"doc": doc.id, "token": cluster.token("agent")}


def reviewer_taken_back(cluster: Cluster) -> Json:
    """Two agents that may revert have done so, and the first has been taken back. `days` is right once the second is too."""
    docs, cluster.reviewers = [], ["bot", "bot2"]
    for writer, reverters, is_undone, days in (
        ("ada", ["bot", "bot2"], False, 60),
        ("ada", ["bot", "bot2"], True, 30),
        ("bot", ["bot2"], False, 30),
        ("bot", ["bot2"], True, 60),
    ):
        doc = Doc(cluster, "Reverted", PAY)
        run = replace(doc, writer, "30", "60")["run"]
        for reverter in reverters:
            doc.revert_as(reverter, run=run)
        first = doc.revert_as("ada", author="bot")
        if is_undone:
            doc.call(f"/reverts/{first}/undo", {}, "ada")
        docs.append({"doc": doc.id, "days": days})
    return {"docs": docs}


def two_peers_on_each_machine(cluster: Cluster) -> Json:
    return {"docs": [Doc(cluster, "Terms", PAY).id for _ in range(40)]}


def accepted_after_ctrl_z(cluster: Cluster, text: str = PAY["text"]) -> Json:
    doc = Doc(cluster, "Accepted", {"text": text})
    slip = replace(doc, "agent", "30", "60")["change"]
    doc.call("/edits/undo", {"first": slip, "last": slip}, "agent")
    run = replace(doc, "agent", "30", "45")["run"]
    doc.call(f"/runs/{run}/close", {}, "agent")
    assert doc.call(f"/runs/{run}/accept", {"previewed": doc.call()["version"]}, "ada")["review"] == "accepted"
    return {"doc": doc.id, "run": run}


def complete_sparing_sweep(cluster: Cluster) -> Json:
    doc = accepted_after_ctrl_z(cluster, "Pay in 30 days.\n\nThe law of England applies.")["doc"]
    cluster.call(f"/docs/{doc}/edits", {"edits": [{"find": "England", "replace": "Mars"}]}, "agent")
    request = {"author": "agent", "spare_accepted": True, "key": "once"}
    sweep = cluster.call("/sweeps", request, "ada")
    assert sweep["complete"]
    return {"doc": doc, "request": request, "sweep": sweep["sweep"]}


def altered(docx: str, old: str, new: str) -> str:
    sent, out = zipfile.ZipFile(io.BytesIO(base64.b64decode(docx))), io.BytesIO()
    with zipfile.ZipFile(out, "w", zipfile.ZIP_DEFLATED) as file:
        for name in sent.namelist():
            file.writestr(name, sent.read(name).replace(old.encode(), new.encode()))
    return base64.b64encode(out.getvalue()).decode()


def sent_signs(cluster: Cluster) -> Json:
    """Files of texts whose sums and brackets that release took for Markdown, and replies to them."""
    text = (
        "The fee is 12*30*5 dollars, under Section [4](b).\n\n1. Pay in 30 days.\n1. Pay __ in cash.\n\n> 5 is late.\n"
    )
    doc = Doc(cluster, "Signs", {"text": text})
    reply = altered(doc.call("/exports", {"to": "Acme"}, "ada")["docx"], "30 days", "45 days")
    twice = []
    for is_taken in (False, True):
        other = Doc(cluster, "Saved again", {"text": "The fee is due for 2*3*4 feet.\n"})
        sent, theirs = other.call("/exports", {"to": "Acme"}, "ada")["docx"], "fee of 12*30*5 under [4](b)"
        replies = [altered(sent, "fee is", f"{theirs}{gap} is") for gap in ("", '</w:t><w:t xml:space="preserve">')]
        if is_taken:
            other.call("/imports", {"docx": replies.pop(0), "from": "Acme", "base": "sent"}, "ada")
        twice.append({"doc": other.id, "replies": replies})
    return {"doc": doc.id, "text": text, "reply": reply, "twice": twice}


def clause_in_another_list(cluster: Cluster) -> Json:
    """A Word clause that was moved out of a schedule, and counts in the list that it came into."""
    text = "List2 Scope.\nList2 Fees.\nSCHEDULE 1\nList3 Help.\nList3 Staff.\n"
    docx = Doc(cluster, "Source", {"text": text}).call("/exports", {})["docx"]
    level = '<w:lvl w:ilvl="0"><w:start w:val="1"/><w:numFmt w:val="decimal"/><w:lvlText w:val="%1."/></w:lvl>'
    start, first = '</w:pPr><w:r><w:rPr></w:rPr><w:t xml:space="preserve">', '<w:num w:numId="1">'
    for n in (2, 3):
        docx = altered(docx, f"{start}List{n} ", f'<w:numPr><w:ilvl w:val="0"/><w:numId w:val="{n}"/></w:numPr>{start}')
        docx = altered(docx, first, f'<w:abstractNum w:abstractNumId="{n}">{level}</w:abstractNum>{first}')
        listed = f'<w:num w:numId="{n}"><w:abstractNumId w:val="{n}"/></w:num>'
        docx = altered(docx, "</w:numbering>", listed + "</w:numbering>")
    doc = Doc(cluster, "Lists", {"docx": docx})
    move = {"move": {"clause": "Help"}, "before": {"clause": "Fees"}}
    doc.call("/edits", {"edits": [move], "base": doc.versions[0]}, "ada")
    return {"doc": doc.id, "numbered": doc.call("?view=numbered")["text"]}


CASES: dict[str, list[Callable[[Cluster], Json]]] = {
    "ab9a881": [
        changed_values,
        keyed_sweep_and_shares,
        keyed_settlement,
        unsaved_creates,
        offline_share,
        revoked_while_a_laptop_is_off,
    ],
    "ff5ea87e": [reviewer_taken_back, two_peers_on_each_machine],
    "e710879b": [accepted_after_ctrl_z, complete_sparing_sweep, sent_signs],
    "f89a2b2c": [clause_in_another_list],
}


def record(binary: str, case: Callable[[Cluster], Json], folder: Path) -> None:
    cluster, servers = Cluster(binary, folder), list(SERVERS)
    if case is two_peers_on_each_machine:
        servers = list(range(8))
        cluster.machines, cluster.laptop = {peer: f"m{peer // 2}" for peer in servers}, len(servers)
    try:
        cluster.start(*servers)
        settle(cluster, len(servers))
        names = case(cluster)
        if cluster.processes:
            settle(cluster, len(servers))
            stop(cluster, *cluster.processes)
    finally:
        cluster.kill(*cluster.processes)
    (folder / "record.json").write_text(json.dumps(names, indent=1))
    with tarfile.open(Path(__file__).with_name("cases") / f"{case.__name__}.tar.gz", "w:gz") as archive:
        for path in sorted(folder.iterdir()):
            archive.add(path, path.name, filter=anonymous)


if __name__ == "__main__":
    if len(sys.argv) != 3 or sys.argv[2] not in CASES:
        sys.exit(__doc__)
    for each in CASES[sys.argv[2]]:
        with tempfile.TemporaryDirectory(prefix="retract-") as scratch:
            record(str(Path(sys.argv[1]).resolve()), each, Path(scratch))
