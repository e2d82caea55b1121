# The servers' repair of a raced word hid saved keys

- **Found by** the tester of the engine's fixes (late2-1 to 4).
- **Showed:** `10500` became `10 000` again at a heal, a `65` that raced `original` vanished, and so did two people's endings. None was reported. All came from the repair of raced words.
- **Cause:** the repair took a word for formed by the revert, and covered letters or excused deletions of edits that stood.
- **Fix:** a server writes no such repair, and the word stays `merged`.
- **Test:** the three `engine_servers_repair_` scripts.
- **Cost:** more raced words stay marked.
- A revert that races nothing had [the same hole](revert-of-a-raced-deletion-hides-keys.md).
