"""Lee corrects a line and cuts it, while Kim cuts it as it was. Kim pastes first and then Lee, and it shows twice."""

from _engine import Doc
from _peers import verdict

OLD, NEW = "Fees. Pay in 30 days.\n", "Fees. Pay in 45 days.\n"
doc = Doc(OLD + "Data. Keep backups.\nLaw. English law governs.\n")
lee, kim = doc.open("lee"), doc.open("kim")
doc.swap("lee", "30", "45", run=lee)
doc.swap("lee", NEW, "", run=lee)
doc.swap("kim", OLD, "", run=kim, base=doc.first)
doc.swap("kim", "", OLD, before="backups.\n", run=kim)
doc.swap("lee", "", NEW, before="governs.\n", run=lee)
print(repr(doc.text()))
verdict(doc.text().count("Fees.") != 1)
