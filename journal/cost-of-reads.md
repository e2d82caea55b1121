# The cost of reads

## The problem

The rule for words is read in a region, between two fences, whenever a step or a racing key arrives. The first engine replayed every run that had touched the region. In the main job, runs of 2,000 tokens
pile up in one clause, and each racing token replayed 10,000 keys. That engine could not even make the job's documents.

## What was done

Each of these is checked by the test that compares a checkout with one reading of the whole document.

| Measure | Where | Effect |
| --- | --- | --- |
| A fence is one plain word that nobody has cut, and no longer four | `regions/fence.rs` | A clause that agents rewrite has fences inside it |
| A reverted run that no key in the region saw in effect is left out | `regions/spent.rs` | Runs that pile up are not replayed |
| A racing key is read only where its letters meet another's | `regions/contact.rs` | Typists in different words read nothing |
| Loading, merging and verifying read once, at their end | `Document::in_bulk` | One read for a whole log |
| A key's page is worked out once, and clones share it | `regions/pages.rs` | Stepping through the third run in one clause fell from 3.2 s to 0.23 s |
| Ctrl-Z of the newest keys reads nothing, and two long texts typed at one spot are abridged | `regions/shortcuts.rs` | Two texts of 2,000 keys fell from over 8 s to 0.7 s |
| In a document with no level, a blank after a letter is a fence | `regions/fence.rs` | Meant for dense races. Its own gain was not measured. |

Two changes of the rule bound what a key can reach. Racing letters always meet in a word of over 64 characters: 3,000 lagging keys in one word had never ended, and took 0.7 s.
And a pictograph is a flank: a document of the fault tests, which has no spaces, replayed in 3.5 ms where it had taken 2 s.

All times are from a machine with a load of 60 to 100, so only their ratios count.

## What is left

**The main job does not hold.** On three one-core peers at 6,000 edits a second, 22590754 gave keys a p99 of 55 ms and reverts 117 ms. The word engine fell behind for good, and has not been run there since the last three measures.
The job's hot clause, played without peers, shows why. Each run has 2,000 tokens and 20 corrections.

| Run in the clause | Preview | Report | Revert, after its preview | Receiving that revert |
| --- | ---: | ---: | ---: | ---: |
| First | 199 ms | 59 ms | 1 ms | 6 ms |
| Second | 364 ms | 130 ms | 4 ms | 16 ms |
| Fourth | 834 ms | 305 ms | 10 ms | 82 ms |

22590754 took about 60 ms for a preview and 50 ms for a report.

- A preview rehearses each outcome on a copy, up to twelve times (`choosing/rehearsal.rs`), and each rehearsal reads its regions anew. One reading could answer them all.
- A report replays a passage whole (`review/past.rs`), with no fences and nothing given. That is cubic where many keys raced: 782 keys took 3.8 s. Only text of pictures is spared it. It should be read region by region.
- A read spends no work budget, so a heavy one runs on the event loop.

The cure for dense text is in [equal-replicas.md](equal-replicas.md).

### Tests that are red

- `lag::writers_that_build_only_on_their_own_edits`. With and without a spare checkout, an edit of two splices makes the same change, but lists its two patches in another order. Probably only one of the two
  reads a region, whose flips come first. Its bound on steps has not been reached, and may fail too.
- `under_faults::every_promise_holds_through_kills`. It ends now, but one peer took 6 s to heal where 5 are allowed, with about a fifth of a core. It has not been run on a quiet machine.
