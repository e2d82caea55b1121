"""Once the run has moved the text, or reverted itself, MCP applies a repeated edit twice, or drops a wanted one."""

from _user import Cases, Firm, Mcp, quote

firm, cases = Firm(), Cases()
mcp = Mcp(firm.urls, firm.agent)
TEXT = "1. Fees. Buyer shall pay within 30 days.\n2. Term. It lasts one year.\n3. Law. Ohio law applies.\n"
RENEWS = "It renews each spring."


def edit(find, replace):
    return "edit", {"edits": [quote(find, replace)]}


def move(**how):
    return "move_clause", how


def trial(name, words, *steps):
    doc = firm.new(TEXT)
    run = mcp.run(doc)
    for tool, arguments in steps:
        reply = mcp.tool(tool, doc, run=run, **arguments)
    cases.check(name, (reply.get("repeated"), firm.text(doc)), firm.text(doc).count(words) == 1)


add, sixty, back = edit("one year.", "one year. " + RENEWS), edit("30 days", "60 days"), edit("60 days", "30 days")
trial("control: a repeat", RENEWS, add, edit("Ohio", "Utah"), add)
trial("a repeat after the sentence moved", RENEWS, add, move(find=RENEWS, after_text="law applies."), add)
trial("control: A, B, A, B", "60 days", sixty, back, sixty)
trial("A, B, A, the clause moves, B", "60 days", sixty, back, move(clause="1", after="3"), sixty)
trial("A, B, the agent's own revert, B", "60 days", sixty, ("revert", {"clause": "1"}), sixty)
cases.end()
