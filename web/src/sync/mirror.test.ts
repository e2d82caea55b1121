import { expect, test } from "vitest";
import { changeSet, textOf } from "./changes";
import { Mirror } from "./mirror";

interface Letter {
  key: string;
}

function spelt(letters: Letter[]): string {
  return letters.map(({ key }) => key).join("");
}

test("a caret stays with its own letters, however many answers are held back and whatever others type there", () => {
  for (let seed = 1; seed <= 3000; seed++) {
    let state = Math.imul(seed, 0x9e3779b9) | 1;
    const below = (bound: number) =>
      ((state ^= state << 13), (state ^= state >>> 17), (state ^= state << 5) >>> 0) % bound;
    const keys = () => Array.from({ length: 1 + below(3) }, () => ({ key: "aa "[below(3)]! }));
    const screen = [..."[a a]"].map((key) => ({ key }));
    const [peer, mirror] = [[...screen], new Mirror(textOf(spelt(screen)), "v0")];
    let caret = 1 + below(4);
    for (let edit = below(5); edit >= 0; edit--) {
      for (let other = below(3); other > 0; other--) {
        const [at, theirs] = [1 + below(peer.length - 1), keys()];
        peer.splice(at, 0, ...theirs);
        mirror.patch([{ at, insert: spelt(theirs) }], { version: "theirs" });
      }
      // The peer may put her keys anywhere among the letters that she has not seen.
      const [first, last, own] = [peer.indexOf(screen[caret - 1]!) + 1, peer.indexOf(screen[caret]!), keys()];
      const at = first + below(last - first + 1);
      mirror.predict(changeSet({ from: caret, insert: spelt(own) }, screen.length));
      screen.splice(caret, 0, ...own);
      peer.splice(at, 0, ...own);
      mirror.patch([{ at, insert: spelt(own) }], { version: "hers" }, "edit");
      caret += own.length;
    }
    const correction = mirror.catchUp();
    expect(correction.apply(textOf(spelt(screen))).toString(), `seed ${seed}`).toBe(spelt(peer));
    expect(correction.mapPos(caret, -1), `seed ${seed}`).toBe(peer.indexOf(screen[caret - 1]!) + 1);
  }
});
