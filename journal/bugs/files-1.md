# A retried Word reply got the receipt of another file

- **Found by** the tester of the fixes to files and clients.
- **Showed:** its comments were lost, although the reply said `saved`.
- **Cause:** its key had won the claim for the words, and a colleague's file with those words was written under it.
- **Fix:** a key whose record is of another file is no earlier try.
- **Test:** `word_retried_reply_gets_anothers_receipt.py`
