"""The Python package, on a real cluster."""

import os
import re
import runpy
import signal
import subprocess
import sys
import threading
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import pytest
import urllib3
from conftest import Cluster
from retract import Client, Move, Named, Refused, Splice, Unreachable, Unsaved, replies
from retract.decoding import decode

TEXT = "1. Fees. Pay 💶 within 30 days.\n2. Notices. Give 30 days by post.\n"
PACKAGE = Path(__file__).parent.parent / "clients/python"


@dataclass
class Relay:
    url: str = ""
    lost: int = 0


@pytest.fixture
def relay(cluster: Cluster) -> Iterator[Relay]:
    """Passes writes on to the first peer. Once that has saved an edit, it hangs up instead of answering."""
    state = Relay()

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers["Content-Length"]))
            headers = {name: self.headers[name] for name in ("Authorization", "Content-Type")}
            reply = urllib3.request("POST", cluster.urls[0] + self.path, body=body, headers=headers)
            if self.path.endswith("/edits"):
                state.lost += reply.status == 200
                return
            self.send_response(reply.status)
            self.end_headers()
            self.wfile.write(reply.data)

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        state.url = f"http://127.0.0.1:{server.server_port}"
        yield state
        server.shutdown()


def agent(cluster: Cluster) -> Client:
    return Client(cluster.urls[0], cluster.token("drafter", "agent"))


def lawyer(cluster: Cluster) -> Client:
    return Client(cluster.urls[1], cluster.token("ann", "person"))


def test_a_revert_keeps_and_reports_what_a_lawyer_overwrote(cluster: Cluster) -> None:
    doc = agent(cluster).create("Terms", TEXT)
    with doc.run("Lengthen") as run:
        run.edit([Splice(TEXT.index("30"), 2, "60")])
        run.replace("post", "email")
    theirs = lawyer(cluster).document(doc.id)
    assert theirs.read(at=run.version).text == TEXT.replace("30", "60", 1).replace("post", "email")
    with theirs.run("Correct") as correction:
        correction.replace("60", "45")

    assert [hunk.inserted for hunk in theirs.revert(run.id, dry_run=True).hunks] == ["post"]
    revert = theirs.revert(run.id, reason="Not agreed")
    assert theirs.read().text == TEXT.replace("30", "45", 1)
    assert [(kept.kind, kept.text, kept.by[0].author) for kept in revert.kept] == [
        ("not_restored", "30", "ann"),
        ("already_removed", "60", "ann"),
    ]
    assert next((run.label, run.open, run.reverted) for run in theirs.runs("drafter")) == ("Lengthen", False, True)
    assert revert.revert and theirs.undo(revert.revert).state == theirs.report(revert.revert).state == "restored"
    assert [match.clause for match in theirs.search("EMAIL").matches] == ["2"]


def test_refusals_say_what_to_do_next(cluster: Cluster) -> None:
    doc = agent(cluster).create("Terms", TEXT)
    with pytest.raises(Refused) as reverted, doc.run("Lengthen") as run:
        with pytest.raises(Refused) as ambiguous:
            run.replace("30 days", "60 days")
        assert (ambiguous.value.code, ambiguous.value.uncertain) == ("ambiguous", False)
        run.replace("30 days", "60 days", clause=ambiguous.value.passages[1].clause)
        Client(cluster.urls[0], cluster.token("ann", "person")).document(doc.id).revert(run.id, reason="Stop")
        run.replace("post", "email")
    assert reverted.value.reverted_by and reverted.value.reverted_by.reason == "Stop"
    assert doc.read().text == TEXT


def test_a_rewrite_spares_what_others_wrote_since_the_read(cluster: Cluster) -> None:
    doc = agent(cluster).create("Terms", TEXT)
    seen = doc.read()
    with lawyer(cluster).document(doc.id).run("Correct") as correction:
        correction.replace("post", "hand")
    assert doc.read(at=correction.version).text != seen.text
    with doc.run("Lengthen") as run:
        run.rewrite(seen, TEXT.replace("Pay", "Settle"))
    assert doc.read().text == TEXT.replace("Pay", "Settle").replace("post", "hand")


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_a_run_goes_on_when_its_only_given_peer_fails(cluster: Cluster, fault: signal.Signals) -> None:
    doc = agent(cluster).create("Terms", TEXT)
    with doc.run("Count") as run:
        for number in range(20):
            if number == 10:
                os.kill(cluster.pids[0], fault)
            assert run.edit([Splice(number, insert=str(number % 10))]).saved
    assert doc.read().text == "0123456789" * 2 + TEXT
    doc.revert(run.id)
    assert doc.read().text == TEXT


