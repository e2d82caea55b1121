# A waiting Ctrl-Z was counted as kept through a reload, and was not stored

Found by a tester of the clients.

**How it showed.** Two Ctrl-Zs as the line failed, and a reload. Only the first was made, and the label said saved.

**Cause.** The outbox stored only the drafts that change text.

**Fix.** It stores the others too, with the steps that they are about, to which a request in flight may still add. One that was stored is sent only after the disk has it as a request, as typing is.

**Test.** "a Ctrl-Z that waits behind another outlives a reload" in `web/tests/unseen.test.ts`. Outboxes that were stored before read as they did.
