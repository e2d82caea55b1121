# Known issues that are no fault

Six rows of `docs/known-issues.md` at ff5ea87e (numbered in its order) had been argued to be no fault, or to have no input that tells their cases apart.
Someone who wrote neither the arguments nor the code tried to refute each, by reading the code and the marked tests, and by replaying two seeds on ff5ea87e.
Nothing was compiled, so what is said of today's code is from reading alone.

| Row | Subject | Verdict |
| --- | --- | --- |
| 26 | A deleted line returns with a colleague's paste | Confirmed |
| 32 | A create of ab9a881 doubles | Confirmed, with a corrected remedy |
| 34 | A twin hides a removal | **Not confirmed.** The row stays. |
| 35 | A guest lets in a removed user | **Not confirmed.** The row stays, and now says what happened. |
| 36 | Sign out misses an unrelated address | Confirmed |
| 41 | A read lacks a laptop's edit | Confirmed: an error of the judge |

The confirmed ones are now statements in `docs/guarantees.md`.

## Confirmed

**26.** In the marked test both authors make the very same splice, so the paster's replica holds the same bytes whether the other cut or deleted. The attempt at a refutation: the editor
does know Ctrl-X from Delete, and could send that. It would not help. The paster has the deletion and then inserts the text, and the test asks that this edit show nothing.
That would lose a saved edit in silence, where today the deleter can see the line and delete it again. No revert is involved, so none of the five promises is.

**32.** The upgraded servers do know that one server has not been seen since the upgrade, but not whether it is dead, took the create under ab9a881, or took it after its own upgrade. The last two need different IDs,
and the first needs an answer ([the proof](bugs/keyed-create-across-upgrade.md)). The create had got 202, and nothing is lost. It is an exception to "a retried write is one change", so the guarantees say so.
One step of the argument was too strong: waiting for Safe rules out only creates from before the wait. One that is taken between Safe and the stop still doubles. The remedy is to stop the clients first, or to start every server
before they retry.

**36.** Two unrelated origins share no storage and no cookie, and send the same token as two browsers would. Whatever a peer recorded would end both. The brief promises nothing about it. The manual did: it said "every tab of the browser",
and no longer does.

**41.** Seed 3042018855: laptop p5 and server p3 are cut off, and save a run at 2.3 s. A plain drain gives p3 up at 9.5 s. At 10.1 s p8's reply lists p7, p8 and p0 as `in_touch`, and p5 as not. So it does not claim that every
replica is in touch, the edit is still on p5, and p8 awaits p5. That is no luck: a laptop saves with one server only once its pin is on two (`needs_two_homes`), and `Node::replicas` takes `in_touch` from any pin that is awaited.
The judge's `is_whole` reads servers only, and excuses a named laptop only after `note_destruction`.

## Not confirmed

The argument for 34 and 35 was that both removals had got 202, so a removal should be promised only once it is saved, and the judge should ask no more. **Do not loosen the judge so.** In neither case does saving draw the line.

**34.** There is an input. p0 has the removal, runs at the address in p1's roster, and answers there. In [the trace](bugs/twin-hides-a-removal.md) p1 had even linked to it, 41 ms before the twin's link took that one's place.
That page calls the fix costly and untried, not impossible. The design has a peer catch up from every replica that it can reach, and p1 could reach p0.
Nor would a saved removal be safe: let p2 confirm it while p1 is off, and then stop. p1 hears the same twin, with the same copy, and one silent machine does not hold it up. (This is reasoned, not run.)
It takes a copied folder and a machine that is down, so it is rare, but it is a wrong answer. A small fix to try: when a link is replaced by one from another life at another address, do not count the new life's word as
catching up until the old address has failed a dial.

**35.** Seed 3042026012, whose cause had not been traced:

| Time, s | Event |
| --- | --- |
| 4.8 | Home p3 takes the removal, with 202. The other homes cannot confirm: p2's disk is full, and p12 is off. |
| 5.4 | p11, which is no home, answers a retry from a copy that has the removal |
| 5.9, 6.7 | p3 loses power. p12, which was back for a second, is killed. |
| 6.9 | p9, which is no home, starts with an older copy. It has a link to p11 within 1 ms. |
| 8.0 | p9 answers the removed user's read, which says `stale=false`, with 200 and its old copy. No replica is `in_touch`. |

The twins are all of p6, which plays no part. The reply's `in_touch` is honest, but the design says that a peer which reaches no replica after a start serves its copy only to a caller who accepts that. This caller did not.
Had p12 confirmed the removal before it was killed, p9 would have had no more word from any home, so a saved removal would have been missed too. Which rule let p9 count itself as caught up is inferred:
p8 and p10 served the same old version, and another copy that had caught up counted as a witness. The list of holders has since rewritten those rules, and may have cured this, but the seed now plays out differently.
To close the row, tell the story: a saved removal, two homes off and one with a failed disk, two guests with older copies, one of which restarts. It must answer 503. Run it with `small_cluster` at 2 too.

## Two statements of the guarantees

**One keyed create on two sides.** The limit is true, but said that *each* side can call every replica `in_touch`. Only a side that reaches all its own homes can. It now also says when the homes differ. At three replicas
nothing tells the cases apart. At five or seven the limit is wider than it must be: a create is saved on two machines (`Confirmer::completes`), so two lists can share three or five homes and still miss each other. Having all but one first home store the list
would end that, and [was declined](holders.md) because it stops creates while two are down. That part is a trade, not a proof.

**The 5 seconds.** The old limit, "a backlog that a core can take in within that time", could not be broken. Promise 2 now has the design's figure of a million missing changes a core. The code
[misses that](bugs/known-17-long-backlog.md) in many documents, at 7.2 s, so that known issue stays.

## What is left to do

All of this has since been done, and [34 and 35 are fixed](witnesses-of-a-removal.md). The review itself changed no code or test. Each of these marked tests states what is no longer promised, and must become a test of what is.

| Row | Test | Must assert, with no mark |
| --- | --- | --- |
| 26 | `a_line_stays_deleted_when_its_cutter_hears_of_that_and_then_pastes`, in `retract-text/src/tests/pastes.rs` | Both replicas read `DATA`, `LAW`, `FEES`. With a correction by Lee before his deletion, the line has it. A second deletion removes it. |
| 32 | `tests/bugs/operate_first_release_create_twice.py` | A retry before the server is back leaves at most two documents, each whole. A retry after it is back leaves one. |
| 36 | `editor-24: Sign out reaches a tab at an unrelated address`, in `web/tests/leaving.test.ts` | That tab stays signed in, and shows the sign-in page once the token is revoked |
| 41 | None: the seed passes by chance | A story: a laptop saves with one server, both are cut off, and that server is given up. Every server's read must name the laptop as not `in_touch`. |

For 41, mend the judge as narrowly: when a drain answers `given_up`, set `is_stranded` as the first loop of `note_destruction` does. Do not excuse every named laptop.

**The button of row 36.** `AccountMenu` in `web/src/pages/frame.tsx` must say "Sign out here", with a line that other browsers and unrelated addresses stay signed in, and that an admin can end the token with `retract revoke`. It cannot offer that itself,
since revoking takes an admin's token. The label is also in `web/tests/browser.ts`, `screens.test.ts`, `docs/editor.md` and `docs/guarantees.md`.
