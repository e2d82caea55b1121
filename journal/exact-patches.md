# The editor is told where its keys went

The code is `web/src/sync/{mirror,session,outbox}.ts`, `retract-service/src/live/`, and `exact.rs` and `rules/named_cut.rs` in
`retract-text`. [editor-sync.md](editor-sync.md) has the chain of requests that this builds on.

## The problem

An answer's patches apply to the peer's text. The editor shows another text: the one at its own change. It worked out the way between
the two by trying both orders for ties, then by a diff. Six marked tests showed four faults, and all had this cause.

| Fault | What was guessed |
| --- | --- |
| After a dropped socket the caret jumped into a colleague's sentence that began with the same word | A resent edit's answer has no patches, so a diff said which `The` was hers |
| A Ctrl-Z stayed off the screen while one typed on, and the retyped number got a false `merged` mark | Its effect came only mixed with others' changes, and those had to wait |
| Keys just where a Ctrl-Z restored text counted as having seen a colleague's new number | They were moved past everything, to get past the Ctrl-Z |
| A cut behind an unanswered paste ended as a copy | The paste's text was refitted to what the cut took, from a memory that a reload lost |

## The design

The peer steps a checkout and watches the slots. `own` leads from the base to the change, and `rest` from there to the mirror. The
screen is then always a named version with drafts on top. It takes `own` at once, and `rest` only if no line with a draft is touched.

A paste names its cut. The editor knows the paste by the length and a hash of the cut text, so it stores no deleted words.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| When are the lists made? | As the answer is sent; or with the write | With the write, where the time counts against the author's share. The answer then remembers the version that `rest` leads to, and leaves just as the mirror is there. A repeated answer used to wait for the end of the turn, by when the mirror had moved on. |
| A replay of 500 requests | `rest` for each, which is 500 times the backlog; a request of its own for `rest`, which costs a round trip; a flag | The flag `more`. Only the last of a chain gets `rest`. |
| A base over 30,000 changes back | Make `rest` on a copy, off the loop | Not built. The answer would have to come after later changes. It says `rest_omitted`, the drafts keep their base, and a diff moves only the caret. A welcome is a whole text at that distance anyway. |
| What does a cut take that a paste's answer has parted? | Widen the cut in the editor; or let the paste bring what lies between | The paste. A cut that is never pasted must not delete a word that its author has not seen. The engine already carried older text in a cut's hole, so this took no new rule. |

## Measured

A model peer races the editor on 1,500 seeds, with everyone typing `a` and spaces at one spot, and sockets that drop. The caret is
judged by slot (`races.test.ts`).

| The editor | Seeds that fail | With Ctrl-Z |
| --- | --- | --- |
| With `own`, and a diff in place of `rest` | 68 | 122 |
| With both | 0 | 0 |

The engine's side, in microseconds: one key in 56,000 characters, crossed by 20 typists. Three runs each, on a busy machine, with the
engine optimised and its assertions on.

| Changes that crossed | The edit | Its `rest` | Patches in it |
| --- | --- | --- | --- |
| 0 | | None is made | |
| 1 | 3.0 to 3.7 | 1.2 | 1 |
| 20 | 9.4 to 9.7 | 8.5 to 8.9 | 20 |
| 600 | 16 to 28 | 27 to 34 | 20 |
| 10,000 | 527 to 575 | 240 to 280 | 20 |

So a crossed key costs the engine up to about twice as much, for editors only. The editor's sync code lost 170 lines net.

## What I got wrong

- **Applying `own` at once is not always right.** During an input method's composition it made Chromium commit the half-composed
  letter, which an old browser test caught. And a change set cannot carry waiting keys along with text that a Ctrl-Z moves. In both
  cases the keys go on from the version before the Ctrl-Z, and it arrives later in `rest`.
- **A key's slot is not always where its splice says.** My first engine test failed on seed 71: an `a` typed at offset 29 of a row of them
  was written at 22. The text is the same, so `own` is rightly absent, and the caret belongs to the slot before it in that version.
- **The first browser race proved little.** It asked only that each typist's letters stay in order, and the released editor passed both
  seeds. It now also asks that they stay together.

## What is still compared

- Keys typed inside a paste that then arrives changed. No version holds the paste as it was spelt, so a diff of those words places them.
- The caret, after a peer has lost the version on screen or is too far from it.
- A cut that had to mend Markdown marks is more than a deletion, so its paste names nothing, and the engine matches its text as before.
- A resting caret in text that a colleague cuts and later pastes (`editor/carry.ts`).

## What it costs the user

On a slow line, others' edits to the paragraph that one is typing in wait for a pause of one round trip. Before, only edits to the
same or the next word did.
