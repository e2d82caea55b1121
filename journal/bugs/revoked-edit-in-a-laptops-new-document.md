# A revoked token's edits in a laptop's new document get no mark (operator-4)

- **Found by** the tester of the operator's tools.
- **Showed:** no replica marked them.
- **Cause:** a new copy left what it came with to the servers that it came from, and this one came from none.
- **Fix:** a copy that a laptop began vouches for nothing before it came.
- **Test:** `operate_revoked_edit_in_laptops_new_document.py`
