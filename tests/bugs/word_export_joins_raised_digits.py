"""`$500<sup>1</sup>` goes out to Word as `$5001`."""

import re

from _peers import verdict
from _word import BODY, Doc, altered, control, lines, parts

TEXT = "Pay $500<sup>1</sup> for CO<sub>2</sub> in 30 days.\n"
doc = Doc(text=TEXT)
sent = doc.send()
control(lines(sent) == ["Pay $5001 for CO2 in 30 days."])
found = re.findall(r'"(\w+script)"/></w:rPr><w:t[^>]*>([^<]*)', parts(sent)[BODY])
listed = doc.take(altered(sent, ("30 days", "45 days")))["not_applied"]
print(found, listed, doc.text())
verdict(found != [("superscript", "1"), ("subscript", "2")] or listed or doc.text() != TEXT.replace("30", "45"))
