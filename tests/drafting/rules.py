"""What must hold of every outcome, and what a step asks of its own. Where splitters could differ, the product gets the benefit."""

from __future__ import annotations

import re
from collections import Counter
from dataclasses import dataclass

from story import Fault, Json, Story, View, fold, listed, locate, spliced, words

WHYS = {"unread", "beside", "copied", "numbering", "reference", "term", "markup", "merged"}
EXPECTATIONS = {
    "gives",
    "leaves",
    "one_of",
    "reads",
    "has",
    "lacks",
    "kept",
    "stranded",
    "check",
    "marked",
    "unmarked",
    "clean",
    "redline",
}

# No product's sentence is shorter than a PIECE, and every product's sentence ends where a SENTENCE does.
PIECE = re.compile(r"\S[^\n]*?(?:[.!?;:](?=\s)|[。！？]|$)", re.MULTILINE)
SENTENCE = re.compile(r"(?:^|(?<=\n\n)|(?<=\.[ \n]))[A-Z][^.\n]*(?:\.\d[^.\n]*)*[a-z]{3}\.(?=\s*\Z|\s+[A-Z]|\n\n)")


@dataclass
class Outcome:
    """A text with its marks: a revert's report, or the document's places."""

    text: str
    kept: list[Json]
    check: list[Json]

    @property
    def marks(self) -> list[Json]:
        return self.kept + self.check

    def need(self, holds: object, rule: str, complaint: str) -> None:
        if not holds:
            marks = [(mark.get("kind", mark.get("why")), mark.get("text", self.under(mark))) for mark in self.marks]
            raise Fault(rule, f"{complaint}\n    got    {self.text!r}\n    marks  {marks}", silent=not marks)

    def under(self, mark: Json) -> str:
        return self.text[mark["at"] : mark["at"] + mark["len"]]

    def at(self, piece: str, marks: list[Json], edges: bool = True) -> list[Json]:
        """The marks that lie in, or with `edges` against, any occurrence of `piece`."""
        spans = [found.span() for found in re.finditer(re.escape(piece), self.text)]
        return [mark for mark in marks if any(meets(mark, *span, edges) for span in spans)]


def meets(mark: Json, start: int, end: int, edges: bool) -> bool:
    return bool(mark["at"] < end + edges and start - edges < mark["at"] + mark["len"])


def places(story: Story) -> Outcome:
    reply = story.call("/places")
    return Outcome(story.peek().text, reply["places"], reply.get("check", []))


def as_expected(story: Story, step: Json, got: Outcome, rule: str) -> None:
    wanted = listed(step.get("one_of", step.get("gives", [])))
    if "leaves" in step:
        wanted = [story.start]
        for pattern in listed(step["leaves"]):
            wanted = [spliced(wanted[0], locate(wanted[0], pattern))]
    got.need(not wanted or got.text in wanted, rule, "wanted " + " or ".join(map(repr, wanted)))
    got.need(
        "reads" not in step or fold(got.text) == fold(step["reads"]),
        rule,
        f"wanted, apart from styles, {step.get('reads')!r}",
    )
    for piece in listed(step.get("has", [])):
        got.need(got.text.count(piece) == 1, rule, f"{piece!r} should be there once")
    for piece in listed(step.get("lacks", [])):
        got.need(piece not in got.text, rule, f"{piece!r} should be gone")
    stranded = [mark for mark in got.kept if mark["kind"] == "stranded"]
    for key, marks in (("kept", got.kept), ("stranded", stranded), ("marked", got.marks)):
        for piece in listed(step.get(key, [])):
            holds = bool(marks) is piece if isinstance(piece, bool) else got.at(piece, marks)
            got.need(holds, rule, f"wanted {key} = {piece!r}")
    for why, piece in step.get("check", {}).items():
        marks = [mark for mark in got.check if mark["why"] == why]
        got.need(got.at(piece, marks, edges=False), rule, f"{piece!r} should be in `check` as {why}")
    for piece in listed(step.get("unmarked", [])):
        got.need(not got.at(piece, got.marks, edges=False), rule, f"{piece!r} should have no mark")
    got.need(not (step.get("clean") and got.marks), rule, "there should be no marks")


def forms_no_word(story: Story, got: Outcome, rule: str) -> None:
    """Only edits that did not see each other may form one, and it must be marked. Two runs that began on one text count as such."""
    formed = set(words(got.text)).difference(*map(words, story.versions))
    if len(set(story.before_run.values())) < len(story.before_run):
        merged = [mark for mark in got.check if mark["why"] == "merged"]
        formed = {word for word in formed if not got.at(word, merged, edges=False)}
    got.need(not formed, rule, f"nobody wrote {sorted(formed)}")


def typing_survives(story: Story, before: str, got: Outcome, spared: set[str]) -> None:
    typed = sum((story.owned[run] for run in spared), Counter[str]())
    lost = (typed & words(before)) - words(got.text)
    got.need(not lost, "1.1", f"words that others typed are gone: {sorted(lost)}")


