"""One request writes `10<sup>6</sup>`, and its second edit adds a word after that. The word is raised too.

In the control they are two requests.
"""

from _peers import verdict
from _word import Doc, clause, control, r, word_file

EDITS = [{"find": "low", "replace": "10<sup>6</sup>"}, {"find": "106", "replace": "106 dollars"}]


def is_raised(*requests):
    doc = Doc(
        word_file(clause("It has 5 m", r("2", '<w:vertAlign w:val="superscript"/>'), "."), clause("The cap is low."))
    )
    print([doc.attempt("/edits", edits=it)[0] for it in requests], repr(doc.view()))
    return "dollars</sup>" in doc.view()


control(not is_raised(EDITS[:1], EDITS[1:]))
verdict(is_raised(EDITS))
