# Pages of a search skipped documents if a clock was wrong

- **Found by** the checker of promises.
- **Showed:** on a server whose clock was 3 s fast, pages skipped 1 or 2 of 24 matching documents that were edited meanwhile.
- **Cause:** documents were ranked as of the asked server's clock. A later edit could bear an earlier date, and lift its document to a page that had been read.
- **Fix:** they are ranked as of the slowest clock, as in a list. The first round is repeated if that changes a rank. While a clock is slow, the latest changes rank too low.
- **Test:** `pages_of_a_search_have_each_document_once_although_a_clock_is_wrong`
