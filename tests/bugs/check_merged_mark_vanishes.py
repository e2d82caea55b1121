"""Two racing edits form a word, which is marked `merged`. After two more edits near it the mark is gone, though nobody
settled it or touched the word.
"""

from _peers import new, ok, token, up, verdict

p = up()[0]
ann, bob, lost = token("ann"), token("bob"), 0
for _ in range(12):  # It depends on the order of the changes' names
    doc, base = new(p, ann, "Buyer pays all agreed late fees monthly.\n")

    def edit(who, base, **splice):
        ok(p, who, doc + "/edits", {"base": base, "edits": [splice]})

    def marked():
        return [c["text"] for c in ok(p, ann, doc + "/places")["check"] if c["why"] == "merged"]

    edit(ann, base, at=22, insert="annual ")
    edit(bob, base, at=21, delete=5)
    seen, before = ok(p, ann, doc), marked()
    edit(bob, base, at=15, insert="the ")  # Bob's second edit from the same read
    edit(ann, seen["version"], at=seen["text"].index(" monthly"), insert=" due")
    text, after = ok(p, ann, doc)["text"], marked()
    if not all(word in text for word in ("the", "annual", "due")) or "late" in text:
        print("an edit is missing:", repr(text))
        verdict(True)
    lost += "agreedannual" in text and "agreedannual" not in after
print(f"{text!r}: marked at first {before}, and unmarked at the end in {lost} of 12 documents")
verdict(lost)
