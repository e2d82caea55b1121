# replica-7: the drain of a machine with a full disk never ended

**Cause.** A guest kept its copy until its own changes were durable and its runs ended, and a failed disk logs neither.

**Fix.** On a broken disk the homes' confirmation of the copy's version is enough, also for a copy that was still arriving. Empty copies go too.

**Tests.** `a_machine_whose_disk_has_failed_can_be_drained`, and `replica_drain_of_full_disk_hangs.py`.

**Costs.** The homes end that peer's automatic runs later. If it is started again, it hands on once more what its disk still has.

**Second try.** The script passed three times. No fresh input was tried.
