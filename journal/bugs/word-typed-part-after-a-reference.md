# The typed rest of a citation after a live reference stayed, unsaid (late1-3)

- **Found by** the tester of the Word fixes. After `add_clause`, `Sections 2 and 3` read `Sections 3 and 3` if only the 2 was a field.
- **Cause.** The reader of citations saw U+FFFC for the first number, and so no citation.
- **Fix.** It reads the numbers that references show. A typed number of the chain follows its clause, and a typed item behind a reference gets a warning.
- **Missed at first.** `2.1` with a reference for the `2` alone, which another tester found. It now gets the warning: `word_typed_subnumber_after_a_reference_stays_unsaid.py`.
- **Not chosen.** Changing that item too: after an earlier edit of the same request the reference's number is no longer known.
- **Cost.** Nothing.
- **Test.** `word_typed_part_after_a_reference_stays_unsaid.py`.
