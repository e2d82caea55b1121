# revert-5: a claim holds too much

Partly fixed, and [the third round](words-third-round.md) fixed items 3 and, in part, 6 of what is left. With revert-6 and revert-7 this is known-4. [testing.md](../../docs/testing.md#generated-drafting) has the counts.

**How it showed.** An original stayed away, or a run's word stayed, outside rules 3 and 4, or the result depended on the way of typing.

## Causes that are fixed

| Cause | Fix |
| --- | --- |
| The walk of `Site` stopped at others' later words, and so took a long replacement for a short one. | Two pieces of a run's work are one spot if nothing stood between them when the later was made (`Site::extend`). Words that others changed still count. |
| Keys and splices gave different originals, and put new text in different places. | Deletions are grouped into *cuts* by the order of their edits (`original.rs`). New text follows the latest cut, and a separate cut is a site of its own. |
| An unrelated key judged an old overwrite again, and held what the run had written since. | A claim that is older than the run's last edit there is left alone, and covers nothing that was cut later. |
| A hold or a paste excused a third run's reverted deletion, so its undo did nothing. | Only a changed value does that. |
| Typing judged fewer sites than a splice did, and missed a first letter after the typist's own word. | Every typed key that reaches the rules judges as widely as a splice. |
| Words that backspaces joined for a moment left claims behind. | `value.rs` no longer joins across a deleted blank or the unread middle of a gap, and a hop ends the old place's claims. |
| `6. Mutual Compliance mutual.` | Words that repeat the start of their run's cut go after what they repeat, and a hold covers that. Only an insertion of whole words is seen so, not keys. |

The tests are `known_doubled_word.py` and the later stories of `retract-traffic/tests/stories.txt`. Two older stories there expected an original beside its overwrite, and now expect the overwrite alone.

**Cost.** No format changes. A site is read up to 40 breaks past its last edit, and a hold covers a little more. Speed was not measured, but the bounds of `tests/work.rs` hold.

**Failed tries.** An earlier *family* followed what the edits name, and was taken out because more typed words were lost. Counting a typist's hidden words as typed back kept away every word of theirs that the
run had deleted, until only words typed after that deletion counted. Judging a walk's pieces one by one made a resend build other bytes in forked runs, three times over.

## Left

1. Lost surroundings are judged by which deletion comes last, so backspaces and a splice can differ (seeds 12, 72 and 75 of plain typing).
2. A person's cut and their replacement just before it are one cut, since their keys are. The judge parts them once the run has worked on.
3. A paste supplies the letters that show of a changed word, and not its other spelling (2038).
4. An edit that races a revert of a passage holds the whole row (2201, 4045).
5. A sentence that is typed key by key before a long hidden text can land inside it (1326 of plain typing).
6. Keys and a splice can give different passages (4663).
