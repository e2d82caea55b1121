"""After `run.rewrite` of one clause, the run's base has taken in a lawyer's sentence elsewhere, and nothing says so.
The next whole text or offsets, made from the run's own copy, delete it or land in another word.
"""

from _user import Cases, Firm, python_client

retract = python_client()
firm, cases = Firm(), Cases()
client = retract.Client(firm.urls, firm.agent)
TEXT = "1. Term. One year.\n\n2. Fees. Pay in 30 days.\n\n3. Law. Ohio.\n"
for by_clause in False, True:
    for form in "whole text", "offsets":
        path = firm.new(TEXT)
        doc = client.document(path.split("/")[-1])
        run = doc.run("x")
        firm.type(path, "One year.", 0, " It never renews.")
        reply = run.rewrite(doc.clause("3"), "3. Law. Utah.") if by_clause else run.replace("Ohio", "Utah")
        mine = TEXT.replace("Ohio", "Utah")
        edit = (
            retract.Splice(mine.index("30"), 2, "60")
            if form == "offsets"
            else retract.Rewrite(mine.replace("30", "60"))
        )
        try:
            run.edit([edit])
        except retract.Refused:
            continue
        got = firm.text(path)
        cases.check(
            f"{form}, by_clause={by_clause}, adjusted={reply.adjusted}",
            got,
            "It never renews." in got and "in 60 days" in got,
        )
cases.end()
