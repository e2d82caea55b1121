"""A last clause whose first word is spelt like a month (`3. March-in Rights`, `3. December invoices`, `3. SEP Licences`) is taken
for a date and becomes part of the clause above. A revert of clause 2 then takes back clause 3, a new clause doubles its number, and a
list of ones goes out as 1, 2, 1, 1. With the argument `control` the clause has another title."""

import sys

from _peers import ok, token, verdict
from _word import Doc, P, lines

TITLE = "Step-in Rights" if sys.argv[1:] else "March-in Rights"
TEXT = f"1. Licence. The University grants a licence.\n\n2. Royalties. The Licensee pays 3%.\n\n3. {TITLE}. The Government keeps them for 5 years.\n"
BOT, wrong = token("bot", "agent"), []

doc = Doc(text=TEXT)
run = ok(P, BOT, doc.path + "/runs", {"label": "x"})["run"]
for find, replace in (("3%", "4%"), ("5 years", "9 years")):
    ok(P, BOT, doc.path + "/edits", {"run": run, "edits": [{"find": find, "replace": replace}]})
status, _ = doc.attempt("/reverts", run=run, clause="2")
if "9 years" not in doc.text():
    wrong.append(f"the revert of clause 2 got {status}, and took back clause 3: {doc.text()!r}")

doc = Doc(text=TEXT)
status, reply = doc.attempt("/edits", edits=[{"add_clause": {"text": "Audit. Once a year.", "after": "1"}}])
if f"4. {TITLE}" not in doc.text():
    wrong.append(f"add_clause got {status} and {reply.get('warnings')}: {doc.text()!r}")

doc = Doc(text=TEXT)
read = doc.get("/clauses/2")
rewrite = {"text": "", "clause": "2", "read": {"at": read["clause"]["at"], "len": read["clause"]["len"]}}
status, _ = doc.attempt("/edits", base=read["version"], edits=[rewrite])
if TITLE not in doc.text():
    wrong.append(f"deleting clause 2 got {status}, and deleted clause 3: {doc.text()!r}")

doc = Doc(text=TEXT.replace("\n2.", "\n1.").replace("\n3.", "\n1.") + "\n1. Term. Five years.\n")
if (sent := [line[:2] for line in lines(doc.export()["docx"])]) != ["1.", "2.", "3.", "4."]:
    wrong.append(f"a list of ones goes out as {sent}")
print(*wrong, sep="\n")
verdict(wrong)
