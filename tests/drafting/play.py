"""Plays drafting cases on a cluster of its own: `python3 play.py PATH/TO/retract [FILE] [-k WORDS] [--default-only]`.

The head of cases.toml explains the format. The rules are those of docs/reverts.md.
"""

from __future__ import annotations

import argparse
import json
import re
import subprocess
import sys
import tempfile
import tomllib
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from functools import partial
from itertools import product, takewhile
from pathlib import Path

import rules
from rules import EXPECTATIONS, Outcome
from story import AGENTS, PEOPLE, REVIEWER, SETTLER, SPLICE, STYLES, Api, Fault, Json, Story, View, listed, writer

CHOOSING = {"contested", "choices", "settle"}
VERBS = {*PEOPLE, *AGENTS, "ctrl_z", "revert", "undo", "settle"}
DETAILS = {"how", "every", "to", "unaware", "as", "by", "clause", "passage", "at", "kind", "refused", "names"}


class Performance:
    """One playing of a case, on a fresh document."""

    def __init__(self, api: Api, case: Json, style: str = SPLICE, race: bool = False) -> None:
        self.case, self.race = case, race
        self.story = Story(api, case["text"], style)
        self.history = [self.story.peek()]  # The document before each step, and now.
        self.reverts: dict[str, tuple[str, str, bool]] = {}  # Name: ID, run, and whether it takes the run back.
        self.taken_back: set[str] = set()
        self.latest: str | None = None
        self.results: list[str] = []
        self.last: tuple[str, Outcome] | None = (
            None  # If the last step was a revert or an undo: the text before it, and its outcome.
        )

    def play(self, steps: list[Json]) -> Performance:
        while steps:
            late = self.racers(steps) if self.race else []
            step, steps, self.last = steps[len(late)], steps[len(late) + 1 :], None
            if step.get("refused"):
                self.refuse(step)
            elif "revert" in step or "undo" in step:
                self.take_back(step, late)
            else:
                self.write(step)
            self.history.append(self.story.read())
            rules.replicas_agree(self.story, self.history[-1], self.latest)
        return self

    def racers(self, steps: list[Json]) -> list[Json]:
        """The lawyers' edits that `steps` begins with, if a default revert or an undo of someone else follows them."""
        edits = list(
            takewhile(
                lambda step: (writer(step) or step.get("ctrl_z")) in PEOPLE and not step.keys() & EXPECTATIONS, steps
            )
        )
        then = steps[len(edits)] if len(edits) < len(steps) else {}
        if (
            then.keys() & {"revert", "undo"}
            and not then.keys() & CHOOSING
            and self.run_of(then) not in map(writer, edits)
        ):
            return edits
        return []

    def run_of(self, step: Json) -> str:
        return str(step["revert"]) if "revert" in step else self.reverts[step["undo"]][1]

    def passage(self, run: str, piece: str) -> str:
        passages = self.story.call(f"/runs/{self.story.runs[run]}/passages")["passages"]
        found = [each["id"] for each in passages if piece in each["written"] or piece in each["original"]]
        if len(found) != 1:
            raise Fault(
                self.case["rule"],
                f"{len(found)} passages hold {piece!r}: {[(p['original'], p['written']) for p in passages]}",
            )
        return str(found[0])

    def request(self, step: Json) -> tuple[str, Json]:
        if "undo" in step:
            return f"/reverts/{self.reverts[step['undo']][0]}/undo", {}
        if "settle" in step:
            now = rules.places(self.story)
            found = [mark for mark in now.marks if step.get("kind") in (None, mark.get("kind", mark.get("why")))]
            found = now.at(step["at"], found) if "at" in step else found
            now.need(found, self.case["rule"], f"there is no place for {step}")
            return f"/places/{found[0]['id']}/settle", {
                "action": step["settle"],
                "previewed": self.story.peek().version,
            }
        run = step["revert"]
        body = {"run": self.story.runs[run]} | {key: step[key] for key in ("clause", "contested") if key in step}
        if "passage" in step:
            body["passages"] = [self.passage(run, step["passage"])]
        if "choices" in step:
            body["choices"] = {self.passage(run, piece): choice for piece, choice in step["choices"].items()}
        if "original" in (step.get("contested"), *step.get("choices", {}).values()):
            body["previewed"] = self.story.peek().version
        return "/reverts", body

    def refuse(self, step: Json) -> None:
        reply = self.story.attempt(*self.request(step), step["by"])
        now = rules.places(self.story)
        now.need("error" in reply and now.text == self.history[-1].text, self.case["rule"], f"{step} should be refused")

    def write(self, step: Json) -> None:
        if "settle" in step:
            self.story.call(*self.request(step), SETTLER)
            rules.forms_no_word(self.story, rules.places(self.story), "2")
        else:
            self.story.act(step, self.history[-1 - step.get("unaware", 0)])
        now = rules.places(self.story)
        rules.as_expected(self.story, step, now, self.case["rule"])
        rules.well_formed(now)
        if "redline" in step:
            passages = self.story.call(f"/runs/{self.story.runs[writer(step) or '']}/passages")["passages"]
            shown = [[each["original"], each["written"]] for each in passages]
            if len(shown) != step["redline"]:
                raise Fault(self.case["rule"], f"the redline should have {step['redline']} passages, not {shown}")

    def take_back(self, step: Json, late: list[Json]) -> None:
        """A revert or an undo. The `late` edits arrive after it, from authors who have not seen it."""
        story, run, before = self.story, self.run_of(step), self.history[-1]
        path, body = self.request(step)
        preview = story.call(path, body | {"dry_run": True}) if "revert" in step else None
        reply = story.call(path, body, step.get("by", REVIEWER))
        for each in late:
            story.read()
            before = story.act(each, before)
        self.latest, takes = reply["revert"], "revert" in step or not self.reverts[step["undo"]][2]
        self.reverts[step.get("as", run if "revert" in step else "undo")] = reply["revert"], run, takes
        (self.taken_back.add if takes else self.taken_back.discard)(run)
        report = story.call(f"/reverts/{self.latest}")
        got = Outcome(story.peek().text, report["kept"], report.get("check", []))
        self.results.append(got.text)
        self.last = before.text, got
        self.judge(step, run, before, got)
        if preview and not late:
            rules.preview_is_true(before.text, preview, got)
            got.need(
                (reply["kept"], reply.get("check", [])) == (got.kept, got.check),
                "4",
                f"the reply differs from the report: {reply}",
            )
            for name in listed(step.get("names", [])):
                got.need(f'"{name}"' in json.dumps(preview), self.case["rule"], f"the preview does not name {name}")
        if "revert" in step:
            rules.all_are_listed(story, got)

    def judge(self, step: Json, run: str, before: View, got: Outcome) -> None:
        story = self.story
        spared = set(story.runs) - self.taken_back - {run}
        rules.as_expected(story, step, got, self.case["rule"])
        rules.forms_no_word(story, got, "1.5")
        if "original" not in (step.get("contested"), *step.get("choices", {}).values()):
            rules.typing_survives(story, before.text, got, spared)
        if not step.keys() & CHOOSING:
            rules.unread_is_marked(story, got)
        rules.far_is_unmarked(story, got, moves=any("to" in each or "how" in each for each in self.case["steps"]))
        rules.well_formed(got)

    def finish(self) -> Performance:
        """Checks the redlines, and that a last revert or undo can be undone and made again."""
        rules.redlines_stood(self.story)
        for wanted in (self.last[0], self.last[1].text) if self.last else ():
            self.latest = self.story.call(f"/reverts/{self.latest}/undo", {})["revert"]
            if (text := self.story.peek().text) != wanted:
                raise Fault("1.7", f"undoing once more should give {wanted!r}\n    got    {text!r}")
        return self

    def settle(self, index: int, action: str, run: str) -> None:
        """Settles one entry of the latest report, and takes that back, whether History lists it as a revert or as a run."""
        assert self.last
        story, (before, report) = self.story, self.last
        if index >= len(
            report.marks if action == "leave" else report.kept
        ):  # A tie between concurrent edits fell the other way this time.
            return
        place, reverted = report.marks[index]["id"], report.text
        send = story.attempt if action == "remove" else story.call  # A place may have nothing to remove.
        reply = send(f"/places/{place}/settle", {"action": action, "previewed": story.peek().version}, SETTLER)
        got = rules.places(story)
        rules.settling_is_safe(story, run, action, (before, reverted), got)
        got.need("error" in reply or place not in [mark["id"] for mark in got.marks], "2", "the place is still listed")
        if got.text != reverted:
            reverts, runs = (
                [each for each in story.call(f"/{kind}")[kind] if each["author"] == SETTLER]
                for kind in ("reverts", "runs")
            )
            got.need(reverts or runs, "2", "History does not show the settling")
            story.call(
                *((f"/reverts/{reverts[0]['revert']}/undo", {}) if reverts else ("/reverts", {"run": runs[0]["run"]}))
            )
            rules.places(story).need(
                story.peek().text == reverted, "2", f"taking the settling back should give {reverted!r}"
            )


