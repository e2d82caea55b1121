# A quicker revert, and a report that nobody has to wait for

[The first table](where-the-time-goes.md) has a revert shown after 47 ms, and its report 120 ms later. On the engine alone a report takes 35 ms of a core.

## The harness

`retract-bench engine CONTRACTS...` plays the main job's runs on two replicas, six in one clause, and times each step on the thread's clock. It prints a digest of every change, patch, preview and report.
`retract-traffic count --digest` does the same for generated stories, which have races, choices and moves. Every change of the engine below left both digests alone: three documents of six runs, and 300 stories from seed 71,000,000.

## What each change gained

The machine was very busy, so old and new ran at the same time, and only their ratios count. Means of 18 reverts, one pair of runs each.

| Old time over new, with all rows so far | Revert | Report | Preview | Undo's report | Agent's edit |
| --- | --: | --: | --: | --: | --: |
| Before, ms | 9.4 | 33 | 58 | 56 | 0.13 |
| A table finds a stroke or a segment (`history/guide.rs`). A bit says that nothing releases an operation. Text that was taken back and has no keep is hidden, whatever covers it. A lens judges whole chains (`review/lens/chains.rs`), and remembers its last cell in strips too. Bursts go by operations, not by characters. | 1.8 | 1.6 | 1.6 | 2.0 | 1.3 |
| A word's own bursts are asked first, and the others found only if those fail | 1.7 | 1.6 | 1.5 | 2.0 | 1.2 |

The first row's parts were not timed apart. The second gains nothing that shows above the noise, although `was_written` fell from 28% of a report's samples to 19%.

In the service:

- **A revert is planned once.** It was planned on trial, to see whether that was quick, and then again. Now `Document::in_a_hurry` gives up with an error before anything is written. That halves the event loop's hold.
- **A report goes to a copy at once** if it is likely to cost more than the copy, which takes 0.1 to 0.2 ms for these contracts. It used to run on the loop for 400,000 steps first, and be thrown away.
- **`skip_report`** answers once the revert is saved. The same key then gets the whole reply, so there is no second call to learn, and `moved` and `tally` come with it.
  This changes what is timed and gains nothing by itself. The bench prints both waits, and `--one-call` times a revert as before.

## What did not work, and what stands in the way

- A query or a header in place of `skip_report` would not have spared a peer of 492499d6 either. It refuses unknown queries, and a browser's preflight an unknown header.
- Making the report while the revert is being saved would gain 10 to 20 ms. It was not built: on one core it delays the save, and the report would miss the races that arrive meanwhile.
- Skipping the trial of a word that only old runs have touched was not tried. It would change the output, since a revert can uncover a word that an earlier race formed.
- The profile is now flat. Of a report, words that nobody wrote take 30%, the spots' outcomes 22%, tracing passages 16%, and breaks at a distance 13%. No function has over 7%.
  Each reads cells through lenses, hidden ones included, so the next large gain is to keep findings from the preview, or to read hidden text by stretches.
