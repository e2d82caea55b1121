# Three exports were broken

A tester of Word files found them.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A .dotx went out as a .docx that was still a template | Its content type was copied | It becomes a document's | `word_template_goes_out_as_a_docx_that_is_a_template.py` |
| Word's control characters in a text went out as U+FFFD | XML cannot hold them | They go out as line breaks, hyphens and spaces. U+FFFD in a reply to an earlier file is no change. | `word_control_signs_of_a_text_go_out_as_broken_signs.py` |
| A Word contract as .txt had no numbers, and U+FFFC for references | The plain text was written | It is the `numbered` view, or for .md the `markdown` view | `word_export_as_text_drops_numbers_and_references_unsaid.py` |

A page break goes out as a line break. A character that stood for a picture or a note is still U+FFFD, since that object is lost.
