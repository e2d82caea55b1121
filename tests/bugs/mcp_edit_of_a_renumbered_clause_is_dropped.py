"""An agent edits clause 3, a renumbering gives that name to another clause, and the agent reads again and edits the new
clause 3 in the same words. The call has another `version` and means other text, but is dropped as "identical", with
`changed: true`. So is a second move by numbers."""

from _peers import give_up
from _user import Cases, Firm, Mcp, quote

firm, cases = Firm(), Cases()
mcp = Mcp(firm.urls, firm.agent)
TEXT = "1. Scope. All work.\n\n2. Fees. Pay in 30 days.\n\n3. Term. Notice is 30 days.\n\n4. Law. English.\n"


def write(tool, doc, run, **arguments):
    return mcp.tool(tool, doc, run=run, version=mcp.tool("read", doc)["version"], **arguments)


def story(second):
    doc = firm.new(TEXT)
    run = mcp.run(doc)
    write("edit", doc, run, edits=[quote("30 days", "45 days", clause="3")])
    firm.edit(doc, {"add_clause": {"text": "Audit. Buyer may audit.", "after": "1"}}, who=firm.lawyer)
    reply = write("edit", doc, run, edits=[quote("30 days", "45 days", clause=second)])
    return (reply, firm.text(doc)), "Pay in 45 days" in firm.text(doc)


if not story("Fees")[1]:
    give_up("the edit fails by title too")
cases.check("an edit", *story("3"))

doc = firm.new(TEXT)
run = mcp.run(doc)
replies = [write("move_clause", doc, run, clause="3", before="2", renumber=True) for _ in range(2)]
cases.check("a swap, and the swap back", (replies[1], firm.text(doc)), firm.text(doc) == TEXT)

# A retry after another read is still a repeat, as long as the number names the same clause.
doc = firm.new(TEXT)
run = mcp.run(doc)
longer = [quote("30 days", "30 days or more", clause="3")]
for tries in (1, 2):
    replies = [write("edit", doc, run, edits=longer) for _ in range(2)]
    text = firm.text(doc)
    cases.check("a retry", (replies, text), text.count("or more") == tries and replies[1]["repeated"])
    firm.edit(doc, {"add_clause": {"text": f"Audit {tries}. Buyer may audit.", "after": "1"}}, who=firm.lawyer)

doc = firm.new(TEXT)
run, version = mcp.run(doc), mcp.tool("read", doc)["version"]
replies = [
    mcp.tool("move_clause", doc, run=run, version=version, clause="3", before="2", renumber=True) for _ in range(2)
]
cases.check("a move's retry", replies, replies[1]["repeated"] and "2. Term" in firm.text(doc))
replies = [write("move_clause", doc, run, clause="Law", before="Scope", renumber=True) for _ in range(2)]
cases.check(
    "a move by titles, twice", (replies, firm.text(doc)), firm.text(doc).startswith("1. Law. English.\n\n2. Scope")
)
cases.end()
