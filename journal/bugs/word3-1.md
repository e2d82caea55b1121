# word3-1: Replace all wrote the new word after every field and note

Found by the tester of the fixes to Word and the editor. The fix of wordui-14 caused it, and no release had it.

**Cause.** Every letter of the search could count as part of an object before it, so the empty text after each object matched. The test of that fix had searched only for words with a reference in them.
Replace also found a reference's `2` inside `12`.

**Fix.** An object counts only inside the match. Replace acts only where the match shows just the words that were typed, and the new words have each reference whole.

**Test.** `web/tests/objects.test.ts`, under this bug's name.