def test_an_edit_whose_answer_is_lost_shows_once(cluster: Cluster, relay: Relay) -> None:
    id = agent(cluster).create("Terms", TEXT).id
    doc = Client([relay.url, cluster.urls[1]], cluster.token("drafter", "agent")).document(id)
    with doc.run("Add") as run:
        run.replace("by post", "by post or email")
    assert (relay.lost, doc.read().text) == (1, TEXT.replace("post", "post or email"))


def test_a_write_on_one_machine_is_not_a_success(cluster: Cluster) -> None:
    doc = Client(cluster.urls[0], cluster.token("drafter", "agent"), patience=0).create("Terms", TEXT)
    run = doc.run("Alone")
    for pid in cluster.pids[1:]:
        os.kill(pid, signal.SIGKILL)
    with pytest.raises(Unsaved):
        run.edit([Splice(0, insert="Draft ")])
    assert doc.read().text == "Draft " + TEXT
    os.kill(cluster.pids[0], signal.SIGKILL)
    with pytest.raises(Unreachable):
        doc.read()


def test_a_sweep_takes_an_author_back_in_every_document(cluster: Cluster) -> None:
    owner = lawyer(cluster)
    docs = [owner.create(f"Terms {number}", TEXT) for number in range(2)]
    for doc in docs:
        with agent(cluster).document(doc.id).run("Lengthen") as run:
            run.replace("post", "email")
    assert {doc.id for doc in owner.documents("terms")} == {doc.id for doc in docs}
    sweep = owner.sweep("drafter", since=datetime.now(UTC) - timedelta(hours=1))
    assert sweep.complete and [doc.state for doc in sweep.docs] == ["reverted"] * 2
    assert [doc.read().text for doc in docs] == [TEXT] * 2
    assert sweep.sweep and [doc.state for doc in owner.undo_sweep(sweep.sweep).docs] == ["restored"] * 2


def test_a_span_and_an_author_are_taken_back_in_a_renamed_and_restricted_document(cluster: Cluster) -> None:
    doc = lawyer(cluster).document(agent(cluster).create("Terms", TEXT).id)
    doc.rename("Supply terms")
    doc.share(["drafter"])
    with doc.run("Correct") as run:
        first, last = run.replace("Pay", "Settle"), run.replace("Give", "Allow")
        run.replace("post", "hand")
    doc.revert_span(first.change, last.change)
    seen = doc.read()
    assert (seen.title, sorted(seen.authors or [])) == ("Supply terms", ["ann", "drafter"])
    assert seen.text == TEXT.replace("post", "hand")
    doc.revert_author("ann")
    assert doc.read().text == TEXT


def test_a_reviewer_chooses_from_the_readings_and_settles_what_is_left(cluster: Cluster) -> None:
    doc = agent(cluster).create("Terms", TEXT)
    with doc.run("Lengthen") as run:
        run.replace("30", "60", clause="1")
        run.replace("post", "fax")
    theirs = Client(cluster.urls[0], cluster.token("ann", "person")).document(doc.id)
    with theirs.run("Correct") as correction:
        correction.replace("60", "45")
        correction.replace("fax", "telex")
    tangled = theirs.read().text

    preview = theirs.revert(run.id, dry_run=True)
    days, means = preview.contested
    assert days.readings and (days.at, days.readings.keep, days.readings.original) == (TEXT.index("30"), "45", "30")
    with pytest.raises(Refused, match="ask a person"):
        doc.revert(run.id, contested="original")
    revert = theirs.revert(run.id, contested="original", choices={means.id: "exact"}, previewed=preview.version)
    assert (theirs.read().text, revert.moved) == (TEXT.replace("post", "telex"), False)

    (spot,) = theirs.places().spots
    settled = theirs.settle(spot, "restore")
    assert (theirs.read().text, theirs.places().spots) == (TEXT, [])
    assert [each.settlement for each in theirs.reverts()] == ["restore", None]
    theirs.undo(settled.revert)
    assert theirs.places().spots == [spot]
    assert revert.revert and theirs.undo(revert.revert) and theirs.read().text == tangled


