# A party's third file was dropped or doubled

- **Found by** the tester of the clients (clients-r3). After 60 and 90, a file with 60 was a repeat. A file with the changes of two earlier ones gave `6060`, as did one change under two stamps.
- **Cause.** A match with any earlier return was a repeat, and a file was compared with one earlier return of the same base at most.
- **Fix.** A match is no repeat if a later file has changed its places. A file is compared with the merge of all returns of its sender that it meets and that its base lacks.
- **Test.** `word_third_reply_is_dropped_or_doubled.py`.
- **Cost.** An outdated file that is saved again and imported by mistake now makes a run to review. The same bytes are still a repeat.
