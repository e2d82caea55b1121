"""A numbered paragraph counts in the list that it is moved into, by name, by offsets or in a rewrite. It must read alike in the
document, in each export and when that returns, and as before once the move is rejected or taken back."""

from _lists import LISTS, part
from _peers import verdict
from _word import LEVEL, NUMBERING, Doc, clause, p, settled, told, word_file

LETTERS = "".join(
    f'<w:abstractNum w:abstractNumId="{n}">{LEVEL % (0, *look)}</w:abstractNum>'
    for n, look in [(3, ("lowerLetter", "(%1)")), (4, ("lowerLetter", "(%1)")), (5, ("upperLetter", "%1."))]
)
ALL = LETTERS + LISTS + "".join(f'<w:num w:numId="{n}"><w:abstractNumId w:val="{n}"/></w:num>' for n in (3, 4, 5))
TWO = [*part(1, "Scope.", "Fees."), p("SCHEDULE"), *part(2, "Rates.", "Staff.")]
ITEMS = [
    *part(1, "Scope."),
    clause("goods;", num=3),
    clause("works;", num=3),
    *part(1, "Fees."),
    clause("rent;", num=4),
]
RECITALS = [clause("Buyer buys.", num=5), clause("Seller sells.", num=5), p("TERMS"), *part(1, "Scope.", "Fees.")]


def by_name(what, **where):
    return lambda doc: doc.edit({"move": {"find": what}, **{side: {"find": it} for side, it in where.items()}})


def by_offsets(doc):
    read = doc.get()
    return doc.edit({"move": {"at": 0, "len": 7, "to": read["text"].index("Staff")}}, base=read["version"])


def by_rewrite(doc):
    return doc.edit({"text": "Fees.\nSCHEDULE\nRates.\nScope.\nStaff.\n"}, base=doc.get()["version"])


def and_add(doc):
    run = by_name("Scope.", after="Staff.")(doc)["run"]
    return {**doc.edit({"add_clause": {"text": "Tools.", "after": "Scope"}}), "first": run}


def is_right(body, move, wanted, numbering=ALL):
    doc = Doc(word_file(*body, numbering=numbering))
    before, reply = doc.view(), move(doc)
    view, redline = doc.view(), doc.send(since="original", confirm=True)
    views = [Doc(doc.export()["docx"]).view(), *(Doc(settled(redline, accept)).view() for accept in (True, False))]
    returned = [it for kind, it in told(doc.take(redline)).items() if kind != "warnings"]
    for run in filter(None, [reply["run"], reply.get("first")]):
        doc.post("/reverts", run=run)
    print(repr(view), views == [view, view, before] or views, returned, doc.view() == before)
    return [view.replace("\n", " ").strip(), *views, doc.view()] == [wanted, view, view, before, before] and not any(
        returned
    )


JOINED = "1. Fees. SCHEDULE 1. Rates. 2. Scope. 3. Staff."
CASES = [
    (TWO, by_name("Scope.", after="Rates."), JOINED),
    (TWO, by_offsets, JOINED),
    (TWO, by_rewrite, JOINED),
    (TWO, by_name("Scope.", after="Rates."), JOINED, NUMBERING),
    (TWO, by_name("Scope.", before="Rates."), "1. Fees. SCHEDULE 1. Scope. 2. Rates. 3. Staff."),
    (TWO, by_name("Staff.", after="Fees."), "1. Scope. 2. Fees. 3. Staff. SCHEDULE 1. Rates."),
    (TWO, and_add, "1. Fees. SCHEDULE 1. Rates. 2. Staff. 3. Scope. 4. Tools."),
    (ITEMS, by_name("goods;", after="rent;"), "1. Scope. (a) works; 2. Fees. (a) rent; (b) goods;"),
    # A clause's own items are no list for another clause.
    (
        [*part(1, "Term."), *ITEMS],
        by_name("Term.", after="rent;"),
        "1. Scope. (a) goods; (b) works; 2. Fees. (a) rent; 3. Term.",
    ),
    (RECITALS, by_name("Fees.", after="Seller sells."), "A. Buyer buys. B. Seller sells. C. Fees. TERMS 1. Scope."),
]
verdict(not all(is_right(*case) for case in CASES))
