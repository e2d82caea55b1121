# Atoms key by key

The rule is in `crates/retract-model/README.md`. This page says why its middle was replaced. [model-of-reverts.md](model-of-reverts.md) has the counts on unseen seeds.

## The problem

The first rule on slots read an edit *anew* at each key: the page after that key, against the same page without the edit's marks. A row also absorbed earlier edits of its run, and was read again with them.
I shrank and read 66 of the 70 faults of 2,400 stories with every ingredient and 4,000 with none. Those that were the rule's had one root: **the page without an edit is no page that anyone saw.**

| Symptom | How the root gives it | What had been added against it |
| --- | --- | --- |
| A word formed with no race (`variancew`, `un`) | An absorbed edit was read on a page that others had changed since | `keep_apart`, `is_undisturbed`, the four tests of `is_entered` |
| A key changed text far away, so replicas that read only its surroundings differed | Absorbing read a long earlier edit again | Nothing |
| An edit held what it had never seen | Its last key's view stood for all of it | Dates, sight, and asking which key saw a site |
| Two typists held each other's half-typed words | Each was read on a page with the other's letters | `read_apart`, `rows_met`, `is_clear_of` |
| A choice or a site's hold formed a word | Holds pinned marks, and forces decided mark by mark | Four forces, and exceptions to their order |

## Options

| Option | Verdict |
| --- | --- |
| Read the whole row on the view of its first key | On paper only. A key that joins a word which has just returned must hold that word. |
| Let the origin store "same row" | On paper only. It unfreezes the rule for rows, but costs each key a read, and old changes lack it. |
| Untangle: net a chain of two runs' keys, and keep the result if it parts by run | On paper only. With lag neither typist's last key has seen the final words. |
| Part a row for ever once a reviewer has named part of it | On paper only. Versions would only get finer, which is simple, but a Ctrl-Z and its redo would not be exact. |
| **Each key's words are a fixed fact, and atoms add up by striking out the words between** | Built |

Adding up is the first word model's idea, on slots. Every word of an atom then stood on a real page, and a key touches only the words that it ends. Two things had to be new.

**Seams.** Adding up fails when two type in one word, as both do before `days`: each ends the other's last spelling. The cure is not to read either without the other, but to say that the word was never one.
A caret parts words on everybody's page if its row later leaves a blank there. That one sentence replaced three functions, and also gives `calendar days` when a Ctrl-Z lands in the middle of the word.

**Holds on atoms.** An atom is decided whole, at its turn from newest to oldest, and only then holds its ground. So whatever turns it on, a word's hold follows.

## What each step gave

Tuning seeds are below 6,000. Placement was being replaced in the same hour, so whole counts moved for other reasons too. The gains below are therefore counted by cause, in stories that I read.

| Step | Gain, or loss |
| --- | --- |
| Keys as facts, seams, holds on atoms, ties at the first key | All 3 words formed in 4,000 plain stories went, and the key that was not exact. So did 3 of 8 where typing mattered, in which a review had changed a tie. |
| Racing soft spaces show once | 4 of 6 garbled texts in 2,400 |
| No space beside `$` or `£` is part of a value | 3 formed words in 4,400. A colleague's lone `$` had joined the number beside it. |
| A site that was seen in the middle of a word is not held | Its original no longer stays away for a word that is then missing too |
| The last keys between two spaces decide whether both show | 1 garbled text and 1 doubled space in 1,200, with one test for four |
| The same keys decide whether two typists' letters meet | 1 formed word in 2,000, 1 garbled text in 1,500 |
| A soft space goes once a key has seen it gone | 1 parted word in 2,000 |
| Typing back over one value of a long replacement | `will will`, which the judge allows. I found it by comparing the texts of 207 old stories. |

It costs time: a story takes the model about 0.3 s, where it took 0.2, and 0.84 before a key's scene and the last views were kept. It saves no lines.

## Wrong guesses

- **An atom that is again what it was may always have its old date.** Backspacing passes through the spellings that typing did, also another run's. That made half-typed words look finished, and lost holds: about 10 of 800 stories. Only a round trip within one row keeps the date.
- **An atom needs a mark of its own.** Erasing one's own space between two others' words joins them with marks that all cancel. In 9 of 800 stories a key was not exact.
- **A value is in a cut's place if it lies between the cut's flanks.** That depends on where it was put among hidden text: 6 of 2,000. It must have the *same* flanks, or descend from what the cut's edit wrote.
- **A word is forked if more keys ended it than began it.** A later edit of the same word then undid an old mend.
- **A key that put two spaces side by side typed them so.** Every replacement by backspace does that in passing: 7 of 1,800. Only the last key counts.
- **Erasing one's own words counts as removing the surroundings.** It mended nothing, kept 3 originals away in 2,000, and was taken out.
- **A seam lasts as long as its row.** A row can go on hours later, and erase the word that it had joined. A seam now needs each key to start where the last one stopped.
- **A slip is on nobody's page.** It would end the commonest fault left in the rule, a wrong key against a word that a colleague is replacing at that moment (5 in 6,000). But a last letter that is erased a day later looks the same, and would be lost from a word that others built on. Not built.

## A test without the judge

`tests/invariants.rs` plays random keys of three runs in 22 characters, with random reverts of runs and spans. It asks only that a key is its splice, and that every word on the page once stood there, slot for slot.
It found two slips of mine that the judge had not, and the two limits of seams that the README lists. With spans that may part a row inside a word, 29 of 6,000 histories fail; without those, 5 of 8,000, of which three were placement's.

## Later changes

Each came from a story or an older test, and was made in the model and the engine at once. None was counted by itself beyond that story.

| Change | Why |
| --- | --- |
| An atom that acts only because its word was deleted holds no site | `30`, `60`, `90`, deleted, both reverted: `30` stayed away |
| Nor does one whose word its own run went on to change | A key on a revised word forked it, and so woke holds that it had not had. Neither that key nor its undo was exact. I had seen this gap on paper and thought it too rare. The product's judge met it in the second story with settling. |
| A mended letter of one's own takes its writing along, and an old date needs the same marks | Once the origin mended a run's own letters, a held `49.4%` read `494%`, and a typed word was lost |
| A paste holds only the writers of what it supplies, and only words that they wrote in last | It kept others' later changes to those words, and lost a word on an undo |
| Changing a first word that only repeats the original's keeps that word away | `mutual Mutual Compliance`. The rules allow that text, and I first changed the case. The release gets it right, so the case stands. |
| A whole sentence stays away only for two values and a stop | Rule 4, and a test of the old policy |
| Racing letters meet beside 64 characters without a space | Else each racing key in a very long word must be read |

In placing, a splice around its run's older cut was read as its last part only. That missed mends: 7 of 6,500 stories. Returning a word to where a slip had drawn it from,
and deleting a spare space that would part a row, ended 5 stories of about 5,000 in which a review in the middle of a word had misplaced it.
