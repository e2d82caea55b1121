# Replace wrote `party a`

- **Found by** the tester of the fixes to files and clients.
- **Showed:** `Supplier` to `Party A` gave `each party a`.
- **Cause:** all letters were lowered.
- **Fix:** a later letter that stands alone keeps its capital. A name is still lowered if the text has each of its words in small letters.
- **Test:** `web/tests/finding.test.ts`
