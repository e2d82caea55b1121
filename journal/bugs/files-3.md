# An export to a party rewrote fields that name no bookmark

- **Found by** the tester of the fixes to files and clients.
- **Showed:** `IF`, `TA` and formulas went out broken, and `INCLUDEPICTURE` took its path along unasked.
- **Cause:** any unknown word before a switch, and any argument of an `IF`, counted as a bookmark.
- **Fix:** only operands do, and a bare name only before a reference's own switches.
- **Test:** `word_export_rewrites_fields_that_name_no_bookmark.py`