def unread_is_marked(story: Story, got: Outcome) -> None:
    """Asked of every new sentence, whoever made it so. A stranded word in it will do, but no other `kept` entry."""
    marks = got.check + [mark for mark in got.kept if mark["kind"] == "stranded"]
    seen = [fold(text) for text in story.glimpses]
    for piece in PIECE.finditer(got.text):
        if not any(fold(piece[0]) in text for text in seen):
            got.need(
                any(meets(mark, *piece.span(), True) for mark in marks),
                "1.6",
                f"nobody has read {piece[0]!r}, and it is not in `check`",
            )


def untouched(story: Story, text: str) -> list[re.Match[str]]:
    """The sentences of `text` that have been the same in every version."""
    always = set.intersection(*({found[0] for found in SENTENCE.finditer(version)} for version in story.versions))
    return [
        found
        for found in SENTENCE.finditer(text)
        if found[0] in always and text.count(found[0]) == 1 and " " in found[0]
    ]


def far_is_unmarked(story: Story, got: Outcome, moves: bool) -> None:
    """A kept move may span untouched sentences, and the other reasons to check work at a distance."""
    marks = [mark for mark in got.check if mark["why"] == "unread"] + ([] if moves else got.kept)
    for found in untouched(story, got.text):
        got.need(
            not any(meets(mark, *found.span(), False) for mark in marks),
            "1.6",
            f"nobody touched {found[0]!r}, and it has a mark",
        )


def well_formed(got: Outcome) -> None:
    ids = [mark["id"] for mark in got.marks]
    got.need(len(set(ids)) == len(ids), "4", f"two places share an ID: {ids}")
    got.need(
        all(0 <= mark["at"] <= mark["at"] + mark["len"] <= len(got.text) for mark in got.marks),
        "4",
        "a mark is outside the text",
    )
    got.need(
        all(mark.keys() >= {"why", "by"} and mark["why"] in WHYS for mark in got.check),
        "4",
        f"malformed `check`: {got.check}",
    )
    starts = [mark["at"] for mark in got.check]
    got.need(starts == sorted(starts), "4", "`check` is not in document order")


def all_are_listed(story: Story, got: Outcome) -> None:
    listing = places(story)
    well_formed(listing)
    missing = {mark["id"] for mark in got.kept if not mark["settled_by"]} - {mark["id"] for mark in listing.kept}
    got.need(not missing, "4", f"`places` lacks {sorted(missing)}")
    for mark in got.check:  # Two standing reverts may mark one spot, which need be listed only once.
        got.need(
            any(meets(other, mark["at"], mark["at"] + mark["len"], True) for other in listing.check),
            "4",
            f"`places` lacks {mark}",
        )


def replicas_agree(story: Story, view: View, revert: str | None) -> None:
    for path in ("", "/places", *([f"/reverts/{revert}"] if revert else [])):
        replies = [story.call(f"{path}?after={view.version}", replica=each) for each in range(len(story.replicas))]
        shown = [[reply.get(key) for key in ("text", "kept", "places", "check")] for reply in replies]
        if any(each != shown[0] for each in shown):
            raise Fault("4", f"the replicas differ on GET …{path}: {shown}")


def redlines_stood(story: Story) -> None:
    seen = [fold(text) for text in story.glimpses]
    for name, run in story.runs.items():
        for passage in story.call(f"/runs/{run}/passages")["passages"]:
            for side in ("original", "written"):
                if not any(fold(passage[side]) in text for text in seen):
                    raise Fault(
                        "1, a passage", f"the redline of {name} has {side} = {passage[side]!r}, which never stood"
                    )


def preview_is_true(before: str, preview: Json, got: Outcome) -> None:
    shown = spliced(
        before, [(hunk["at"], len(hunk["removed"]), hunk["inserted"]) for hunk in reversed(preview["hunks"])]
    )
    got.need(shown == got.text, "2", f"the preview showed {shown!r}")


def settling_is_safe(story: Story, run: str, action: str, texts: tuple[str, str], got: Outcome) -> None:
    """`texts` are those before the revert and after it. `keep` brings the run's deletions back, so they may go."""
    before_revert, reverted = texts
    typed = words(" ".join(new for _, new in story.written_since(run)))  # These may only be spelt like the old words.
    safe = words(story.before_run[run]) & (words(reverted) - typed)
    lost = (safe & words(before_revert) if action == "keep" else safe) - words(got.text)
    got.need(not lost, "2", f"settling deleted {sorted(lost)}, which the text had before the run")
    forms_no_word(story, got, "2")
    for found in untouched(story, reverted):
        got.need(found[0] in got.text, "2", f"settling changed {found[0]!r}, outside its place")
    got.need(action != "leave" or got.text == reverted, "2", "leaving a place changed the text")
