# known-10: removed users and revoked tokens wrote unmarked on a peer that was cut off

**How it showed.** After a saved removal or revocation, the person or token wrote on a server that had not heard, or through an offline laptop. The edit stayed,
with no mark.

**Cause.** Such a peer must take the edit, and nothing looked at it again after the heal.

**Fix.** A server looks at the runs that have grown, and at all runs after a load, a change of access or a revocation (`replica/lapses.rs`). It writes a *lapse*,
an attribute that says how far a run had got when its access ended. The mark `unauthorized` covers whatever lies beyond, also if that arrives later.

A removal is in the document, so what it had seen is exact. A revocation is not. A run's opening now names its token, a revocation has a date, and each server
records what it held when it heard. The first to hear wins. A run can go on with another token, or after its author is let in again, so a *handover* starts a new
stint there.

**Ideas that fail.** Marking whatever arrives after the revocation marks all of a token's past on a server that was down, or has a new disk. Marking every run that
was open marks each agent that is revoked in a healthy cluster. A time or a token in each edit would make two peers build different changes from one request.

**Tests.** `lapses.rs` among the stories of retract-sync, with removal, token and name apart. `known_writes_after_removal.py` and `known_revoked_token_on_laptop.py`.

**Cost.** 14 bytes in each run's opening, a second entry in the roster for each revocation, and one more change whenever a run's token changes. A load of a restricted
document, or of any once a token is revoked, looks at each run. An honest edit that races its author's removal is marked too.

**A breaker's round** found three false marks, each with a story now. A server that lacked a readmission marked the rest of an old run, and an edit on an old base
that reached it first. So such an edit now begins a stint. The first server to hear of a revocation marked an open run's earlier edits if it was behind. So whatever
any server held that heard within a second is trusted too. Cost: one more change for a run that spans a readmission, and a walk back to it for each run of that author.

**Clocks and restarts.** Edits have no time, so a revocation was compared with a run's end by two clocks, and a slow one hid the run. If no holder had heard in time and all had restarted,
nothing said that an open run went on. And an open run's earlier edits were marked if a holder that lacked them took the revocation while it was cut off.

- A revocation now travels with its *age*, by steady clocks. A server that finds its own clock behind says so in its lapse, and the dates that it gave are corrected by that.
  An age can be delayed on its way, so it is believed only where it makes the revocation older.
- A copy in memory notes how many operations it had when. A server that hears late can then say what it held at the time, which counts as if it had heard at once.
- A summary stores when its copy last grew. If that was after the revocation and no server knows better, an open run is marked whole.
- A load now looks for lapses at once. It had waited for the next chore, so the first `places` after a load could lack a mark.

Tests: `stories/revoking.rs` in `retract-sim`, and `lapses.rs`. `a_slow_clock_hides_no_run_of_a_revoked_token` only gave a close an early date while every clock was right, which no server can see through.
The story that replaces it has a slow clock, and failed before. Cost: up to 4 KB for a busy document in memory, 8 bytes in a summary, and a second entry for each date when revocations are sent.

**Titles, sharing and new documents.** A change of attributes is a stint like a revert. It gets an empty mark at the start: `renamed`, `shared` or `created`. An import can name no token, since a retry
must build the same bytes. So a peer that misses a home or a neighbour follows it with an attribute that does, and the reply's version is then that change's. Writing it always would cost every document a change.
The editor's card for such a mark said "Now: nothing", as if the title were empty. It now shows no text (`access.test.ts`).

**What that fix broke.** Its tester found three faults, which all came from believing one server's wall clock.

- A server that returned with a slow clock corrected every date that it had ever given, and so marked closed, saved runs. It now corrects only a stint that was unsaved when it heard, and whose date its clock has reached.
  Correcting all that the present process has dated would not do: a virtual machine that is paused and resumed is slow within one process, and cannot tell.
- A slow server that restarted with the right time believed the date of its copy's growth, and cleared an open run's marks. That date now vouches for unsaved changes only if the steady clock had the first of them before the revocation.
- Holders that had restarted had no age, so they said nothing of what they held, and a stale holder's word stood. For saved work the date alone now suffices.

