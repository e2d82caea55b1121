# `accept-loss`, or a join, opened a restricted document

Found by a tester of the operator's tools, at 223dd08.

**How it showed.** An edit before a restriction was damaged in every copy, so the restriction could not be applied. Each copy still kept Eve out, until the loss was accepted or a new home took the document.

**Cause.** The restriction lived on only in each copy's note of its damage.

**Fix.** A server that declares a loss writes the list again, as a change of access by `(recovery)`, if the document would now admit more. Grants and openings that it fetched from other holders stand: without that, a
false alarm on one server would have removed whoever was added while it was off.

**Test.** `operate_loss_opens_restricted_document.py`, also with `JOIN=1`.

**The first fix caused a bug,** which its tester found. After a crash the stored list trails the log, and restating it removed someone whose grant was intact. The list is now restated only if its summary is
from after the lost edit. A restriction behind that edit which the summary lacked was not restated at all, so intact changes of access among the salvage are now written again as they are. `operate_loss_restates_stale_list.py`.
