"""One call of `paragraphs` on a text of 5 million short lines ends a peer that may use 2 GiB."""

from _peers import call, new, token, up, verdict

p, ada = up()[0], token("ada")
doc, _ = new(p, ada, "a\n" * 5_000_000)
whole, part = (call(p, ada, doc + path) for path in ("/paragraphs", "/paragraphs?end=1000"))
print(whole[0], part[0])
verdict(whole[0] != 413 or len(part[1].get("paragraphs", [])) != 500)
