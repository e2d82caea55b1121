# user-6: one key had two effects, or two receipts

Also check-8, service-3, and the raced key of service-7.

**How it showed.** The stranded first copy of a share, a rename or a settlement turned up and overrode later writes. Two copies of a revert or a
settlement were listed twice, and an undo lifted one. Equal replicas gave different runs for one key.

**Cause.** Only edits, and reverts of equal levels, were known for copies. A key stood for whichever copy had arrived first. The key of a change with
several operations, such as a settlement, was not found at all.

**Fix.**

| Write | Rule |
| --- | --- |
| Any | A key stands for the copy that names the most runs, and of equals the later |
| Rename, share | A write that had seen one copy comes after all. This is worked out on reading. |
| Revert, settlement, undo | An undo lifts every copy, and each copy's companions. A server undoes a copy that turns up after the undo, unless that would lift another reviewer's revert. Lists show one. |

**Tests.** `a_copy_of_a_request_does_not_outlast_what_followed_another`, `user_retried_write_lands_later.py`, `check_keyed_revert_listed_twice.py`,
`service_raced_settlement_cannot_be_undone.py`, `service_raced_key_gives_two_receipts.py`.

**Cost.** In a document that has copies, each new revert costs a pass over its undos. A stored title or list that a late copy had overridden now reads as the later write left it.

**Second try.** The stranded copy of a keyed undo turned up after its twin, after an undo of that, and after a new revert. Each time it was listed once and changed nothing.