Tests: `a_server_that_returns_with_a_slow_clock_marks_no_earlier_run`, `a_slow_server_that_restarts_with_the_right_time_hides_no_edit_of_an_open_run` and
`a_holder_that_was_down_marks_nothing_that_the_others_had_saved_before_they_restarted`. Cost: two cases are again as they were before ages. A slow server's closed run escapes if it is saved
before the server hears. And an open run's earlier, unsaved edits are marked if their server restarts between the revocation and hearing of it.

**What was left.** A clock's error showed only when its server heard. So a run escaped if the clock was put right or the run was saved before that, or if the clock was a laptop's. Ages were not stored.
Earlier edits of an open run were marked if every holder took other changes and restarted. A tester of that fix also found that a slow holder which restarted cleared a mark on every replica,
since the date of its copy's growth was believed (`revoked_edit_is_cleared_by_slow_holder.py`).

**Ages are gone.** All of those came from judging a clock at the moment of hearing, in memory. Evidence without any clock was weighed first, and is not enough: a run on the far side of a cut
is concurrent with the revocation whether it came before or after, so causal order would mark all of it. What can be made durable is each clock's error.

Each peer now learns the cluster's time on every new link, and writes a note if its own clock is off (`retract-sync/src/clocks/`). [load-9](load-9-sweep-takes-later-run.md) has that design. For marks:

- A revocation's date, the moment of hearing, a run's start and a copy's growth all name their clock, and are corrected by the notes.
- A run's end names none, so it is given by the clock that dated the run's start.
- A summary stores up to 16 times at which its copy grew, in place of the last one. A time from a process that never met a server clears nothing.
- A peer that has revoked without knowing its clock's error keeps the date back for the one round trip in which it learns that.
- A lapse can say that the run's clock was ahead. The first form said only behind, and a fast laptop's earlier run was marked when its edit arrived before its end.

Tests: the four stories that were open, that script, and six more in `stories/revoking.rs`. One is for a lead that proved true: a slow revoker's restart marked closed runs.
Cost: up to 256 bytes in a summary. A run that is ended on another peer shows its end by its first peer's clock.

**A second look cleared a mark.** A tester's random run left two runs unmarked, about once in 15. A server that had just marked an edit did not count its own lapse as held. If a note or another revocation came next,
it looked again, took the edit for held in time, and cleared it. Notes made that common. A lapse that only corrects a clock could clear too, and now trusts nothing.
Test: `a_server_that_looks_again_just_after_it_has_marked_an_edit_does_not_clear_it`.

**No fix is possible for one case.** Take a peer that is cut off, starts, takes a run and ends it, and starts again before it meets a server. In one history its clock is right, and it does that a minute before the revocation.
In the other its clock is a minute slow during that one process, and it does it after. Its disk and every message are the same in both. Marking both would mark the earlier work of any laptop
that is started offline and shut down again. So the date is believed, unless the clock was off before. An open run is marked.
Test: `a_server_that_is_slow_between_two_restarts_while_it_is_cut_off_hides_no_closed_run`.

**New documents.** One got no mark if its peer had yet to notice a cut, or reached only neighbours that had not heard either. A peer now remembers its last 4,096, and names the token afterwards
in any that turns out to have come after a revocation (`creations.rs`). Test: `a_new_document_is_marked_although_its_peer_has_yet_to_notice_that_it_is_cut_off`.
Cost: about 1 MB. A first form also did so when it noticed a cut. That would have changed the version of a saved document whenever a neighbour was slow.

**Still open.** That memory does not outlast a restart: `a_new_document_is_marked_if_its_peer_restarts_before_it_hears`. Naming the token in every document would end it, for one more change in each. That was not tried.

**A tester of that fix** found one more way: with over three servers, the maker can hand the document on and drop its copy before it hears, and `review_creations`
skips what it no longer holds. Open, and no fix was tried: `revoked_new_document_is_handed_on_unmarked.py`.

**Every document now names its token.** That closes both, and the peer's memory of its new documents is gone. The import keeps its bytes, so a keyed create is one document as before.
The name is written by whichever peer ends the import's run, so a retry that finishes a half-made document writes it too, and a retry of an older document writes nothing.
Tests: those two, and `of_a_tokens_new_documents_only_the_later_are_marked_whoever_restarts`. Cost: one more change in each new document.

**Revocations from before the upgrade** had no date, so they marked nothing. A tester of the operator's tools found that. Those releases named no token in any change, so every change that
names one came later, and reading their roster gives each revocation the date 0. Test: `revoked_before_upgrade_is_unmarked.py`.
