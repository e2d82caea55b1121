"""If an agent's later run inserts or deletes a line equal to one of an earlier run, reverts of the two runs take back
the wrong edits.
"""

from _engine import Doc, differs
from _peers import verdict

BLANK = "Intentionally left blank.\n"
TEXT = "Schedule 1\n" + BLANK + "Schedule 2\n"


def play(name, taken, want):
    doc, runs = Doc(TEXT), []
    for edit in ((len(TEXT), 0, BLANK), (len("Schedule 1\n"), len(BLANK), "")):
        runs.append(doc.open("agent"))
        doc.edit("agent", *edit, run=runs[-1])
        doc.post("agent", f"/runs/{runs[-1]}/close", {})
    done = doc.revert(run=runs[taken])
    bad = differs(name, doc.text(), want)
    print("  kept", done["kept"], "check", done["check"])
    return bad


verdict(
    any(
        [
            play("the run that only inserted a line is taken back", 0, "Schedule 1\nSchedule 2\n"),
            play("the run that only deleted a line is taken back", 1, TEXT + BLANK),
        ]
    )
)
