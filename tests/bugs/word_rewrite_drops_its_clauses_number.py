"""Rewriting a Word clause as `2. [Reserved]` takes its number away, so every later clause gets another."""

from _peers import token, verdict
from _user import Mcp
from _word import Doc, P, clause, control, p, word_file

agent = Mcp([P["url"]], token("drafter", "agent"))
FILE = word_file(
    clause("Fees"),
    p("Pay in 30 days."),
    clause("Exclusivity"),
    p("The Buyer buys from nobody else during the term."),
    clause("Law"),
    p("English law applies."),
)


def keeps_numbers(new):
    doc = Doc(FILE)
    before, seen = doc.view(), agent.tool("read", doc.path, clause="2")
    done = agent.tool(
        "rewrite_clause", doc.path, run=agent.run(doc.path), clause="2", text=new, version=seen["version"]
    )
    print(done.get("error", "saved"), done.get("warnings"), repr(doc.view()))
    return "error" in done or doc.view() == before.replace(seen["text"], new)


control(keeps_numbers("2. Freedom\nEach side may deal with others."))
got = [keeps_numbers("2. [Reserved]"), keeps_numbers("2. Freedom\nEach side may deal with others.\nAlways.")]
verdict(not all(got))
