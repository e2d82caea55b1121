# The editor showed a damaged text as whole

A read says `lost_changes` when edits are damaged in every copy. The editor ignored it, and said "Saved on two machines". The cluster
page said "Saved" of that document.

The label, a banner, both exports and the cluster page now say it. The flag comes from the brief read that the page makes every 3 s.

Test: "a text that has lost edits to damage" in web/tests/doubt.test.ts. Cost: that read is also made at once on each connection.
