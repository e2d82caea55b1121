# editor-23: a Share dialog that was closed during Save hid the outcome

Cancel and Esc closed any dialog while its request went on, and the failure was written into the closed dialog. Share also took
any reply for success, though a repeated key answers with the list as it is now.

Every dialog now stays until its answer. Chromium closes one at a second Esc whatever the page says, so a failure after that goes to a
notice that stays. A write whose answer was lost says that its outcome is not known. Share compares the reply's `authors` with what it asked.

Tests: the two `editor-23` in web/tests/leaving.test.ts. No cost.

**Second try.** The browser's Back button closed the dialog during Save, and a colleague's share came first. The refusal showed as a notice.
