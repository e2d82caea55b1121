# Leaks and false alarms that stay

These were read, and no fix was built for any. Each either cannot be fixed, or errs towards waiting.

## No fix is possible

| Limit | Why |
| --- | --- |
| A cut-off peer admits a removed person or a revoked token (K29) | Its inputs are the same with and without the removal, and it must go on serving in a cut. |
| A token that is dated ahead, and unused until that date, escapes `revoke --author` (K35) | It has the same bytes as one that is made after the revocation, which must work. |
| Work that was only on an offline laptop at a revocation is marked (K38) | The laptop chooses its dates and parents, so earlier and later work look alike. |
| After a new key, a colleague's edit on a laptop needs her token | The seal that told it from a forgery died with the key. |
| A tab at an unrelated address stays signed in (K36) | A browser shares nothing between unrelated sites, and a token is no session that a peer could end. |
| After a restart, `drain` of a silent machine needs `--accept-loss`, and damage to an unsaved edit raises the alarm (K57, K58) | A disk that was put back to a copy has the same bytes as one that lost power then. In the first case the silent machine has the only copy. |
| Some edits get 202 although two machines have them (K59) | Nobody else knows of the second copy, so nobody would wait for it if the first were lost. |
| An emptied disk joins as a new member if a twin had the last word | The roster is the same as when a server has moved, and a new one starts at its old address. Taking its ID then would shut out the moved one. |
| A shut-out owner's unsealed work is awaited (K55) | Without seals, nothing tells her saved edits from those after her removal. |
| A sweep asks about runs of the first seconds after a server's return (K42) | That server can take a run before it has heard anyone, and only its own clock says when. |
| A lone server with a damaged roster stays `joining` until `found` (K68) | Its folder is the same as that of a member whose cluster is out of reach. Founding by itself would split that cluster. |
| A join that names only machines that have left and stopped fails (K68) | The newcomer has no other address, and no member has its. |

## A fix may exist

- **A stopping peer cuts the sockets that it only passes on (K68).** The replica could ask those clients to move if it knew who passes each on. They connect again at once and lose nothing.
- **A laptop that is too old stops syncing (K68).** That is a choice: otherwise one laptop in a drawer would hold the cluster's level. `max-level` gives laptops time.
- **Safe can come later than 5 s after an empty disk (K60).** Seen in debug builds on an overloaded machine. The two runs in which it never came were not traced.
- **A laptop is awaited in vain after two servers were away (K54).** A returning witness could drop a visitor that has shown its copies since it last
  witnessed it. That is sound only if a witness stores what it has witnessed before it says so, which e710879b does not. Done wrongly, `status` would say Safe over a lost edit.
  Storing first is not enough. While the witness is linked, a laptop saves with the one home whatever it has shown since. If it shows, saves, and the witness loses power before it has heard, the witness would drop it wrongly.
  So the laptop would have to wait for the witness after each showing, and a witness would have to know which laptops and hosts do. That changes the saved rule to end a wait that the laptop's return ends too, and was not built.
