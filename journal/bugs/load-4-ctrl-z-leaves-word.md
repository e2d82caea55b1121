# load-4: Ctrl-Z left a word, and nothing said so

**How it showed.** Ann made `four percent` into `ninety points`, and Lee made `points` into `cents`. Ann's Ctrl-Z answered `changed: true`, and left `ninety`.

**Cause.** Claims hold a value against any withdrawal, and only reverts have a report.

**Fix.** The reply of `…/edits/undo` lists as `kept` the text of the withdrawn changes that still shows.

**Test.** `load_ctrl_z_leaves_word_unreported.py`.

**Cost.** A pass over what the undone changes wrote.

**Second try.** The fault still showed on the live socket. Its answer now has `kept` too, and the editor names those words in a notice.
Tests: `load_live_ctrl_z_leaves_word_unreported.py`, and `load-4` in web/tests/receipts.test.ts.
