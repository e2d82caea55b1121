# writing-1: The caret landed inside a word that a colleague retyped

Found by the tester of writing in the browser.

**Cause.** It was mapped behind the first key, and stayed before the later ones.

**Fix.** It follows a colleague who retypes or lengthens the word before it. That alone still parted the word in 4 of 4 tries in which both typed at once, so `sync/retyping.ts` also keeps a retyped word off the screen until its typist pauses, for 5 s at most. Keys that cross with letters added to a word that already shows are ordered by the engine.

**Test.** `web/tests/keys.test.ts`, under this bug's name.
