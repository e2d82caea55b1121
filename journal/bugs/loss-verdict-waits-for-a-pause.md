# A damaged copy got no verdict while its document was edited

**How it showed.** Seed 930003311 at e8d46a3. A guest's copy had lost a change that only it had. It stayed damaged for 17 s with no alarm that an admin could accept, so `status` was not Safe.

**Cause.** The wait for a second asking began again whenever the copy grew, since damaged holders may be filling each other's gaps. Ordinary edits made it grow too.

**Fix.** Growth begins the wait again only while some holder answers with a partial copy.

**Test.** `a_loss_is_reported_while_others_go_on_editing`.

**Cost.** None known. If two holders are damaged at once, the verdict still waits for a pause.

**Three more seeds of that run** lost nothing that was saved. In 930005225, a disk broke while a snapshot was being stored. The peer gave the snapshot up and later dropped the copy as empty,
and the judge found the snapshot on the disk, with a change that no other machine had. In 930008004, `status` was asked while a peer mended a copy, which the scrub had presumably just found: it had been damaged 11 s before.
In 930008662, a drain was rightly refused, since a damaged server had restarted as the other died.

**The first two, later.** A peer no longer asks a broken disk to drop a copy that never arrived. The store ignored that request, so nothing was lost. The judge of rest looked for damage only in the documents that
it knew to be saved, and now waits until every held copy is mended. With just these two changes, both seeds pass at e8d46a3.
