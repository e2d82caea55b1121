# A damaged copy got no verdict while its document was edited

**How it showed.** Seed 930003311 at e8d46a3. A guest's copy had lost a change that only it had. It stayed damaged for 17 s with no alarm that an admin could accept, so `status` was not Safe.

**Cause.** The wait for a second asking began again whenever the copy grew, since damaged holders may be filling each other's gaps. Ordinary edits made it grow too.

**Fix.** Growth begins the wait again only while some holder answers with a partial copy.

**Test.** `a_loss_is_reported_while_others_go_on_editing`.

**Cost.** None known. If two holders are damaged at once, the verdict still waits for a pause.
