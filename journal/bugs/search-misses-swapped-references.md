# A search lacked a Word document whose references were swapped

- **Found by** a tester of sign-in and walls.
- **How it showed.** “Clause 1 prevails over clause 2” was turned round. A `whole` search did not find the new words.
- **Cause.** The index skipped a version whose stored text was the same, and in that each reference is one placeholder.
- **Fix.** For a Word document it compares the words that show.
- **Test.** `across_swapped_references_are_not_indexed.py`.
- **Cost.** A Word document is laid out for the index after any change, also a comment. **Still open:** a task can repeat such a
  swap after it was taken back.
