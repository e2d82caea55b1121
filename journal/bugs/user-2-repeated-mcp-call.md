# user-2: a repeated MCP call applied twice

Also the repeated MCP `revert` that overrode a person's undo.

**Showed.** After another edit of the run, a repeat was made again if anyone had changed its words, and a repeated move undid itself.

**Cause.** `is_undone` counted words in the whole text. Reverts, undos and settlements had a new random key each time.

**Fix.** The peer answers from history. For a repeat it takes the text without the run's edits from that change on, and without only the later ones.
The receipt says `undone` if the present text reads as the first of those in every place that the change touched. Others' edits are in all three texts,
so they cancel out. Reverts, undos and settlements get a key from their arguments, and the next key only if the agent itself undid the last.

**Tried.** The redline and dry runs do not give the text just before a change, so the MCP server could not work this out by itself.

**Tests.** In `test_mcp.py`: `test_what_others_do_to_an_edit_never_makes_its_repeat_new`, `test_a_move_is_made_again_only_once_the_run_has_moved_it_back`,
`test_a_repeated_revert_never_overrides_a_persons_undo`. `user_mcp_repeat_applies_twice.py`.

**Cost.** A new optional field of `EditReply`. A repeat whose run has gone on costs a copy of the document and three comparisons, off the loop.
A call that the run has undone only in part, or replaced with other words, counts as a repeat. Its note says to pass a new key.

**Second try.** Two calls that their run had undone in part were repeated. Each got its first receipt with the note, and changed nothing.
