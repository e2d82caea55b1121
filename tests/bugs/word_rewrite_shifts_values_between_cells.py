"""A rewrite that changes two cells of a Word table puts both values in one cell, and empties the other."""

from _peers import token, verdict
from _user import Mcp
from _word import Doc, P, clause, control, p, row, shape, table, word_file

agent = Mcp([P["url"]], token("drafter", "agent"))


def freight(buyer, seller):
    costs = table(row("Cost", "Buyer", "Seller"), row("Freight", "$20", "Nil"), row("Duty", "$5", "$7"), columns=3)
    doc = Doc(word_file(clause("Costs. These apply."), costs, p("Tax is extra."), clause("Law. English.")))
    seen = agent.tool("read", doc.path, clause="1")
    new = seen["text"].replace("$20\nNil", f"{buyer}\n{seller}")
    done = agent.tool(
        "rewrite_clause", doc.path, run=agent.run(doc.path), clause="1", text=new, version=seen["version"]
    )
    out = doc.export()
    print(done.get("error", "saved"), shape(out["docx"])[1][1], out["warnings"])
    return None if "error" in done else shape(out["docx"])[1][1][1:]


control(freight("Nil", "Nil") == [["Nil"], ["Nil"]] and freight("$20", "$30") == [["$20"], ["$30"]])
verdict(freight("Nil", "$30") not in (None, [["Nil"], ["$30"]]))
