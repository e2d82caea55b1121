"""An agent edits clause 3 by MCP, reads again and repeats the call. A lawyer has meanwhile changed the clause's title or one of
its first words. It is the same clause with the same number, but the edit is made twice: `30 days or more or more`.

In the controls the lawyer changes another clause.
"""

from _peers import give_up
from _user import Cases, Firm, Mcp, quote

firm, cases = Firm(), Cases()
mcp = Mcp(firm.urls, firm.agent)
TITLED = "1. Scope. All work.\n\n2. Fees. Pay at once.\n\n3. Term. Notice is 30 days.\n"
PLAIN = "1. The Seller does all work.\n\n2. The Buyer shall pay at once.\n\n3. Either party gives notice of 30 days.\n"


def story(text, change):
    doc = firm.new(text)
    run = mcp.run(doc)
    edits = [quote("30 days", "30 days or more", clause="3")]
    mcp.tool("edit", doc, run=run, version=mcp.tool("read", doc)["version"], edits=edits)
    firm.edit(doc, change, who=firm.lawyer)
    mcp.tool("edit", doc, run=run, version=mcp.tool("read", doc)["version"], edits=edits)
    return firm.text(doc), firm.text(doc).count("or more") == 1


if not all(story(text, quote("at once", "in cash"))[1] for text in (TITLED, PLAIN)):
    give_up("the control")
cases.check("a new title", *story(TITLED, quote("Term", "Duration")))
cases.check("a word of an untitled clause", *story(PLAIN, quote("Either", "Each")))
cases.end()
