# Three checks of `tests/check_word.py` fail on the real files

The checks are right. With one seed, each failure was compared with the XML of the two files.

| Check | Files | Cause |
| --- | --- | --- |
| Round trip of authors | RP047 | Ours, and since fixed: an author who only deleted another's insertion was not named (`word_redline_omits_who_deleted_anothers_insertion.py`) |
| A redline returns, saved by LibreOffice | scoda-v2, usds-task-order, RP001 | LibreOffice's file has deleted words as plain text again, or lacks three spaces. The import reports what the file says. |
| A clean copy returns, saved by LibreOffice | RP001 | LibreOffice's file lacks three spaces at a paragraph's end |
