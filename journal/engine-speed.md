# Making the engine fast

[docs/speed.md](../docs/speed.md) has the current figures against the rivals. This is how they came about. The machine
was shared while we worked, and its load moved timings by a factor of two, so we steered by instruction counts from
callgrind, on 300,000 recorded keystrokes in runs of 2,000.

## Where the first version stood

It already met the targets for remote changes and disk. It missed on the revert (about 2.3 ms) and on local edits (about
680,000 a second).

## The revert

It found each of 4,000 fragments, worked out its offset from the root, flipped it and made a patch: first all that the
run wrote, then all that it deleted. Now it only collects the leaves concerned, sorts them, and passes over each once with
a running offset. A removal and the restoration beside it become one patch, and hunks come out in order with no sorting.
That gave about 1.0 ms where yrs took 2.4 in the same minutes.

On a quiet machine with cold caches the ratio is 0.56 to 0.59, so the target of half is missed. The profile of a 2,000-edit
revert of a freshly loaded document is flat, at 5,700 instructions an edit:

| Part | Instructions an edit |
| --- | --- |
| Applying the rule and rebuilding each leaf | 1,900 |
| Finding and sorting the leaves | 1,300 |
| Patches: spelling the restored text, and a string for each | 1,000 |
| Unpacking and reading the run's strokes | 700 |

yrs makes no patches in this comparison, and is handed the run's IDs. We tried copying untouched fragments in bulk and
looking in the next leaf before asking the index. That saved 6% of the instructions and no time that we could measure
(0.81 to 0.91 ms against 0.79 to 0.96), so we dropped it. Patches that share one buffer are what we would try next.

The report turned out to cost five times the revert, nearly all in looking for made-up words where nobody else had
been. It now skips places near which all other text is older than the run, which halved it, to about 3 ms. Our first
version of that skipped nothing: it dated the run by its opening, whose Lamport time is always zero.

## Local edits

| Step | Instructions an edit |
| --- | --- |
| With restated bursts | 20,700 |
| Remember the offset of the fragment being typed in; skip the policy for a backspace amid one run's text. Restating by key had meanwhile been extended to 2,048 characters. | 17,700 |
| Take back only the backspaces behind a retyped word, and check by stretch, not by character | 11,700 |
| Restate a burst at most eight times | 9,000 |

We expected hashing to dominate. It is about 560 instructions. The policy was three quarters of the first figure, because
the recordings hold cuts and pastes that the benchmark takes apart into keys: a paragraph is backspaced and then typed
again almost unchanged, and each key reread all that was deleted.

The limit of eight is a trade between being right and being fast, so we counted both sides.

| Most restatements | Reverts in 10,000 with an unrestored word | Snapshot of the recording |
| --- | --- | --- |
| No limit | 5.5 | 281 KB |
| 16 | 5.5 | 262 KB |
| 6 | 5.5 | 252 KB |
| 3 | 6.0 | 248 KB |

## Memory

Restating raised the big document from 18 MB to 29 MB, since each restatement listed and marked the rest of its deletion
again. The limit took some of that back. The strokes of closed and loaded chains now stay in their stored form until
something looks at them, which gave 16.5 MB. The rest is mostly fragments, marks and text, which a revert of any old run
needs at once. Going lower would take leaves that stay packed too; we did not build that.

Loading still unpacks every chain once, to check it and to find its levels, and that is a third of the load. Storing
those apart and checking strokes on first use would save it, but a damaged snapshot could then fail long after it was
accepted.
