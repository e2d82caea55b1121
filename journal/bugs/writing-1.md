# writing-1: The caret landed inside a word that a colleague retyped

Found by the tester of writing in the browser.

**Cause.** It was mapped behind the first key, and stayed before the later ones.

**Fix.** It follows a colleague who retypes or lengthens the word before it. Keys that cross on the way still merge as any race does.

**Test.** `web/tests/keys.test.ts`, under this bug's name.
