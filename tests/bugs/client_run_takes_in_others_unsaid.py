"""A quote that the peer places in the present text gives a `version` with others' edits in it, and the reply does not say so.
The client's next whole text then deletes a lawyer's saved sentence, and its next offsets land in other words.
"""

from _peers import give_up
from _user import Cases, Firm, python_client

retract = python_client()
firm, cases = Firm(), Cases()
client = retract.Client(firm.urls, firm.agent)
TEXT = "1. Term. One year.\n2. Fees. Pay within 30 days.\n3. Law. Ohio law applies.\n"
ADDED = " Either party may end it for breach."


def bold(path):
    at = firm.text(path).index("30 days")
    firm.edit(path, {"at": at + 7, "insert": "**"}, {"at": at, "insert": "**"}, who=firm.lawyer)


def move(path):
    firm.edit(path, {"move": {"clause": "2"}, "after": {"clause": "3"}}, who=firm.lawyer)


def trial(name, lawyer, whole):
    path = firm.new(TEXT)
    doc = client.document(path.split("/")[-1])
    with doc.run("x") as run:
        mine = doc.read(at=run.version).text
        firm.type(path, "One year.", 0, ADDED)
        lawyer(path)
        reply = run.replace("within 30 days", "within 60 days")
        reply.saved or give_up(reply)
        mine = mine.replace("within 30 days", "within 60 days")
        wanted = firm.text(path).replace("Ohio", "Utah")
        try:
            if whole:
                run.edit([retract.Rewrite(mine.replace("Ohio", "Utah"))])
            else:
                run.edit([retract.Splice(mine.index("Ohio"), 4, "Utah")])
        except retract.Refused as refusal:
            return cases.check(name, refusal.code, refusal.code == "conflict")
    cases.check(name, (reply.adjusted, firm.text(path)), firm.text(path) == wanted)


for whole in (True, False):
    form = "whole text" if whole else "offsets"
    trial(f"control, {form}", lambda _: None, whole)
    trial(f"the lawyer made two quoted words bold, {form}", bold, whole)
    trial(f"the lawyer moved the clause, {form}", move, whole)
cases.end()