def trials(api: Api, case: Json, default_only: bool) -> Iterator[str]:
    """Plays a case in every way, and says which way before each."""
    steps, first = case["steps"], None
    concurrent = any("unaware" in step for step in steps)  # Ties between such edits may fall either way.
    for race, style in product([False, True] if case.get("race", not concurrent) else [False], STYLES):
        yield style + ", racing the revert" * race
        results = Performance(api, case, style, race).play(steps).finish().results
        first = first or results
        if results != first and not concurrent:
            raise Fault("1.7", f"{STYLES[0]} gave {first}\n    got    {results}")
    plain = list(takewhile(lambda step: not step.keys() & CHOOSING, steps))
    for number, step in enumerate([] if default_only else plain, 1):
        if "revert" not in step:
            continue
        default = Performance(api, case).play(steps[:number])
        marks = default.last[1].marks if default.last else []
        for (index, mark), action in product(enumerate(marks), ("leave", "remove", "restore", "keep")):
            if "kind" in mark or action == "leave":
                yield f"step {number}, then `{action}` at its {mark.get('kind', mark.get('why'))} place {mark.get('text', '')!r}"
                Performance(api, case).play(steps[:number]).settle(index, action, step["revert"])
        for choice in ("exact", "keep", "original"):
            yield f"step {number} with contested = {choice}"
            chosen = {key: value for key, value in step.items() if choice == "exact" or key not in EXPECTATIONS} | {
                "contested": choice
            }
            Performance(api, case).play([*steps[: number - 1], chosen]).finish()


