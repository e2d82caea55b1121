# A rename on an offline laptop ended in doubt

Found by CI: "a laptop that starts offline can review, take back and rename" failed in two full runs and never alone. With each of the page's answers delayed at random
it failed two times of eleven, and a record of the page's calls showed why. The dialog said "It is not known whether this was done", and no second try could succeed until a server was back.

**Wrong guess.** That a late receipt took the focus. It cannot, since the dialog is modal.

**Causes.** A browser cannot tell a refused connection from a lost reply, so a write that is sent to a dead server is in doubt, and a laptop that is alone must then refuse it. There were three ways there.

1. A call asked for the laptop's own copy only if the laptop was first among the peers when the call began. The revert before the rename had just put it last. Without `stale` the laptop answered `catching_up`, and the write went on.
2. A write's peer was asked for its health first, except the last of a round and all in later rounds.
3. A peer that had answered quickly was left after 200 ms of silence, although no other was there. That is why the revert had moved on.

**Fixes.** `stale` is decided for each attempt. A peer whose health call fails gets no write that is not in doubt already, in any round. A write is left early only once another peer says that it is ready.
Nor is it left early once its peer has answered a health call during it: a revert that waited 5 s had to pass fifty such calls, with 100 ms for each.

**Tests.** The last four of `web/src/api/client.test.ts`, on a simulated clock.
