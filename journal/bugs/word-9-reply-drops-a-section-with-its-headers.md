# word-9

**Found** by the tester of Word files. Their deletion of a section's last paragraph dropped the section and its headers.

**Cause.** The deletion was shifted onto the mark that held the section.

**Fix.** A deletion is shifted so that the break stays if their file keeps it.

**Test.** `tests/bugs/word_reply_drops_a_section_with_its_headers.py`
