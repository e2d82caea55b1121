"""A control whose words are all deleted stays in the redline once all is accepted, where Word shows its placeholder."""

# open: K47

from _peers import verdict
from _word import Doc, control, holders, p, r, settled, word_file

doc = Doc(word_file(p("Pay", f"<w:sdt><w:sdtPr/><w:sdtContent>{r(' Acme')}</w:sdtContent></w:sdt>", " now.")))
doc.cut(" Acme")
control(not holders(doc.export()["docx"], "<w:sdt>"))
verdict(bool(holders(settled(doc.export(since="original")["docx"], True), "<w:sdt>")))
