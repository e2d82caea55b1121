"""A move takes along text that is no part of the clause, lands inside a wrapped sentence, or says "already there" when
it is not.
"""

from _user import Cases, Firm

firm, cases = Firm(), Cases()
flat = lambda text: " ".join(text.split())
CLOSE, TIME = "The parties have read and agree to all of the above terms.", "Time is of the essence."
for name, text, edit, wanted in [
    (
        "control",
        "1. Fees. Pay.\n\n2. Law. Ohio.\n",
        {"move": {"clause": "2"}, "before": {"clause": "1"}},
        "2. Law. Ohio. 1. Fees. Pay.",
    ),
    (
        "the closing paragraph",
        f"1. Fees. Pay.\n\n2. Law. Ohio.\n\n{CLOSE}\n",
        {"move": {"clause": "2"}, "before": {"clause": "1"}},
        "2. Law. Ohio. 1. Fees. Pay. " + CLOSE,
    ),
    (
        "the next clause's heading",
        "1. Fees. Pay.\n\nTermination\n\n2. Notice. Write.\n\n3. Law. Ohio.\n",
        {"move": {"clause": "1"}, "after": {"clause": "3"}},
        "Termination 2. Notice. Write. 3. Law. Ohio. 1. Fees. Pay.",
    ),
    (
        "into a wrapped sentence",
        f"Buyer pays in full. Seller is not\nliable for delay.\n\nNo set-off.\n\n{TIME}\n",
        {"move": {"find": TIME}, "after": {"find": "pays in full."}},
        f"Buyer pays in full. {TIME} Seller is not liable for delay. No set-off.",
    ),
    (
        "not there already",
        f"Buyer pays. Seller ships.\n\n{TIME}\n",
        {"move": {"find": TIME}, "after": {"find": "Buyer pays."}},
        f"Buyer pays. {TIME} Seller ships.",
    ),
]:
    doc = firm.new(text)
    status, reply = firm.attempt(doc, edit)
    now = firm.text(doc)
    after_paragraph = name == "into a wrapped sentence" and "Seller is not liable for delay. " + TIME in flat(now)
    cases.check(
        name,
        (status, reply.get("changed"), now),
        flat(now) == wanted or after_paragraph or name != "control" and 400 <= status < 500 and now == text,
    )
cases.end()
