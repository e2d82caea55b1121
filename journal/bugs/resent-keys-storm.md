# Merging a row of resent keystrokes wrote a storm of changes

Fixed in the cases that showed it, but not in every order of arrival: see what is left. Found by the simulator: seed 3716000281, at 97cb35a9 with the simulator's change of 30542bde, ended in "p9 is in a storm of frames". 1 of 1,000 seeds.
Writing again came with d16d716f, after release 099a588.

**How it showed.** A live client had 70 unsaved keystrokes on a server that was cut off, and sent them again to others. When the servers met, they sent each other ever larger
rows of changes. Two replicas that heard of one change at a time wrote 53 changes for 4 keystrokes, 266 for 8 and 811 for 12. On real peers, after 300 keyed edits
on both sides of a cut, each quoting the one before, a server stopped answering.

**Causes.** Whenever an operation in a row is written again, so is all the rest of the row. Five things made that happen about once for each edit.

| Cause | Fix |
| --- | --- |
| Each key was decided alone, in the order of the keys' hashes, so the choice changed sides all along the row. | Keys are decided in the row's order, and a copy follows the one beneath it (`retries/edits/rows.rs`). |
| The part of a row that had arrived could beat a whole row, whose rest was then written again after each arrival. | A row yields to one that is twice as long. Otherwise the one that stands stays, so rows that arrive in turns change places only when they have doubled. |
| A decision could overtake the changes that it rested on, and its receiver turned it back. | It has the ends of the rows, and the decisions beneath it, among its parents. |
| A form was looked at in the order of its own arrival, so after what was built on it. | It takes its first form's turn. |
| A form was made from the last form, which differs between servers. Each server's forms outdated the other's. | It is made from the first form wherever that gives a newer one, so both write the same change. |

**Also found.** A form that went after a character, where a withdrawn copy stood already, counted as built on that copy. So it stayed behind when that character was replaced, and
the end of a row came before its start. `place_of` now gives the character.

**Measured.** Three real servers together write 1,800 changes for 300 edits, 10,982 for 2,000, and 3,906 for 300 with every second one corrected.
In the engine, a server that hears of one change at a time writes about 4 for each edit of a plain row.

**What is left.** It takes three or more servers that each decide after every few changes. One that holds only the start of a row can write a part of it again, and all the rest then follows on the others.
Each server also writes its own forms, and ends the others'. These counts are for one server, in the engine.

| Story | Changes for each edit of the row |
| --- | --- |
| Colleagues worked in every row, on three servers | Mostly 10 to 25, with 12 edits as with 36. One story in about 30 took over 60. |
| A colleague typed between the edits | Mostly 5 to 20, but over 76 in one story of 16 edits. Marked test. |
| The rows differ in length | 2 with 4 edits and 6 with 16, in batches of up to three. Marked test. |
| A plain row on four or five servers | Mostly 3 to 7, but over 20 in some stories of 16 edits |

Those stories were cut short, so whether they grow with the square is not known. Copies that edit different places, or of which only one was relied on by a take-back, are still decided key by key.
A replica still reads all changes since a new copy after each batch, which makes single arrivals slow. Not tried: letting one server write the forms, or waiting for the end of a backlog.

**Wrong guesses.** The slow links and the power cut, or a pull that repeats. On real peers a live client's plain resend makes no copies, since it names its run and base. Why it did in that seed was not traced.

**Tried, and failed.**

| Try | Result |
| --- | --- |
| Leave out of a copy's rank what its own run built on it, or break ties by the name of the run's branch | 16 keystrokes still took 1,355 changes |
| The longer row always stands | While a client sends each edit to two servers, each sees its own row as the longer. 7 changes an edit against 2. |
| Compare rows by the logarithm of their length, or always prefer the copy that was written again | More changes, on four and five servers |
| Date a new form after all forms held | No fewer changes |

**Cost.** No format or rule changes. Decisions in a row have a few more parents, and differ between servers more often. Of two rows that edit the same places, the stranded one can now stay
where the retry's would have stood. The text is the same. A round of decisions makes one more pass over the changes since the oldest of its copies.

**Tests.** `tests/resent.rs` in `retract-text`, with no network and no clock, and `replica_resent_keys_storm.py`. Seed 3716000281 passes with this fix applied to its commit.
Old and new were also compared on 12,300 generated merges with deletions, corrections, Ctrl-Z and reverts.
That caught a fault of the fix, in 10 of 12,000 further merges: a form now saw the rest of the row, went before it, and showed a stray space. It now stands beside it, as on one change.
Test: `a_correction_at_the_end_of_the_shorter_row_leaves_no_space`.
