"""An agent edits clause 2 by MCP, reads again and repeats the call. A lawyer has meanwhile given clause 2 a wider title, and its
old title to a sub-clause. The words are still in clause 2, but the edit is made twice: `30 days or more or more`.

In the control the sub-clause gets another title.
"""

from _peers import give_up
from _user import Cases, Firm, Mcp, quote

firm, cases = Firm(), Cases()
mcp = Mcp(firm.urls, firm.agent)


def story(title):
    doc = firm.new("# 1. Scope\n\nAll work.\n\n# 2. Term\n\nNotice is 30 days.\n")
    run, edits = mcp.run(doc), [quote("30 days", "30 days or more", clause="2")]
    mcp.tool("edit", doc, run=run, version=mcp.tool("read", doc)["version"], edits=edits)
    firm.edit(doc, quote("Term\n\nNotice", f"Term and ending\n\n## 2.1 {title}\n\nNotice"), who=firm.lawyer)
    mcp.tool("edit", doc, run=run, version=mcp.tool("read", doc)["version"], edits=edits)
    return firm.text(doc), firm.text(doc).count("or more") == 1


if not story("Length")[1]:
    give_up("the control")
cases.check("the old title is a sub-clause's", *story("Term"))
cases.end()