def try_case(url: str, tokens: dict[str, str], default_only: bool, case: Json) -> tuple[str, Fault] | None:
    """The first fault, and the way of playing that showed it."""
    way = ""
    try:
        for each in trials(Api(url, tokens), case, default_only):
            way = each
    except Fault as fault:
        return way, fault
    return None


def load(path: Path) -> list[Json]:
    file = tomllib.loads(path.read_text(encoding="utf-8"))

    def filled(value: object) -> object:
        if isinstance(value, dict):
            return {key: filled(each) for key, each in value.items()}
        if isinstance(value, list):
            return [filled(each) for each in value]
        return (
            re.sub(r"\{(\w+)\}", lambda name: str(filled(file["pieces"][name[1]])), value)
            if isinstance(value, str)
            else value
        )

    cases = listed(filled(file["case"]))
    for case in cases:
        assert case.keys() - {"race"} == {"name", "rule", "text", "steps"}, f"{case} has the wrong keys"
        for step in case["steps"]:
            assert len(step.keys() - DETAILS - CHOOSING - EXPECTATIONS | step.keys() & VERBS) == 1, (
                f"{case['name']}: cannot read {step}"
            )
    return cases


@contextmanager
def cluster(binary: str) -> Iterator[tuple[str, dict[str, str]]]:
    """Gives a peer's address, and a token for each author."""
    with (
        tempfile.TemporaryDirectory(prefix="retract-") as folder,
        subprocess.Popen([binary, "up", "--port", "0", "--dir", folder], stdout=subprocess.PIPE, text=True) as up,
    ):
        try:
            if not any("Open the editor" in line for line in up.stdout or ()):
                sys.exit("The cluster did not start.")
            made = json.loads(Path(folder, "cluster.json").read_text())
            kinds = dict.fromkeys((*PEOPLE, REVIEWER, SETTLER), "person") | dict.fromkeys(AGENTS.values(), "agent")
            token = [binary, "token", "--key", made["key_file"], "--author"]
            tokens = {
                name: subprocess.check_output([*token, name, "--kind", kind], text=True).strip()
                for name, kind in kinds.items()
            }
            yield made["peers"][0]["url"], tokens
        finally:
            up.terminate()


def tell(case: Json, way: str, fault: Fault) -> None:
    print(f"FAIL {case['name']}" + " (silent)" * fault.silent + " (needs the choices)" * fault.lacks_choices)
    if not fault.lacks_choices:
        print(f"    text   {case['text']!r}")
        for number, step in enumerate(case["steps"], 1):
            print(f"    {number:<6} " + ", ".join(f"{key} = {value!r}" for key, value in step.items()))
        print(f"    played {way}\n    broke  rule {fault.rule}: {fault.message}\n")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("file", nargs="?", type=Path, default=Path(__file__).with_name("cases.toml"))
    parser.add_argument("-k", default="", metavar="WORDS", help="only the cases whose name has all these words")
    parser.add_argument("--default-only", action="store_true", help="leave out the reviewer's choices and settling")
    options = parser.parse_intermixed_args()
    cases = [
        case for case in load(options.file) if all(word in case["name"].lower() for word in options.k.lower().split())
    ]
    if options.default_only:
        cases = [case for case in cases if not any(step.keys() & CHOOSING for step in case["steps"])]
    if not cases:
        parser.error("no case is selected")
    faults: list[Fault] = []
    with cluster(options.binary) as (url, tokens), ProcessPoolExecutor(12) as pool:
        for case, failure in zip(
            cases, pool.map(partial(try_case, url, tokens, options.default_only), cases), strict=True
        ):
            if failure:
                tell(case, *failure)
                faults.append(failure[1])
    if faults:
        silent, lacking = sum(fault.silent for fault in faults), sum(fault.lacks_choices for fault in faults)
        print(
            f"Of the failures, {silent} showed no mark at all, and {lacking} went well until they needed the choices."
        )
    print(f"{len(cases) - len(faults)} passed, {len(faults)} failed")
    return int(bool(faults))


if __name__ == "__main__":
    sys.exit(main())
