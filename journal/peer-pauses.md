# Pauses and idle memory

Typing should keep within 1.5 times its usual p99 during a revert, a cold open or a compaction. Figures are single runs of
`compare pauses` or `compare idle`, with each peer on a core, and for pauses all clients on one more, while other work kept the machine
at a load of 10 to 35. [peer-loop.md](peer-loop.md) has the earlier work.

## Reverts

At the start the ratio was 2.75, on a usual p99 of 4.9 ms. The peer that took a revert spent 3 to 6 ms on its report, and
up to 2 on its effect, which the receipt needed only to say `changed`.

| Option | Outcome |
| --- | --- |
| Make the report on another thread | Not built. It needs a copy, and that took 11 ms. |
| Make it in slices | Not built. Typing between the slices would move the tree under it. |
| **Make it cheaper** (c118d0c, 1037748) | 0.8 to 1.0 ms |

The report climbed the tree three times for each of 4,000 stretches, and built the surroundings of each to look for made-up
words. It now follows the run through neighbouring fragments. A place is passed over if all around it, up to the next
space, belongs to the run itself or to chains that ended before it began. The receipt takes `changed` from the patches:
if any passage changed its length, the text changed. Only otherwise is the effect worked out.

**That halved the revert and left the ratio alone.** The call went from 11.0 to 6.3 ms, and typing's p99 stayed at 13 ms. So my
guess that the report was the pause was at best half right. The p99 of these keystrokes is the worst two or three of 120
reverts. What made those slow I did not establish. Candidates are the engine's trailing copy, which took 11 ms to make, and
the benchmark's clients, which parse 2,000 patches each on one core.

The ratio then fell to about 1.5 mostly for a reason that is no gain here: a busy peer now works in ticks, which took the
usual p99 from 4.5 to 9 ms.

## Cold opens and compactions

These run on workers at nice 5, and still doubled the p99. Priority decides a thread's share of the core, but one that has the
core keeps it until its slice ends. Since Linux 6.12 a thread can ask for its own slice. All rows are from before the ticks.

| Workers | Cold open, times the usual | Compaction |
| --- | --- | --- |
| Nice 5 | 1.70, 2.06 | 1.87, 2.23 |
| Nice 5, slice of 20 ms | 3.89 | 4.93 |
| Nice 5, slice of 0.1 ms | 1.48 | 1.44 |
| Nice 19, slice of 0.1 ms | 1.14 | 1.24 |
| The idle class | 1.60 | 1.40 |

I tried the long slice first, thinking that a later deadline would let the loop in sooner. It was the opposite. The product has
the short slice at nice 10 (c8ce29a). That is a judgement: at nice 19 or in the idle class, a worker on a busy core gets 1.5% of it
or less, and opens have a target of their own.

## Memory

A peer that had imported 20,000 documents held 360 MB of heap meanwhile, and 98 MB in all afterwards. Each import stayed loaded
for 8 s, and was loaded again for 2 s to be compacted. The summaries that outlive them lay scattered through that large heap,
which is the likely reason that trimming could not give it back.

So the heap is kept from growing. When loaded documents pass 8 MB, one that was only just imported or compacted leaves after
0.4 s. A reload keeps the old summary if it is equal, and the heap is trimmed after a lull in evictions. The three changes
were measured together: 76 MB of heap at the peak, and 63 MB in all afterwards.

The first rule let any document go early that no client had used, and 13 of 3,000 seeds then never finished a handoff. Sparing
damaged copies mended most of those, and sparing documents loaded for another peer the rest. Both exchanges count on a loaded
document staying until they come round again.