def test_a_sentence_that_nobody_has_read_is_marked_until_it_is_settled(cluster: Cluster) -> None:
    doc = lawyer(cluster).create("Terms", "Late sums bear 1.5% per month.")
    with agent(cluster).document(doc.id).run("Soften") as run:
        run.replace("month", "year")
    doc.read(at=run.version)
    with doc.run("Correct") as correction:
        correction.replace("1.5", "8")
    (entry,) = doc.revert(run.id).check
    assert (entry.why, entry.text) == ("unread", "Late sums bear 8% per month.")
    doc.settle(entry.id)
    assert doc.places().check == []


def test_text_moves_by_clause_by_quote_and_by_offsets(cluster: Cluster) -> None:
    fees, notices = TEXT.splitlines(keepends=True)
    doc = agent(cluster).create("Terms", TEXT)
    with doc.run("Reorder") as run:
        run.move("Notices", before="1")
        assert doc.read().text == notices + fees
        run.edit([Move(len(notices), len(fees), 0)])
        assert doc.read().text == TEXT
        run.move(Named(find="Give 30 days by post."), after="1")
    assert doc.read().text == "1. Fees. Pay 💶 within 30 days. Give 30 days by post.\n2. Notices.\n"
    doc.revert(run.id)
    assert doc.read().text == TEXT


def test_after_an_adjusted_paste_offsets_need_a_text_that_was_read(cluster: Cluster) -> None:
    fees, notices = TEXT.splitlines(keepends=True)
    doc = Client(cluster.urls[0], cluster.token("ann", "person")).create("Terms", TEXT)
    with agent(cluster).document(doc.id).run("Lengthen") as agents:
        agents.replace("30", "120", clause="1")
    cut = fees.replace("30", "120")
    with doc.run("Reorder") as run:
        run.edit([Splice(0, len(cut))])
        assert run.edit([Splice(len(notices), insert=cut)], base=doc.revert(agents.id).version).adjusted
        run.replace("post", "hand")
        with pytest.raises(Refused, match="read the text again"):
            run.edit([Splice(len(notices + cut), insert="End")])
        seen = doc.read()
        run.edit([Splice(len(seen.text), insert="En")], base=seen.version)
        run.edit([Splice(len(seen.text) + 2, insert="d")])
    assert doc.read().text == notices.replace("post", "hand") + fees + "End"


def test_a_share_from_an_old_list_is_refused(cluster: Cluster) -> None:
    doc = lawyer(cluster).create("Terms", TEXT, authors=["ben"])
    seen = doc.access()
    shared = doc.share(["cy"], seen=seen.revision)
    with pytest.raises(Refused) as stale:
        doc.share(["ben", "di"], seen=seen.revision)
    access = doc.access()
    assert (stale.value.code, access.revision, access.authors) == ("conflict", shared.revision, ["ann", "cy"])
    assert [(change.added, change.removed) for change in access.changes] == [(["cy"], ["ben"])]


def test_a_previewed_sweep_spares_later_runs(cluster: Cluster) -> None:
    owner = Client(cluster.urls[0], cluster.token("ann", "person"))
    doc = agent(cluster).create("Terms", TEXT)
    with doc.run("Early") as run:
        run.replace("post", "email")
    preview = owner.sweep("drafter", dry_run=True)
    with doc.run("Late") as run:
        run.replace("Pay", "Settle")
    assert owner.sweep("drafter", previewed=preview.preview).complete
    assert doc.read().text == TEXT.replace("Pay", "Settle")


