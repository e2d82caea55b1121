"""After 100 restores of a short contract, `places` takes many seconds. After 100 reverts of the same drafts it does not."""

# needs: release

from _peers import call, new, ok, token, up, verdict
from _scale import cpu

P, ADA = up()[0], token("ada")
TEXT = "".join(f"{n}. Fee. The buyer shall pay sum{n} within thirty days of the notice.\n\n" for n in range(1, 71))


def seconds(by_restore):
    doc, original = new(P, ADA, TEXT)
    for draft in range(100):
        edits = [{"find": f"sum{n}", "replace": f"draft{draft}"} for n in range(1 + draft % 7, 71, 7)]
        run = ok(P, ADA, doc + "/edits", {"edits": edits})["run"]
        ok(P, ADA, f"{doc}/runs/{run}/close", {})
        restore = {"edits": [{"restore": original}], "base": ok(P, ADA, doc)["version"]}
        ok(P, ADA, *((doc + "/edits", restore) if by_restore else (doc + "/reverts", {"run": run})))
    assert ok(P, ADA, doc)["text"] == TEXT
    began = cpu(P)
    status, _ = call(P, ADA, doc + "/places", timeout=60)
    return cpu(P) - began if status == 200 else float("inf")


reverts, restores = seconds(False), seconds(True)
print(f"`places` takes {reverts:.2f} s of processor time after the reverts, and {restores:.2f} s after the restores")
verdict(restores > max(2, 10 * reverts))
