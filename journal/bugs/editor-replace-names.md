# Replace wrote `john smith` and `EBay`

Found by the tester of the fix of writing-10, which caused it.

**Cause.** The new words took each match's capitals, whatever they were.

**Fix.** `capitals.ts` lowers only words that are known to have a form in small letters: usual defined terms, and words that the document has so. It raises no first letter of
a word that has other capitals or is an address. A name goes into capitals only beside other capitals.

**Not chosen.** Telling a noun by its ending, which takes `Baker` and `Taylor` for nouns. With the list, an unusual term keeps the capital that was typed.

**Test.** `web/tests/finding.test.ts`, "Replace leaves a name…".
