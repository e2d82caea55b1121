# wordui-10: A comment that was being typed was lost

Found by the tester of Word files in the browser.

**Cause.** Drafts lived in memory, and had a card only while their thread did.

**Fix.** They are stored in the browser, and a reply to a deleted thread can be sent as a new comment.

**Test.** `web/tests/drafts.test.ts`, under this bug's name.
