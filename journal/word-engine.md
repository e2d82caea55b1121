# The engine on words

> **Replaced.** The word engine and its model never ran on a peer, and are deleted. 492499d6 is the last commit that has them.

The engine under rules 4 is in `crates/retract-text`, beside the old policy, and is off: only `Document::on_words()` writes under it. The judge plays it with
`retract-traffic words count`, `compare` times it as the engine `words`, and the example `differ` of `retract-traffic` plays it beside `retract-model`.
**It has not passed the gate.** The branch `words` goes on from here, with the old policy deleted, and its journal says what is left.
It was not merged, since its reads are too dear: 120 racing edits and reverts in eight words took 8 s, and peers stalled in the fault tests. We refused to shorten those tests.

## The problem

The old policy guesses at each key what a later revert may need, and each revert repairs the guess. That is slow and leaves wrong words. A model showed that
deriving the text from words and levels has far fewer faults, but it kept word versions in an order of their own, and read the whole document for each view.

## The design

| Question | Answer | Why |
| --- | --- | --- |
| What are words made of? | Slots, in the one Fugue order. Each shows at most once. | Word versions can share a letter, so both could show it. No tree, anchor or stored change can hold that. The model was moved to slots for this. |
| What does the origin record? | The splice, its kind (compared, pasted, restyled), a mend as a keep that excuses the run's own deletion, and a derived space that it touches as a real slot | Nothing in it depends on what a revert may need |
| What do replicas derive? | Rows, edits, atoms, sites, holds and spaces | They are a function of slots, marks and who saw what. So old changes can be read by the same function. |
| What is stored about holds? | Only the tree's flags. A snapshot adds the list of derived spaces, and one bit. | A read starts from marks, so there is no cache to keep right when a checkout steps |
| Where is a derived space? | A flag on the fragment before it, counted in that fragment's size (`Fragment::PARTED`) | A fragment of its own would need a chain, a home and a place in Fugue's walk. A list beside the tree would need every patch translated. |
| Is there an index of met sites? | No. A level change looks a few words to each side of its own fragments. | It costs keys nothing, needs no column, and serves old documents |

**A region** (`checkout/regions/survey.rs`) ends on each side at a *fence*: one word more than an edit may read, which no level has named, and older than all that
must be replayed. Whatever is older than that is one *given* text. The cut is no part of the rule: any fence gives the same result, so replicas need not agree on
it. `tests/words.rs` checks that after every change, against one reading of the whole document.

A bound that is part of the rule was the first idea, and was dropped. An edit can destroy a fence and so join two regions. If that changed the text, each key would have to be read.

**A read is due** in four cases. Every other key changes the page by its splice alone, which the rule for slots does.

1. A level turns, or a checkout steps, and something later or levelled is within the fences.
2. A key arrives that had not seen a level near it, or raced an edit in its own word.
3. A key touches text that is already otherwise than the rule for slots says.
4. A move comes or goes. Its seams are read.

**The rule** (`words/{rows,edits,sites,holds,meetings,view}.rs`) reads a `Region`, which is plain data (`words/region.rs`), and has the model's names. It differs from the model
in three ways. It reads three words around an edit, and not the page. It reads keys in *pieces*, as many in a row as saw nothing new. And a view works out nothing until it is asked.

**Past versions need no checkout.** Each key carries the older keys that it had not seen, and the standing of each as it saw them (`history/switches.rs`).
Where nothing races, that costs one question of the graph for each change of writer.

**Moves and pastes** keep the old code for finding halves, parts and markers. Under rules 4 its splices go to `words/write.rs`, and it writes no claims and no soft spaces.

## Derived holds, or stored ones

The other way is for the origin to work out each edit's holds and store a short reference for each. Commit 1111e5fb does the origin's half of that, with the same
rule: each key that touches another run reads its region. 4966c413 removes it.

