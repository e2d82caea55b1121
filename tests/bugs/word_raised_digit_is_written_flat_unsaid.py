"""An edit says `10<sup>6</sup>`. The nearest raised character is in a link or a content control. The edit gets 200 with no
warning, and the text and the export say `106`, although another clause has a plain raised character too.

In the control the nearest is in neither.
"""

from _peers import verdict
from _word import Doc, clause, control, r, word_file

RAISED = '<w:vertAlign w:val="superscript"/>'


def is_flat(wrapper):
    first = clause("See the tariff", wrapper % r("1", RAISED), ". The cap is low.")
    doc = Doc(
        word_file(
            first, clause("Rent is due."), clause("It has 5 m", r("2", RAISED), "."), links=["https://x.example/"]
        )
    )
    status, reply = doc.attempt("/edits", edits=[{"find": "low", "replace": "10<sup>6</sup> dollars"}])
    print(status, reply.get("warnings"), repr(doc.view()))
    return status == 200 and "10<sup>6</sup>" not in doc.view()


control(not is_flat("%s"))
LINK, CONTROL = '<w:hyperlink r:id="link0">%s</w:hyperlink>', "<w:sdt><w:sdtPr/><w:sdtContent>%s</w:sdtContent></w:sdt>"
verdict(is_flat(LINK) | is_flat(CONTROL))
