# A document that was made on a laptop without its owner on the list stayed there unsaved, and later edits were lost

Found by a tester of the cluster.

**Cause.** Servers took the document, and from then on refused the laptop, so it was never confirmed or dropped. An edit of that copy got 202 and reached no server.

**Fix.** The laptop passes such a create to a server. With none in reach it answers 503 and says why.

**Test.** `service_laptop_makes_document_without_owner.py`.

**Cost.** Offline, a new document's list must have the laptop's owner. A copy that an earlier release has left in this state stays so, until the document is shared with the owner.
