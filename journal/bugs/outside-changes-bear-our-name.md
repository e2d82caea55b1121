# The other side's changes bore our lawyer's name

**Found by** a tester of the editor, in Versions and History. Colour by author had it too.

**Cause.** An outside run's `author` is whoever brought the file in. Those screens ignored `outside`, and a revert had only `run_authors`.

**Fix.** A revert also has `run_writers`, and the screens say `Tern Ltd (outside)`, since anyone can type a name into a file. Reports and choices had the same fault,
and say `the other side`: the claimed name is JSON that only the service reads.

**Test.** `web/tests/word.test.ts` and `replies.test.ts`. **Cost.** One look-up for each run of a listed revert.
