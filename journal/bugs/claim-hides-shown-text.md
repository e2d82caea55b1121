# A claim hid text that showed, and the edit panicked

One of 1,500 random histories with forks ended in a panic. A claim on a replacement had hidden text that showed, and `judging.rs` then read a window at an offset past the end.

Such claims are now withdrawn at once. That history, of about 115 steps, panicked without this and plays to its end with it. Shrunk to about 40 edits, it is `an_insertion_hides_nothing_that_a_choice_has_brought_back`, where the claim hid 17 characters.

**Cause.** Traced in a second history, seed 246, where one key hid 73 characters. A reviewer's `original` had brought back a cut, with keeps that excuse each cover of it by name.
The cutter then typed in that text. Her claim inherited from one that yields to a paste, so `split_off_cuts` stated its covers again in new operations, which no keep excuses.

**Fix.** A cover is not stated again on a slot where a keep that acts excuses the claim that it comes from (`Sight::unexcused_covers`). The test now also requires that the edit withdraws nothing, and failed on that before.
The guard stays, since a panic in an edit is worse than a missing claim.

**Cost.** If that choice is undone later, and the first claim's run is taken back, the heir no longer keeps that text away. It then comes back, as it does in any doubt.

**The expected texts that changed with the rewrite of `Site`** were read again against the rules, by the author of this fix.

| Now expected | Verdict |
| --- | --- |
| `Loss safety currency.` and `Wilful share. Effort.` | Right. The whole replacement was overwritten, so by rule 4 its original stays away. |
| `6. mutual Compliance.` | Right. The changed value stays (rule 3), the cut sentence returns, and the one word that stays away is reported. |
| `600 90`, `deposit` and `Accept-benefit`, each with its line end | Right by rule 5 as docs/reverts.md now has it. The first form of that rule asked for a space, which ran these words into the next line. |

**Covers that were stated again also multiplied.** An heir stated all its forebears' covers beside its own, repeats included. With other fixes, one history of `tests/crowd.rs` ran into that, and
had not ended after ten minutes. Each slot is now stated once, and the whole test takes 14 s of processor time. That test now counts each operation's covers.
Without the fix, six of its seeds stated more than twice as many as they had slots, and one a hundred times as many.
