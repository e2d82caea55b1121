# A deletion of a stranded copy takes the retry's words out of another sentence

Open. A tester of the core found it. Release 099a588 failed the same script in 5 of 7 tries, by chance of names.

**How it shows.** A keyed quote changes `30` to `60` on a server that is cut off, where Rae then deletes that sentence. On the healthy side the sentence has gone too, and the saved retry changes another.
After the heal that one reads `after  days`, with no mark. A correction of `60` goes there likewise.

**Cause.** The stranded copy yields, since it lost its place. All that named it is then written again on the retry, as though both were at one place.

**Not tried.** Carrying nothing over between copies at different places. `a_retry_that_found_its_quote_elsewhere_stands` wants a correction carried over, and one that stayed behind would stand alone where the
sentence was. A fix has to tell a deletion of the copy's sentence from a change to its words.

**Test.** `replica_deletion_follows_a_copy_elsewhere.py`.
