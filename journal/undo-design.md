# The undo

> **Partly replaced.** Levels and the rule of what shows stand. The first edit rules gave way to [claims](claims.md).

## The problem

Take back one run and leave everyone else's work, on any peer, in any order of arrival. Editors that restore text by
inserting copies double it when two reviewers revert at once, and show `3045` when a lawyer has overwritten the agent's
number. Their replicas agree on those answers, so agreement tests do not see them. We took the 51 cases in
`tests/cases.toml` as the definition of right.

## The shape

The shape was given to us, and we kept it: characters keep their identity, a revert raises a level on a target, one
small rule decides visibility, and all judgement happens once, at an edit's origin, and is written into the change.

We measured what each part of that judgement is worth by switching it off and playing the 51 cases on the engine.

| Switched off | Cases that fail |
| --- | --- |
| Nothing | 0 |
| Narrow | 2 |
| Place (new text goes straight after the visible character) | 18 |
| Cover | 22 |
| Only the links between covers | 1 |
| Keep | 4 |
| Retype | 4 |
| All five | 35 |

## Deciding visibility: counts or the rule

The usual way is a counter per fragment, raised by each deleter and lowered by each revert. With keeps, a step's effect
on the counter depends on the state of other operations at that moment, and a revert flips thousands at once. We could not
convince ourselves of an order that is always right, so we did not build it.

Instead each fragment has a short list of marks, and after any change of standing the rule is simply evaluated again on
the fragments concerned. That is idempotent, so order stops mattering, and only real flips become patches. The same
step serves reverts, undos, previews, Ctrl-Z and edits at an old base. It matched an independent oracle on the first
run. Its weakness is a slot that is deleted and restored by thousands of different runs, whose list is then that long.

A row of backspaces shares one mark, from which each slot's operation follows by arithmetic. Without that, every erased
character would be a fragment.

## One spot overwritten 10,000 times

Each overwrite must cover all the earlier texts, or reverting the earlier authors brings one back. Listing them is quadratic.

| Option | Verdict |
| --- | --- |
| A range in document order | Small to send, but applying it still visits every fragment in it: quadratic time. |
| Cover only the last few generations | Linear and simple, and wrong: take back two authors who alternated, and the original shows beside the lawyer's text. |
| **List what the overwritten run deleted, and link to what it covered** | Chosen. A cover acts while its operation is in effect or any heir's cover acts. A flip travels down the links only as far as it changes something. |

The test for this failed at first, with `3045`, and not because of the links. Two authors took turns at one spot, so each
one's edits looked like a single long burst, whose idea of "the text I found" was thousands of edits old. A burst now ends
when someone else removes what it typed last.

## The policy, without scanning

The reference policy looks at the whole document for each key. Ours reads outwards from the edit on demand and gives up
after 48 breaks in numbering or 16,384 characters of text that the burst has not touched. Giving up means covering
less, so the old text comes back, which is the safe side. A key that only carries on typing reads nothing.

Retype turned out too narrow. It took back a burst that added up to nothing, but generated traffic showed that most
lost originals came from bursts that added up to *less than they had claimed on the way*: one backspace too far and the
space typed again, or a slip typed over the agent's word and erased. The cover had been written at the worst moment and
stayed. Such a burst now takes itself back and says again what it adds up to. [realistic-traffic.md](realistic-traffic.md)
has the counts.

## Words that nobody wrote

Flagging newer letters that touch a removed letter misses words made by a restored space, or by a concurrent deletion.
We ask the question directly instead. At each place that the revert touched, each present word is compared with the same
spot in two other readings of the slots: before anyone else came, and with the revert lifted. A word that is in neither
is reported. Places where nobody else has been are skipped by a look at the clocks.

Our first plan compared sets of words over a whole tangled region. On paper it already gave false alarms, since one
"before" time cannot fit several edits of the run, so the comparison is per word.

## Two departures from the reference model

- Ctrl-Z and a reviewer's revert of the same edits have separate levels. With one level, an author's redo would lift the
  reviewer's revert.
- A keep that excuses a cover also holds against that cover's heirs, since they act through it. This shows only when the
  keep and the heir are concurrent, and it errs towards showing what a person kept.

## What restating broke

A restatement withdraws earlier edits by a level, and levels do not depend on whether the edit that wrote them is in
effect. So Ctrl-Z of that keystroke, or a revert of a span that held it but not the edits before it, left those withdrawn:
`60` overwritten by `45`, `45` erased, the erasure alone taken back, and the text was `60`. The editor's random test and
the simulator each found one half. Making the withdrawal conditional would have changed the replicated rule, and would
revive a burst whenever its restatement is itself restated. Instead such a revert also lifts the withdrawal, and its undo
puts it back. Our first version of that lifted withdrawals that were already lifted, so that the undo was not exact; it
passed the 600 seeds of the test suite and failed about one in 2,000.

## Spans among edits that share a base

An agent may send many edits that all name one base. They are then siblings, and history holds no order among them. A
span between two of them goes by the order in which they reached the peer, which is the order sent unless a link failed.
Two things went wrong with that.

- Two peers could read one span as different edits, and their concurrent reverts then needed an undo each. A span's revert
  now notes its two ends, and an undo lifts the concurrent reverts that noted the same. Ordering siblings by hash would be
  the same everywhere, but would take back edits that the reviewer never meant.
- A run listed as its `first` and `last` the least and the greatest of the siblings' names, and a span with those ends meant
  the whole run. A reviewer who named two edits from their receipts hit that pair by chance, one time in twelve among four
  edits, and lost the others too. We saw it only because the test for the first bug had random nonces and failed on its
  third run. Such a run now lists its opening as `first`, which no edit's receipt names.

## Long originals

"Put the original back" keeps the original characters, so that two at once have the effect of one. An excuse could follow
the keep of one character only, so the change cost tens of bytes a character, and over 20,000 characters we inserted a copy,
which could double. An excuse now holds for a whole span, and 100,000 characters take under 400 bytes.

The test for that found a worse fault. The policy looks 16,384 characters and 48 breaks to each side, and took the edge of
that window for a line's end. So when a lawyer overwrote an agent's paragraph, only the end of a long original was covered,
and the revert brought back its beginning, cut in mid-word. Forty-eight breaks is a paragraph with two dozen changed words.
Generated traffic could not find this, since its originals are imported in one piece. The window now grows with the
overwritten text, and an original that still reaches its edge is not covered at all.