| | Derived | At the origin |
| --- | --- | --- |
| 10,000 overwrites of one spot | 52 to 137 ms | Not done after 25 s |
| Recorded typing | 224,000 to 364,000 keys a second | 16,384 keys were done after 39 s, and 32,768 were not |
| Keys of that typing that must read a region; that would store a reference | None | 26%; 23% (4,698 references in 16,384 keys) |
| Live stories | Not timed | No figure: the trial met the endless loop below |
| Text of old releases | The same function | Has no references, so it needs the derived reader as well |

The trial's reader has no bound and no cache, so its times are no floor. The counts decide it. A quarter of all real keys would read a region and store a reference
of about 12 bytes, which the next key of the row must replace: that is the old policy again. And races and old text need the derived reader anyway. So holds are derived.

What that costs: the rule is frozen with its number, and a read of much-edited text is dear. The trial's reads took about 9 ms each, since a region replays whole runs.

## Figures

The machine was shared, with a load of 50 to 130 on 32 cores, and the same binary varied threefold. Old and new ran in turn. These show orders of size and no more.

| Work | Old policy | Rules 4 | Target |
| --- | --- | --- | --- |
| 10,000 overwrites of one spot, ms | 2,510 to 4,397 | 52 to 137 | 50 |
| A 40,000-edit run and its revert, ms | 28,000 (its release's figure) | 220 to 450 | 150 |
| Recorded typing, thousands of keys a second | 499 to 641 | 224 to 364 | About 1,200 |
| Remote changes, thousands a second | 979 to 1,740 | 698 to 1,131 | |
| Open 3 million keys and edit, ms; heap, MB | 247; 63 (its release's figures) | 44 and 49; 8.5 | 40; 6.5 |
| Then revert 2,000 edits, cold, ms. The warm revert was not measured. | 51, warm (the same) | 2.1 and 3.7 | About 1 |
| `places` with 400 reverts | 20 s (the same) | Not measured. It reads each region once. | 50 ms |

| Stories that end at a fault | Old policy | Rules 4 |
| --- | --- | --- |
| 240 from seed 55,000,000, no ingredients | 28: spacing 21, typing matters 5, others 2 | 18: typing matters 12, misplaced 3, others 3 |
| 120 from there, with edits during reverts, Ctrl-Z, passages, races, pastes and moves | 19: unlisted 9, spacing 8, others 2 | 11: a word formed 4, a typed word lost 2, others 5 |
| 120 from there, with edits during reverts, Ctrl-Z, races and live work | 42: a word stays 12, garbled 9, others 21 | 34: a key not exact 9, a word stays 8, misplaced 6, a word formed 5, others 6 |
| 240 from seed 0, no ingredients, in which a text differs from the model's | | 28 |

So it has fewer faults in all, but more of the grave kinds. The formed word and the lost word that I read each had a move. In the differences that I read, the two placed text otherwise, or the model had moved on.

## What was tried, and wrong guesses

| Step | Result |
| --- | --- |
| A first rule of my own on slots, with no placement policy (22166539) | 71 of 480 stories failed by the judge of that hour. 2,000 live stories converged, with every key exact. 10,000 overwrites took 44 ms, and the 40,000-edit run 75 ms. |
| Every racing key reads its region | 100 authors on their own lines did not finish in 20 s, since none had a fence. Reading only a race in the key's own word: 90 ms. |
| The model's placement, read from slots | Right where the first had been wrong, but recorded typing fell to 52,000 keys a second, and the overwrites took 700 ms |
| Placing the commonest keys without reading their gap | 260,000 keys a second, and 80 ms. Typing before hidden text still reads up to 512 slots a key. |
| Reading only 16 hidden slots beside a cut | It put text inside hidden words, wherever the row had cut more before. 39 of 480 stories failed, and 22 once that and one other slip were mended. |
| Checking each key's neighbours in any loaded document | Half the time of the overwrites. The snapshot now says whether any read has happened. |
| Passing a racing key whose neighbours cannot be parted, without reading hidden text | Wrong in 3 of 100 live stories, and removed. A key can change which word a letter is in although a colleague's text now stands between them. |
| Deciding a region's first slot | A spare space showed again, since the space before it lay outside: 2 of 500 unseen live stories. The slots at the edges now keep their flags. |
| The old code for moves beside a derived space | It took the space for a slot, and looped for ever in 1 of 32 live stories |
| Deriving mends, with letters that stand in for others | 90 lines, which the origin's keep replaces |
| Following the model while it changed | Three ports in 40 minutes, of about ten minutes each. The engine has the model's rule as of dbeaac02. |

I expected placement to be the small part. It is the largest file, the dearest thing that a key does, and most of the differences from the model.

## What is left for the gate

The four parts share no file, but for a line each in `words/mod.rs`.

**1. Equal the model** (`words/{rows,edits,sites,holds,meetings,view}.rs`, `tests/words.rs`, `retract-model`). Freeze the model first.
- Port what it has gained since dbeaac02: rows that go on through a hold, `read_apart`, soft spaces that know their neighbours, `sight`. The `parting` code then goes.
- Give the model a way in by slots, so that the rule is tested apart from placement, and make that the seeded test, in every order of arrival.
- Three of its rules read without bound, and need a local form: passing over keys elsewhere that came to nothing, a paste's whole sentence (let the origin name what it supplies), and hidden stops.
- Each edit must be read in the order of slots that it saw. Today all are read in the present one, so a move's seam between old words gets no space.
- **Replicas can still differ.** `SEEDS=2081..2082` fails `tests/words.rs`: a key has an earlier edit read anew, that parts two letters far from the key, and no read is due. Seed 6097 and one more from 6000 to 6099 fail that test too, and are not traced.
  That is 3 of 700 unseen stories. Either the rule must rule that out, or such a key must be read.
- A key that changes more than its splice must be answered as `adjusted`.

**2. The origin** (`words/{place,write}.rs`, then `rules/{moves,cuts,pasting,parts,leans,...}.rs`, which move under `words/`).
- Port the model's placement: the place chosen at the first letter, and its leans, with those of `rules/leans.rs` beside markers.
- Keep the row's gap and home between keys, as a cache that a resend can rebuild. That is the way to a million keys a second.
- Make the code for moves safe beside a derived space: `View::slot_at` can give `Slot::space`, which is in no tree.

**3. Review** (`words/report.rs`, `review/`, `revert.rs`, then the crate `retract-review`). Only `kept` and `places` come from the rule so far, with no spots and no checks but the old `merged`.
- Passages are `Reading::sites`. A preview is `Checkout::suppose`, which reads regions already.
- Choices and settlements are still the old operations, whose keeps and covers the rule ignores, so they are wrong under rules 4. They should be pins in the step, as in the model's `choices.rs`:
  a key in the region whose marks say act or not. `history/switches.rs` must then learn `While` and outvoting.
- `plan(view, selection, choices)` is then the targets, those pins and one read.

**4. Old changes and cost** (`checkout/regions/`, `history/switches.rs`, `snapshot/`).
- Old text is not handled: one run under rules 4 has every later level read by words, and old claims are ignored there. The plan: a claim counts as a pin on its marks, until a step
  under rules 4 turns one of the edits that it is about. That is decided per claim, so no fence matters. Old soft spaces stay with `checkout/spaces.rs` on the same terms, and old asides become part of their step.
- A document with rules 4 needs a new format number, so that an old peer answers `NeedsUpgrade`.
- A region replays whole runs, and grows until its fence is older than every Ctrl-Z in it. Leave out what lies beyond a fence and had seen it, and work out rows only near a levelled key.
- `Reading::holds` runs once for each view, over all holders. Keep its result while only keys that saw it arrive.
- A racing key reads all hidden text that touches its word: seven replicas took about 25 s to exchange 80,000 keys in the big document.
- Once a document has any level, a racing key scans to its fences, through all hidden text. A note of the last Lv that every later change has seen would end that, and bound `History::saw`.
- A read spends no work budget, so a heavy one runs on the event loop.
