# Comments, acceptances and versions as writes of attributes

## The problem

A reviewer could only reject. An approved run looked like an unread one, and nobody could ask a question or compare with an earlier draft. All three have to be saved, merged,
repaired and backed up as edits are, and a second store would have to earn each of the five promises again.

## Decisions

| Question | Chosen | Instead of |
| --- | --- | --- |
| Where they live | Writes of attributes, which the title already used. No format changed. | New effects, or a document of comments beside each contract |
| A comment's name | The run of its write. All threads are writes of one attribute, whose "winner" nobody reads. | An ID in the attribute's name, which a keyed retry on another peer would have to invent alike |
| The index by name | Only the writes that lost are listed, so a document with one write of each name pays nothing | A list for every name |
| Which edits an acceptance names | A passage's ID, which is equal on all replicas also where a run forks | The version `previewed`, which every read would have to cut again |
| A restore | The peer puts the old text in, and the request goes the way of a whole text | A revert of all that came after, which would take colleagues' racing work too |
| Rights | Checked at the write and again at each read | Vetting a laptop's attributes, a second place that knows their names |

"Accepted if all standing writes accept" needs every pair of writes. It is the same as "every lifting has been seen by a later acceptance", which needs no look at the graph until someone lifts.
The seeded test states the first and the code the second.

**A run's `review` is defined by its passages, but is not worked out from them.** It is in every list of runs and every live notice, and a redline costs milliseconds. A run that nobody has accepted
or reverted is `open` at once. Otherwise we ask whether an unaccepted edit left a letter or removed one of another run. The two differ only for a word that was typed again as it was,
so accepting any passage also accepts those. A run that has such a word, and whose passages were all taken back one by one, stays `open`.

**Who made a difference.** The hunks come from stepping a checkout, which tells slots but not causes. Each side lists the operations that wrote, deleted or moved its words, and those that are in effect on
one side only are the cause. If one stands reverted there, the cause is the reverts and undos between the two versions that name it. This reads no rule of words, so it did not change with the engine.

`spare_accepted` is off because taking back a rogue agent must mean all of it. It is a selection of its own and not a filter on a finished revert, so the preview, the tally and the undo need nothing new.

**A wrong guess.** A restore was first a plain whole text, and every small test passed. On real contracts it gave `1. DEFINITIONS` for `1.  DEFINITIONS`: an agent's text takes the document's spaces. A restore now takes the old text's.

## Figures

From Python, on three peers of a development build, in 50,000 characters of real contracts. Medians of five, but one restore.

| Call | ms | Target |
| --- | --- | --- |
| A comment; an acceptance of 2,000 edits | 2.4; 3.1 | |
| Listing 1,000 threads | 10 | 50 |
| Comparing across 10,000 edits; restoring | 9; 48 | 100 |

## The margin

Cards are placed only for the lines that are drawn, and again only when a line's height changes. A key maps the threads' offsets, and asks the peer only if it touched one.
A comment on words that were just typed waits until the screen shows a version that the peer has, since offsets into unsent text name nothing.
