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

**Still open.** An open run's earlier edits are marked if a holder that lacks them takes the revocation while it is cut off.
Edits have no time, so a revocation is compared with a run's end by two clocks, and a slow one hides the run. If no holder heard in time and all have
restarted, nothing says that a run which was open went on. Titles and new documents have no mark.
