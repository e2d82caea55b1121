# writing-3: Short blanks were eaten

Found by the tester of writing in the browser.

**Cause.** Only four or more underscores were text.

**Fix.** So are those in brackets, dates and amounts. Reading every `___` as text failed the seeded test, since other readers take `___Jo___` for emphasis.

**Test.** `web/tests/keys.test.ts`, under this bug's name.