def test_a_resume_takes_what_a_sweep_is_unsure_of(cluster: Cluster) -> None:
    # An earlier release's name for a sweep of the drafter, which has no record of what it saw.
    name, owner = "s1AAECAwQFBgcICQoLDA0ODwdkcmFmdGVyAP___________wEBAA", lawyer(cluster)
    doc = agent(cluster).create("Terms", TEXT)
    with doc.run("Early") as run:
        run.replace("post", "email")
    asked = owner.resume_sweep(name)
    assert not asked.complete and [work.label for work in asked.docs[0].unsure] == ["Early"]
    assert owner.resume_sweep(name, unsure="take").complete
    assert owner.document(doc.id).read().text == TEXT


def test_the_reply_types_are_those_of_the_spec() -> None:
    generated = runpy.run_path(str(PACKAGE / "generate.py"))["generate"]()
    assert Path(replies.__file__).read_text(encoding="utf-8") == generated, "run clients/python/generate.py"


def test_kinds_and_fields_that_are_newer_than_the_client_pass() -> None:
    json = {"revert": "r", "author": "ann", "kind": "notary", "reason": "", "time_ms": 1, "seal": True}
    assert decode(replies.Signed, json).kind == "notary"


def test_the_built_package_runs_the_readme(cluster: Cluster, tmp_path: Path) -> None:
    install = ["pip", "install", "--quiet", "--no-index", "--no-deps", "--no-build-isolation", "--target"]
    subprocess.run([sys.executable, "-m", *install, tmp_path / "site", PACKAGE], check=True)
    blocks = dict(re.findall(r"```(\w+)\n(.*?)```", (PACKAGE / "README.md").read_text("utf-8"), re.DOTALL))
    env = {"PYTHONPATH": str(tmp_path / "site"), "PYTHONUTF8": "1", "RETRACT_URL": cluster.urls[0]}
    env["RETRACT_TOKEN"] = cluster.token("drafter", "agent")
    printed = subprocess.check_output([sys.executable, "-c", blocks["python"]], cwd=tmp_path, env=env, encoding="utf-8")
    assert printed == blocks["text"]
    assert (tmp_path / "site/retract/py.typed").exists()


def test_a_renumbered_clause_is_refused_once_and_then_goes_by_its_new_name(cluster: Cluster) -> None:
    doc = Client(cluster.urls[0], cluster.token("drafter", "agent")).create("Terms", TEXT)
    renumbered = "1. Scope. All.\n" + TEXT.replace("2. ", "3. ").replace("1. ", "2. ")
    with doc.run("Lengthen") as run:
        lees = Client(cluster.urls[0], cluster.token("Lee")).document(doc.id)
        with lees.run("Renumber") as theirs:
            theirs.rewrite(lees.read(), renumbered)
        with pytest.raises(Refused) as refused:
            run.replace("30", "60", clause="2")
        assert (refused.value.code, [passage.clause for passage in refused.value.passages]) == ("conflict", ["3", "2"])
        run.replace("30", "60", clause="2")
        with pytest.raises(Refused):
            run.edit([Splice(0, 1)])
    assert doc.read().text == renumbered.replace("within 30", "within 60")


@pytest.mark.parametrize("meanwhile", ["nothing", "a lawyer's edit", "its own edit"])
def test_offsets_follow_a_clause_of_another_version_if_that_has_the_same_text(cluster: Cluster, meanwhile: str) -> None:
    doc = Client(cluster.urls[0], cluster.token("drafter", "agent")).create("Terms", TEXT)
    seen = doc.clause("2")
    with doc.run("Shorten") as run:
        if meanwhile == "its own edit":
            run.replace("Pay", "Settle")
        elif meanwhile == "a lawyer's edit":
            with Client(cluster.urls[0], cluster.token("Lee")).document(doc.id).run("Correct") as theirs:
                theirs.replace("Pay", "Settle")
            seen = doc.clause("2")
        run.rewrite(seen, "2. Notices. Give 9 days by post.")
        run.replace("post", "email")
        sixty = [Splice(TEXT.index("30"), 2, "60")]
        if meanwhile == "nothing":
            run.edit(sixty)
            assert doc.read().text == "1. Fees. Pay 💶 within 60 days.\n2. Notices. Give 9 days by email.\n"
        else:
            for _ in range(2):
                with pytest.raises(Refused, match="your copy"):
                    run.edit(sixty)


