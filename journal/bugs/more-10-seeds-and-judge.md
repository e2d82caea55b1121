# more-10, and the judge's errors J1 to J5

Each seed was replayed at 099a588, and again with only the change named. Seeds play differently after any change of the protocol.

| Error | Checked | Change | Seeds that then pass |
| --- | --- | --- | --- |
| J1, disk | The peer had dropped its copy between the reply and its arrival. | Its own copy also counts if it was dropped after the request was sent, as the disk had it then. | 25034, 26254 |
| J1, removal | The reply came from a process that had since stopped, and was held against the witnesses of the next start. | Admission is not judged for a process that has stopped. | 52846, 88001221 |
| J2 | The reply named only the laptop, as not in touch. | With no server named, the laptops' entries decide. | 16046 |
| J3 | The ID had passed to the heir of an address. | An ID belongs to the running peer that has it. | 5153, 7250, 12790, 14372, 22865, 35273, 36369, 45037, 46928, 49981, 88000825 |
| J4 | In each, the witness had moved. | A witness counts only if the peer knew its address. | 14714, 15380, 30938 |

Of the other seeds of more-10, 88008024 is load-6. In 88009965 the only copy is damaged, which is load-12. In 88003460 a laptop
keeps a member that every server has forgotten, which looks like replica-9. 88006231 is J5.

In 41913 an ID went with a twin that was thrown away. It still fails at 099a588 with these changes, and was not traced further.

**Second try.** J1 to J4 are as strict as the promises: each excuses only what the peer could not know or had truly done. With
`is_stranded` and `is_marooned` gone the judge is stricter than it was. The operator gives a laptop up only if it is stopped and a server's
data was destroyed, so a needless wait still fails a seed. Seeds 41913, 88003460 and 100464 pass at 9b6d990, which proves nothing, since they
play differently there. Of seeds 7,000,000 to 7,003,999 at 9b6d990, seven failed:

| Seeds | Cause |
| --- | --- |
| 7000103, 7000888, 7001158 | An unsaved change is damaged on its only disk. The alarm is right, and the simulated operator accepted it too late. |
| 7001074 | Replicas differ in a run's `last`: `run-last-differs.md` |
| 7002648 | A report panics in `review/survey.rs` |
| 7002882, 7003390 | `known-5-losses-misjudged.md` |

With the fixes to replication but not that to `last`, seeds 7,004,000 to 7,006,499 had six failures. Three differ in a list of runs, and one of
those was checked to be `last`. Two show the alarm of a loss. 7005456 is J1 again: the reply to a create sat for 8 s in a paused forwarder while
its peer handed the copy on. That is open: the judge of creates in `clients.rs` calls `audit_answer`, and should call `audit_answer_since`.

**Third try.** Of seeds 310,000,000 to 310,009,999 at fa1e3b8, six failed. Each was traced. The last row is from 500 more that were all played as large clusters.

| Seed | Cause | Change | Story |
| --- | --- | --- | --- |
| 310003342 | Two quick restarts passed for a lost disk | `known-5-losses-misjudged.md` | `a_start_that_ends_before_…` |
| 310004337 | A guest relied on two homes with full disks, and missed a removal that only another guest and a stopped home had | Such homes vouch for nobody | `a_guest_that_reaches_only_homes_with_full_disks_…` |
| 310005745 | The reply named the member by the machine that a twin had left in the roster | The judge accepts the name that the answering peer has for that ID | None |
| 310007409 | An empty peer at a moved server's old address announced a loss before it had given up its guess of that ID | A guess at another's place is no loss. Open: the moved server can still take the guesser's entry for a disk that it has lost. | `an_empty_peer_that_guesses_the_id_…` |
| 310007886 | `pull-from-an-old-copy-never-ends.md` | | `a_pull_from_a_copy_that_is_far_behind_…` |
| 310009559 | The log was deleted under a running peer, which then wrote unsaved changes to it. The alarm was right. | The judge counts what that process appends as held by the damaged disk | `an_edit_that_goes_to_a_log_which_was_deleted_…` |
| 320000152 | A founding machine lost power before it had stored the others, and said `ready` as soon as it was back | It is `joining` for the second in which it waits to be dialled. If it is cut off as well, it cannot know. | `a_founder_on_a_disk_from_before_…` |

`is_stranded` and `is_marooned` are in no judge any more.
