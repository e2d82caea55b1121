"""A keyed create from a Word file with tracked changes, sent again to a peer of the other release, has those changes twice."""

# needs: last

from _cluster import init, ready, safe, server, start
from _peers import LAST, R, end, ok, token
from _word import Doc, deleted, inserted, p, symbol, word_file

key = init("mixed")
ada, ops, peers = token("ada", key=key), token("ops", "admin", key=key), [server(n, key=key) for n in range(11, 16)]
for index, peer in enumerate(peers):
    start([peer], peers, binary=LAST if index % 2 else R)
ready(*peers)
safe(peers[0], 5, ops)

commented = Doc(word_file(p("The Seller is ", inserted("not "), "liable.")))
commented.post("/comments", find="Seller", text="Who?", shared=True)
RETYPED = inserted("4") + inserted(deleted("5").replace("Bob", "Kim")) + inserted("8").replace("Bob", "Kim")
FILES = [
    commented.export(since="original")["docx"],
    word_file(p("Pay in ", deleted("30"), RETYPED, " days.")),
    word_file(p("Sales are ", inserted("not "), symbol("Symbol", "F03C"), " 5.")),
]
wrong = []
for number, docx in enumerate(FILES):
    for first in (0, 1):
        seen = []
        for peer in peers[first:] + peers[:first]:
            doc = (
                "/docs/"
                + ok(peer, ada, "/docs", {"title": "t", "key": f"{number} {first}", "docx": docx, "from": "Acme"})["id"]
            )
            safe(peer, 5, ops)
            lists = [("/runs", "runs"), ("/comments", "comments"), ("/versions", "versions")]
            seen.append((ok(peer, ada, doc)["text"], *(len(ok(peer, ada, doc + path)[name]) for path, name in lists)))
        print(set(seen))
        wrong += [f"file {number} differs after a retry"] * (len(set(seen)) > 1 or seen[0][0] != Doc(docx).text())
end(", ".join(wrong))