def test_a_repeated_key_gets_its_receipt_and_leaves_the_runs_base(cluster: Cluster) -> None:
    doc = Client(cluster.urls[0], cluster.token("drafter", "agent")).create("Terms", TEXT)
    with doc.run("Lengthen") as run:
        run.edit([Splice(0, 0, "Terms\n")], key="a")
        run.replace("post", "email", key="b")
        last = run.edit([Splice(0, 0, "Our ")])
        assert run.edit([Splice(0, 0, "Terms\n")], key="a").repeated and run.replace("post", "email", key="b").repeated
        assert run.version == last.version
    assert doc.read().text == "Our Terms\n" + TEXT.replace("post", "email")


def test_a_lawyer_comments_accepts_and_restores(cluster: Cluster) -> None:
    doc = lawyer(cluster).create("Terms", TEXT)
    doc.name_version("First")
    with doc.run("Modernise") as run:
        run.replace("post", "email")
    thread = doc.comment("email", "Is that enough?").comment
    doc.delete_comment(doc.reply(thread, "No.").comment)
    doc.share_comment(thread)
    doc.resolve(thread)
    assert [(it.quote, it.shared, it.resolved, it.replies) for it in doc.comments()] == [("email", True, True, [])]
    assert doc.accept(run.id, doc.redline(run.id).version).review == "accepted"
    assert [[by.run for by in hunk.by or []] for hunk in doc.changes(next(doc.versions()).version).hunks] == [[run.id]]
    with doc.run("Go back") as run:
        run.restore(doc.read(), "name:First")
    assert doc.read().text == TEXT


def test_a_word_file_comes_in_goes_out_and_comes_back(cluster: Cluster) -> None:
    client = Client(cluster.urls[0], cluster.token("ann"))
    ours, theirs = (client.create("Draft", text).export_word()[0] for text in (TEXT, TEXT.replace("post", "fax")))
    doc, created = client.import_word("Terms", ours)
    assert (doc.read().text, created.warnings) == (TEXT, [])
    assert [paragraph.at for paragraph in doc.paragraphs().paragraphs] == [0, TEXT.index("2.")]
    assert doc.import_reply(doc.export_word(to="Acme")[0], "Acme").runs == []
    doc.name_sender("Acme")
    assert not doc.export_word(to="Acme", dry_run=True)[1].stripped
    assert [run.outside for run in doc.import_reply(theirs, "Acme", base="sent").runs] == ["Acme"]
    assert "fax" in doc.clause("2", view="numbered").text


def test_a_new_and_a_moved_clause_are_numbered(cluster: Cluster) -> None:
    doc = Client(cluster.urls[0], cluster.token("ann")).create("Terms", "1. Fees.\n2. Law.\n")
    with doc.run("Add tax") as run:
        run.add_clause("Tax.", before="2")
        run.move("3", before="1", renumber=True)
    assert doc.read().text == "1. Law.\n2. Fees.\n3. Tax.\n"


def test_a_matter_with_its_members_a_wall_an_agent_and_the_trash(cluster: Cluster) -> None:
    ann, admin = lawyer(cluster), Client(cluster.urls[0], cluster.token("root", "admin"))
    matter = ann.firm.create_matter("Merger", client="Acme", members={"eve": "view", "bob": "edit"}).matter
    assert "bob" not in ann.firm.set_members(matter, {"bob": None}).members
    doc = ann.create("Terms", TEXT)
    doc.file(matter)
    eve = Client(cluster.urls[0], cluster.token("eve"))
    assert ([it.name for it in eve.firm.matters()], eve.document(doc.id).read().role) == (["Merger"], "view")
    admin.firm.wall(matter, "Eve", reason="Conflict")
    assert ([it.reason for it in ann.firm.matter(matter).walls], list(eve.documents())) == (["Conflict"], [])
    made = ann.firm.create_token("Claude", matter=matter)
    assert [it.title for it in Client(cluster.urls[0], made.token).documents()] == ["Terms"]
    ann.firm.revoke(ann.firm.tokens()[0].token_id)
    doc.trash()
    assert (ann.firm.tokens(), [it.id for it in ann.documents(matter=matter, trashed=True)]) == ([], [doc.id])
    admin.firm.disable("eve")
    assert [(it.name, it.disabled) for it in admin.firm.users()] == [("eve", True)]
