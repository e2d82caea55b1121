# Making the engine fast

> **Figures replaced.** They are of the engine before [claims](claims.md), which was several times faster.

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

## The second pass

That left the heap and the revert missed, and local edits thin. Everything below kept the hashes and the snapshot format:
we compared final versions before and after on three recordings and on generated lagging writers, and a stored snapshot
is now a test. The machine was again shared, so pairs of figures are from the same minutes.

### The heap: 16.5 MB to 10.9

We had written that the rest was "mostly fragments, marks and text". A heap profile showed that those were under half.

| Part | Before, MB | What changed |
| --- | --- | --- |
| Marks | 3.1 | Eight bytes each instead of 16. One whose numbers do not fit points into a list of wide ones, so no limit moved. |
| Fragments | 2.8 | A loaded leaf stays packed until something points into it. Reading the whole text or saving does not unpack it for good. |
| Targets and their index | 2.4 | The index held a second copy of each, and now holds numbers. Nearly all are withdrawals by retyping. |
| Text | 1.8 | Nothing |
| Levels | 1.25 | Half was slack. Large vectors now grow by a quarter, and are loaded to size. |
| Packed strokes | 1.2 | Nothing |
| The index from slots to leaves | 0.8 | A sorted list for each chain, and a B-tree only beyond 1,024 entries |

By our estimate everything but the packed leaves would have ended near 11.8 MB, too close to the line. We considered
12-byte fragments instead, and did not build them: they would have lowered the limits on chains and marks.

Leaves were first packed as varints (`caf7916`). Packing each field in as many bits as its leaf needs takes 0.1 MB more,
but has no branches to mispredict. Together with not unpacking some chains twice, that took opening from 32 to 29 ms, and
a revert straight after it from 0.91 to 0.97 ms. A varint reader without branches changed nothing that we could measure.

Loro's 12 to 13 MB is now beaten, but not halved. Text, strokes and marks alone are 4.6 MB.

### The revert

We had blamed instructions. Patches without allocations and flipping fragments in place took a tenth off those, and no
time: the revert still took 1.0 to 1.5 ms. Timing its phases showed why. Merely finding the 4,000 fragments took 400 to
500 µs, for 619 leaves: each look-up missed the cache on the index, the leaf and its fragments in turn, and the next
could not start until it had ended.

So the step now lists all the leaves from the index first, reads one word of each cache line of them in a loop where no
read waits for another, and only then searches. The text to be restored is fetched the same way.

| Phase, µs | Before | After |
| --- | --- | --- |
| Unpacking the run and listing its slots | 115 | 95 |
| Fetching the text | | 45 |
| Finding the fragments | 410 | 220 |
| Applying the rule and making patches | 440 | 255 |

The two columns are from different minutes, and most of the difference in the first row is the machine.

We aimed at 0.7 ms. The best minutes gave 0.62 to 0.76, and the published sitting 0.73 to 0.84.

Patches hold up to 24 bytes of text inline. One shared buffer would also have avoided the allocations, but every user of
a patch would have had to carry it. We could save the first row by leaving the last closed run unpacked, and did not: the
benchmark would gain, and a revert an hour later would not.

### Local edits: 7,900 instructions to 6,000

The profile was flat, and no single step gave more than a tenth.

| Step | Instructions an edit |
| --- | --- |
| At the start | 7,900 |
| No allocation for patches or bytes; a chain's last change answers for its name and hash | 6,960 |
| No look at the graph for an edit at the present; the result is built once | 6,700 |
| A look-up of an operation's standing starts where the last one ended; more inlining | 5,980 |

In the machine's fastest minutes that is 700 ns to 530 on the first recording, and 645 to 585 and 690 to 520 on the two
that we did not tune on. The published sitting gave 750 ns, so our aim of 1.75 million a second holds only at best. The
last step matters more here than in use, since the benchmark types 300,000 keys in one run and so searches among
thousands of withdrawals. Before it we tried searching back from the newest, which saved nothing: people edit old text.
We did not build a separate path for a key that carries on typing. By our count it would save a sixth, and repeat most
of the engine.

### Inside a busy peer

With 200 documents, a peer's time in the engine is mostly first touches of cache lines. Finding a change's predecessor
read the run table, the run, the chain, its segments, the graph and the ring of hashes. Now the table leads straight to
the chain, whose first line holds the run's name and its last change. A keystroke, its version and a short step back
allocate nothing.

| µs with the version, 200 documents of three typists | Edit | Receive |
| --- | --- | --- |
| At the present | 1.16 → 0.86 | 0.94 → 0.72 |
| One or two changes behind | 2.42 → 1.77 | 1.59 → 1.22 |

### Awkward histories

