# The operator's commands on full disks, laptops and restarts

Found by testers of the operator's tools. Each was reproduced on daf5e708 first.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `revoke` through a server with a full disk failed as "overloaded", though every peer then refused the token | It waited for its own disk before it asked the others | It goes by whichever disks have it, and fails only if none has. The message then says that it is in force until a restart. | `operate_revoke_on_full_disk.py` |
| That server refused every new document | Only a draining server passed creates on | So does any peer that cannot write | `operate_full_disk_refuses_new_documents.py` |
| `status --wait` gave up at once on a restarting server without documents | It waited only for missing copies | It gives a silent server 10 s in any case | `operate_status_does_not_wait_for_empty_peer.py` |
| A laptop's owner could not `accept-loss` a document that had lost its import | Only an admin was shown a document without a summary | So is the owner, for the laptop's own losses | `operate_laptop_cannot_accept_lost_import.py` |
| `pin` and `unpin` said to pass `--stale`, which they do not take | One hint served all commands, and `unpin` looked its document up without it | `unpin` takes the laptop's own copy, and the operator's commands give no such hint | `operate_unpin_asks_for_stale.py` |
| `revoke ID` said that no peer had seen a token that was in use on a laptop | Only servers are asked | The message says so. The token was revoked either way. | None |

**Cost.** With a machine that is dead for good, `status --wait` takes up to 10 s longer.

## `drain` asks for the flag just after Safe (K57)

After a power cut `status` said Safe, a machine died at once, and `drain` asked for `--accept-loss`. A restarted server counts each other as unmet until they have compared.
Safe did not wait for that between two that share no document, and those may not have linked yet. The flag loses nothing then.
Test: `a_machine_that_dies_just_after_a_restarted_cluster_is_safe_needs_no_explicit_order`.

**Tried.** Asking every linked server for a receipt. A story with all links up passed without that too, and it cannot help two that have no link, so it was taken out again.
**Fix.** Safe is withheld while a server that is up is unmet, and the restarted one shows as `counting_copies`. **Cost:** after a restart, two servers that cannot dial each other keep a cluster from being Safe although every copy is in place. The test used to require Safe during that cut. It now heals the cut after a while, and still kills the machine at the first Safe.

**Another way,** by reading only. Safe does show that the machine holds nothing alone, but only the server that was asked learns that. Letting its `drain` go by that would pass the test and mend nothing:
the restarted server still counts the machine as unmet, so `may_have_failed` voids the order. That server must hear of a Safe that began after its own start, which takes a second round of the survey,
a third to tell it, and a time on each unmet entry, since a laptop's restart adds entries too. It was not built: a mistake there gives up the only copy of a saved edit, to spare a flag that loses nothing.
