# The typed rest of a citation after a live reference stayed, unsaid (late1-3)

Open. The tester of the Word fixes found it. The test is `word_typed_part_after_a_reference_stays_unsaid.py`.
