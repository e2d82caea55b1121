# What an edit costs in the engine

## The problem

At the firm's peak the cores are full, and the engine has about half of all samples. The targets were 30 µs for a key in recorded typing, from 150, and 100 µs for an
agent's edit in an aged clause, from 770. **Both are missed.** The rules got about 1.4 times quicker, and a peer spends 9% less on an edit.

A real peer under `compare/main-job` spends its time elsewhere than `retract-bench engine` suggests. Shares of all its samples, at 7cb9202e and 2,000 edits a second:

| Work | Share |
| --- | --- |
| The rules; of that, other runs' sites | 15%; 2.3% |
| Stepping to a key's base and back, and then the same again for what crossed the key | 7% |
| Receiving; looking for races | 4.8%; 2% |

- **Keys cost more in all than agents' edits.** A third of the load's keys need the rules, against a tenth in the recordings. Its typists insert words before others' words, so each first letter
  claims a value and each blank releases that. Most of them meet only imported text, and pay for a dozen phases that each find nothing.
- **A hot document feeds on itself.** On three servers at 50,000 edits a second, late keys took seconds on the workers, and half of that was `Graph::reaches`. Among a hundred writers no change has
  seen all earlier ones, so each question about an old change walked the graph.

## What each change gained

None alters a change, a patch or a report. The digests of `retract-bench engine` and of 100 stories with every ingredient are as before, and so are those of 100 aged ones. 300 plain stories were compared after the first row.
The figures are thousands of instructions, from callgrind, in a small program that plays the load's typists on three replicas, its agent's runs, and the first 40,000 keys of `seph-blog1`.
A third of the typists' clauses have a past. Each row adds to the one above. All but the first were incremental builds, which inline less.

| | A lone typist's key | One of 6 typists; what crossed it | One of 60; what crossed it | Looking for races | Agent, 4 runs | Recording |
| --- | --: | --: | --: | --: | --: | --: |
| Before | 236 | 216; 18 | | 7.9 | 436 | 123 |
| Reading by stretches (f7a41101) | 179 | 159; 18 | | 4.3 | 309 | 97 |
| The floor, and one way back (d4cc3158) | 179 | | 313; 133 | | | |
| Shared walks, and no spare for those who ask (12c720e0, dd7e58bb) | 178 | 159; 2 | 352; 5 | 4.2 | 300 | |

- **Reading by stretches** is some thirty small changes that were not counted apart. A look-up of a stroke or a standing first tries where the last one ended. A window's cells know their stretch, so what
  is newest is read at its two ends. A turn passes text that plainly stays hidden. A key that failed the fast path does not try it again. A racing key amid a line is not searched for joined paragraphs.
- **The floor.** Each segment stores how long a prefix of this replica's history its writer had seen. A local client's base is nearly always such a prefix, and children inherit the greatest.
  So `reaches` answers in one step for all but the last round trip. [An earlier try](policy-walks.md) stopped only at changes whose own parents were a prefix, and gained nothing: inheriting is what makes it work.
  No count above shows its gain, since it acts on old pairs in long, hot histories. A test counts its steps.
- **One way back.** An editor asks what has crossed each key. The key is now drafted at its base, and the step back to the present is watched, which gives those patches. That is two long steps in place of four.
  At first it did little on real peers, where `patches_since` kept 3.5% of the loop. Late keys had gone to spare checkouts, and the present then had to step for the answer anyway. So runs that ask stay on the present.

All together, on a quiet 32-core EPYC machine, three alternating runs of f03784a7 and of that with these commits alone:

| µs of a core | Before | After |
| --- | --- | --- |
| Peers, for one edit: `PEERS=3 CORES=4 GENERATORS=3 DOCUMENTS=2400 AUTHORS=1000 RATE=12000 WARM=0 RAMP=5 MEASURE=25` | 413, 405, 388 | 368, 370, 368 |
| `engine --documents 2`: a key | 80, 81, 82 | 60, 63, 58 |
| an agent's edit | 121, 116, 119 | 86, 93, 82 |
| an edit at a replica | 3, 3, 3 | 3, 3, 3 |
| `engine --documents 1 --runs 12`: a key | 128, 120, 123 | 88, 92, 83 |
| an agent's edit | 486, 447, 473 | 346, 339, 335 |

The waits did not change, since those peers were 40% busy. Two whole recordings in runs of 2,000 keys took 50 µs a key and now 36, side by side on a busy machine. The history of 3 million keys was not timed again.

## Aged stories

`retract-traffic count --aged` first lets a dozen runs rewrite the first line, has lawyers correct half, and takes two thirds back. From seed 71,000,000 at 7cb9202e, **22 of 100 plain aged stories have a fault,**
against 6 of 300 fresh ones: a typed word lost (71000070), an original missing (71000002, 71000003, 71000062), and 18 in which the way of typing matters. The three that were shrunk have six to eight steps,
so age only makes them likelier.

## Rules that read less

None was kept. Seeds were compared one by one. The times are an agent's edit over twelve runs in one clause, side by side on a busy machine.

| Rule | µs | Faults in 300 plain; in 100 aged | Verdict |
| --- | --: | --- | --- |
| A further word of some typing judges hidden text only if it repeats a word of that | 829 | 6; 22, the same seeds as before | It saves 2% of a key, for 80 lines. The sites that remain are of the word after the caret. |
| With that, sites are sought for 32 breaks in place of 80, and followed past 16 in place of 40 | 566 | 12; 31 | Each bound alone makes new faults. |
| The first, and nothing is claimed against a run that stands taken back. Its undo writes the holds (8ffedcb1). That commit and the counts lack the first. | 139 | 6; 39 | See below. |

Nearly every new fault of the shorter reaches is that the way of typing matters, probably because keys leave more breaks than a splice. So today's 18 may come from today's bounds too. A bound that counts
something which all ways of typing share could be both shorter and better.

**Leaving claims to the undo** is the only thing that comes near the target. Edits then write a third fewer bytes, and even the revert took 25 ms in place of 58, since the text has fewer marks.
But the undo judges a site as it is by then, while an edit that raced the revert judged it at its own time. So it mattered whether an edit had raced in 14 stories, against none, and two undos were not exact.
The edit's run also cannot release a hold that the undo owns. Plain stories do not show this, as nobody edits in them while a revert stands. The undo's wait was not timed.

The whole redesign, in which reverts write the holds against standing runs too, was not built. It would bring the same mismatch to every revert, and the main job's keys, which seldom meet a site, would gain little.

## Left

- A key that needs the rules takes about 200,000 instructions in fresh text, and no phase has over a sixth of that. The next large gain is to spare a typist the claim and the release for each word.
- Stepping still costs each late key all that crossed it, wherever in the document that was.
- Half of an agent's edit in an aged clause is following each earlier run's site.
