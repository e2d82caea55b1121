"""LibreOffice saves a symbol as a letter of its font, and that comes back as their silent edit."""

from _peers import verdict
from _word import Doc, altered, control, p, r, symbol, word_file

LESS = symbol("Symbol", "F03C")
doc = Doc(word_file(p("Sales are ", LESS, " 5.")))
sent = doc.send()
control(not doc.take(sent, dry_run=True)["runs"])
verdict(bool(doc.take(altered(sent, (LESS, r("\uf03c", '<w:rFonts w:ascii="Symbol" w:hAnsi="Symbol"/>'))))["runs"]))
