"""An MCP call that is repeated unchanged, as the server advises after a timeout, is applied again if the run has made
another edit since.
"""

from _peers import give_up
from _user import Cases, Firm, Mcp, quote

firm, cases = Firm(), Cases()
mcp = Mcp(firm.urls, firm.agent)
TEXT = "1. Fees. Pay within 30 days.\n2. Term. One year.\n3. Law. Ohio.\n"


def trial(name, tool, arguments, then, meanwhile):
    doc = firm.new(TEXT)
    run = mcp.run(doc)
    mcp.tool(tool, doc, run=run, **arguments).get("changed") or give_up(
        "the first call"
    )  # Its reply is the one that gets lost.
    mcp.tool("edit", doc, run=run, edits=then).get("changed") or give_up("the second call")
    meanwhile(doc, run)
    before = firm.text(doc)
    mcp.tool(tool, doc, run=run, **arguments)
    cases.check(name, firm.text(doc), firm.text(doc) == before)


lawyer = lambda *words: lambda doc, run: firm.edit(doc, quote(*words), who=firm.lawyer)
adds, sixty, law = (
    [quote("30 days.", "30 days. Interest is 5% a year.")],
    [quote("30 days", "60 days")],
    [quote("Ohio", "Utah")],
)
trial("control", "edit", {"edits": adds}, law, lambda *_: None)
trial("a lawyer corrected the new sentence", "edit", {"edits": adds}, law, lawyer("5%", "4%"))
trial(
    "a lawyer wrote the old words elsewhere",
    "edit",
    {"edits": sixty},
    law,
    lawyer("One year.", "One year. Notice is 30 days."),
)
trial(
    "a reviewer took that clause back",
    "edit",
    {"edits": sixty},
    law,
    lambda doc, run: firm.revert(doc, run, clause="1"),
)
trial(
    "a move, and then the renumbering",
    "move_clause",
    {"clause": "3", "before": "2"},
    [quote("3. Law", "2. Law"), quote("2. Term", "3. Term")],
    lambda *_: None,
)
# The same guess fails the other way: a wanted third edit is taken for a repeat, and dropped.
doc = firm.new("1. Fees. Pay within 30 days.\n2. Term. Notice is 30 days.\n")
run = mcp.run(doc)
first = [quote("30 days", "60 days", clause="1")]
mcp.tool("edit", doc, run=run, edits=first)
mcp.tool("edit", doc, run=run, edits=[quote("60 days", "30 days", clause="1"), quote("30 days", "60 days", clause="2")])
reply = mcp.tool("edit", doc, run=run, edits=first)
cases.check(
    "A to B, to A, to B", firm.text(doc), "Pay within 60" in firm.text(doc) or "error" in reply or not reply["changed"]
)
cases.end()