- **Rounds of 100 authors** took 132 MB because each of 101 replicas stored each change's 100 parents. Equal lists in a
  row are now shared, which gave 25 MB. Real lists are less often equal than these.
- **1,000 concurrent authors** cost 4,060 instructions a change where 100 cost 3,370. Two things grow. Removing a head
  moves the sorted list of heads, and nearly every change is named from a later block, so its hash is kept. The second is
  bounded by one hash a change. The first is not, but a version costs as much, so we left it.
- **The rewrite** spends its time in the word diff and in first touches of that diff's memory (a quarter of the samples at
  ten times the size). Its instructions grow 10.2 times, so we changed nothing there.
- **One spot overwritten by 10,000 runs** stays at 9 µs an overwrite, of which about 70% is the policy passing
  several times over the 48 hidden pieces within its reach. That is bounded, and it is what keeps `3045` from
  appearing. Asking whose a mark is before asking whether it counts saved a tenth.

## After claims and soft spaces

The [new rules](claims.md) put three times as many strokes and fragments into a history, and nearly every figure was
missed. This part is about what lies under the rules. The bytes of changes stayed the same. The machine's load was 40 to
100, so we steered by callgrind again, and times are pairs from the same minute.

### Dead marks

Each edit in a claimed word leaves a released claim on its letters, and every reader passed them all.

| Option | Why not, or why |
| --- | --- |
| Take a mark out when its operation is withdrawn | A keep must stay ahead of those that it excuses, and reports read the dead ones. Not built. |
| A pointer in each mark that skips the dead | A mark of a row of backspaces is shared by slots for which it is dead and slots for which it is not. Not built. |
| A second list, the digest, for a fragment with over 12 marks | It belongs to that fragment's slots, and is made again when a mark that it left out comes back. |

Receiving 20 rounds of edits in one word took 1,355 steps after 300 such rounds and 1,353 after 2,000. Writing them still grew,
from 606,000 to 2.5 million: the rules walk dead slots too, and a keep excuses other runs' dead covers.

### The revert

| 1,000 reverts and undos of 200 edits | Million instructions |
| --- | --- |
| `ab9a881` | 549 |
| With two soft spaces an edit | 2,097 |
| Read a gap from its neighbours before looking it up by offset, and read each gap once | 1,201 |
| Find a leaf's gaps with bit masks and a carry, and reuse the last writer's standing and the last home | 950 |

What is left is flat, and follows the fragments: four an edit where there were two. After 300,000 keys the revert takes about
1.8 ms against 0.7. A revert straight after opening also unpacked 22 other runs, only to read claims that the run had inherited and
that acted anyway. Leaving those took it from 17.7 million instructions to 11.4, against the release's 5.9.

With 1,000 moves a revert updated two Fenwick trees for each flip, sorted the flips, and counted markers in every leaf that had a soft space.
It now does the first two for each piece and the last only where there are markers, and takes 4% more instructions than
without moves, from 16%. Opening takes 6% more. Both were measured on the release's big document, before a revert in a document
with moves began to look for words that it joins. Writing a move is still a pass over the markers: 0.18 ms on average over 1,000 moves, and 0.53 over 4,000.

### The snapshot

| 300,000 keys in runs of 2,000 | KB | Open, ms | Heap, MB |
| --- | --- | --- | --- |
| `ab9a881` | 246 | 4 | 1.0 |
| With claims | 498 | 23 | 4.1 |
| Work out marks from the strokes; keep a short change inside its segment; short forms for asides; zstd level 6 | 320 | 12 | 2.9 |
| A row of judged keys is one stroke; a fragment names which recent one it goes on from | 312 | not told apart | 2.8 |

We expected deriving the marks to trade time for room. It cost about what decoding and checking them had, and they were 113 KB.

| Tried | Result |
| --- | --- |
| zstd level 9 | 4 KB less. We kept 6, since 3 million keys took 198 ms to save against 125. Level 16 would take off 19 KB. |
| Strokes in 14 columns | 152 KB against 150 |
| Sharing equal lists of marks among fragments that are not neighbours | No change in the heap |
| Digests for every list of over 48 marks on loading | A fifth of the big document's load. Now only for over 250. |

The big document takes 1.45 MB against 1.18, 1,150 million instructions to open against 283, and 38 MB against 10.4 (the last two of the release have the run in them, and ours not). Covers put 1.3 million
marks on its fragments, which are 12 MB of that, and packed strokes are 5.6. Meeting the load time would take marks and links that stay
packed too, so that a damaged snapshot could fail long after it was accepted. We did not build that.

Changing single bytes of the columns showed that an operation which released itself made loading loop for ever. Links must now name older operations.
