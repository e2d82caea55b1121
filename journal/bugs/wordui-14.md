# wordui-14: Find missed cross-references

Found by the tester of Word files in the browser.

**Cause.** It searched the text, in which each is U+FFFC.

**Fix.** An object may stand for any part of the words, and such a match is checked against what it shows. Replace leaves objects alone.

**Test.** `web/tests/objects.test.ts`, under this bug's name.
