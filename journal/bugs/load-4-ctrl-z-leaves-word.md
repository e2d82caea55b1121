# load-4: Ctrl-Z left a word, and nothing said so

Open. It is fixed over HTTP, and not on the live socket.

**How it showed.** Ann made `four percent` into `ninety points`, and Lee made `points` into `cents`. Ann's Ctrl-Z answered `changed: true`, and left `ninety`.

**Cause.** Claims hold a value against any withdrawal, and only reverts have a report.

**Fix.** The reply of `…/edits/undo` lists as `kept` the text of the withdrawn changes that still shows.

**Test.** `load_ctrl_z_leaves_word_unreported.py`.

**Still open.** The live socket's answer has no `kept`, so the editor does not show it. That was not tried.

**Cost.** A pass over what the undone changes wrote.

**Second try.** The fault shows on the live socket: `load_live_ctrl_z_leaves_word_unreported.py`, which is expected to fail.
