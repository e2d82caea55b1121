# Pasted cells went into one, and Replace all missed wrapped numbers

- **Found by** the second tester of the fixes (fixes2-1, 2 and 6). The first two came from the fixes of tables and of Replace all.
- **Showed:** `100 | 500`, cut and pasted back, landed in one cell. `thirty (30) days` was not found if `(30)` began a line. Replacing `2.1` changed an address.
- **Cause:** every pasted bar was escaped. Any line that began with a number was an item. Any search with a dot was for an address.
- **Fix:** a paste keeps its bars where it replaces as many, or the next cells are empty. A number is no marker after a line that runs on and has none of its kind. A search is for an address only with a domain, `@` or `//`.
- **Test:** `web/tests/cells.test.ts` and `finding.test.ts`
- **Cost:** nothing.
- **Later:** [Enter in a heading's cell](editor-keys-that-parted-tables.md) (fixes2-7).
