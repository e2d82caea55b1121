"""Emphasis beside a digit, and a link to a relative address, go out to Word with their Markdown signs."""

# open: word3-5

from _peers import verdict
from _word import Doc, control, lines

MARKED = {
    "__Clause 19__ applies.": "Clause 19 applies.",
    "See [terms](docs/terms), [these](../a) and the [License](LICENSE).": "See terms, these and the License.",
    "*Note*1 and (*see note*2) apply.": "Note1 and (see note2) apply.",
    "*Pay rate*12 a year* now.": "Pay rate*12 a year now.",
}
TYPED = ["On [date](dd/mm/yyyy) [Buyer](and/or) pays rate*12*uplift.", "See Exhibit [A](a), [*] and x*2."]


def sent(all_lines: list[str]) -> list[str]:
    print(out := lines(Doc(text="\n\n".join(all_lines)).export()["docx"]))
    return out


control(sent(TYPED) == TYPED and sent(["See [terms](./docs/terms)."]) == ["See terms."])
verdict(sent(list(MARKED)) != list(MARKED.values()))
