"""A Word clause's new body takes the place of its heading, if it has as many words and shares half of them.

The clause is "Governing Law" over one sentence, and its new text is "English Law". A text without the heading should keep it.
With `--control` the new text is "English Law applies".
"""

import sys
from urllib.parse import quote

from _peers import end
from _word import Doc, p, word_file

HEADING = '<w:outlineLvl w:val="0"/>'
body = "English Law applies" if "--control" in sys.argv else "English Law"
clauses = [("Governing Law", "To be agreed between the parties."), ("Notices", "They are in writing.")]
doc = Doc(word_file(*(p(title, props=HEADING) + p(words) for title, words in clauses)))
seen = doc.get("/clauses/" + quote("Governing Law"))
read = {"at": seen["clause"]["at"], "len": seen["clause"]["len"]}
doc.edit({"clause": "Governing Law", "text": body, "read": read}, base=seen["version"])
now = doc.view("markdown")
end("" if doc.text().startswith(f"Governing Law\n{body}\n") else f"the contract reads {now!r}")
