# Changes of earlier releases under the rule for words

## The problem

Releases ab9a881, 099a588 and ff5ea87e stored what an edit holds as claims, and guarded words with soft spaces. The rule for words derives both. At the switch, one new
run had the whole document read by words, with claims ignored and every soft space shown. A stored version of ff5ea87e's fixture read `unlimite d` and `New York la`.

Two demands pull against each other. Stored texts never change, also where a release left `paidknown`. And a new revert of that same run must give `paid known`.

## The options

| Option | Verdict |
| --- | --- |
| A second checkout of the released changes alone, as an oracle | Not built. It doubles the memory and the time to open of every upgraded document. |
| Compare the two rules word by word, and keep the release's word until a new step turns something in it | Not built. A site of several words then goes over in part: `30 days 3 months`. A key that joins two words also changes which are kept. |
| Keep each mark on which the rules differ, until the rule for words changes its mind about it | Not built. It needs a second pass of holds for each version. And a new key can change that mind through a chain of holds, so keys would not be exact. |
| The origin of a new edit writes down what it saw | Not built. It is code in every key's path, and does nothing for reverts. |
| **Claims are pins, and a released edit's derived holds are idle while it and the held mark are both as the release left them** | Built. `released/mod.rs` has it in five sentences. An edit turns nothing, so it is exact by construction. |

Three things make it small.

- **A version with only released changes is never read by words.** No released change has seen a newer one, so a checkout steps over the newer ones first on its way back, and last on its way forward. Past versions so cost what they did.
- **A claim is translated into marks.** A keep holds the writer's mark, an excuse holds a cutter's off, and a cover holds the last cut before it, or else the writer's mark off. New edits then see the page that their authors saw, and hold it in the ordinary way.
- **Standings of any version come from `history/past.rs`,** which shares the rules for links with the checkout. A claim can rest on a Ctrl-Z, a release, an heir or an outvoted choice far outside the region.

Old mends needed nothing: a release withdrew the mended keys, which the rule reads as restated.

New runs have format 3, with the layout of format 2, so an earlier peer answers `NeedsUpgrade` at a run's opening. Imports keep format 2, since a keyed create must have the same bytes across an upgrade.

## How it was checked

A scratch program linked the text crates of all three releases beside the new one.

- It had each release write the judge's stories, and random keys, moves, Ctrl-Zs, choices and settlements on three lagging replicas. `tests/released.rs` reads 48 of those histories, and any larger file by `HISTORIES`.
- It played the judge's stories on a release up to a random step, loaded that release's snapshots, and went on with the new engine. The same story was played wholly on the new engine beside it.

| Check | Result |
| --- | --- |
| Every version of 300 histories, in shuffled orders and through the releases' snapshots | All read as stored |
| New edits and reverts in them | All exact, once markers counted (see below) |
| New previews and undos in them | 299 right. In the other, a preview left a hold behind, which was a fault of new text too. |
| 60 of the judge's stories, begun on ff5ea87e | One fault, which the wholly new story has too. This was run before the rule's last changes. |

## Wrong guesses

| Guess | What happened |
| --- | --- |
| A mark is settled whenever its key stands as it did | An old revert, a new undo and a new revert gave `paidknown` again. A newer revert now counts as a turn. An undo of an undo still gives the release's text. |
| A word is the release's only if one of its letters was written or cut | A move joins imported letters without touching them: 8 of 300 histories gained a space after a preview or a revert nearby. Markers now count. |
| Claims that a newer undo turns can all go to the rule for words | That rule derives no choice. An undo that brought back a revert with `original` gave `$1,00 within  days`. Such claims are now pins. |
| The top bit of a fragment is spare | It halved the marks that a history holds, to 33 million for writing and 58 million for loading, where the releases took 67 million. A derived space is now a fourth form of a fragment, and a marker a wide soft space. One forgotten test of that bit then showed every ready soft space, which the corpus caught. |

## What it costs

- A region with released edits works out a legacy for each version in which something is taken back. It is not remembered between reads, and released runs are never left out as spent. So reverted runs that pile up in one clause are dearer to read if a release wrote them.
- A soft space that shows at the very edge of a newly moved sentence goes. The origin then writes a real one.

## What is left

The end-to-end tests `released::old_folders…::of_ab9a881` and `released::an_old_backup…::of_ab9a881` are red. They expect each new undo to give that release's text, and two do not.

- `A whole revert` gives `never liable`, where the release gave `neverliable`. The expectation should change.
- **`Settled with remove` gives `is paid kind of loss`, and should give `is unlimited for every kind of loss`.** The release had shown `paidknown `, and the settlement deleted `known `. Perhaps that reads as a change of
  the word, which holds `paid`. But merely letting `needs_space` pass over `stood_together` for released keys changed nothing. It is not traced.

The generated histories check that an undo of a new revert gives the text back. They do not compare a new undo of an old revert with the release's own, which would have found this and rule 5.
