# Replace all of `us` changed `the US`

Found by a tester of the editor. It did so if the text had no small `us`, and gave `THE THE COMPANY` in a passage of capitals.

**Cause.** Only the text's own small `us` showed that a word was meant, and amid capitals nothing counted as an abbreviation.

**Fix.** `editor/capitals.ts` knows the short everyday words that are also abbreviations. After an article such a word is one. A bare `US DOLLARS` amid capitals still cannot be told.

**Test.** "an acronym is not the word that is spelt like it" in `web/tests/replacing.test.ts`.
