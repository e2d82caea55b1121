# A rejected change of a Markdown document stood twice after its take-back

- **Found by** a tester of reverts.
- **How it showed.** An agent deleted or moved a clause, the other side rejected that, and we took the agent back. The clause stood twice, or left a bare `2`.
  Of 48 such stories, in four layouts, 42 ended wrong. The rejection alone already lost the clause's `##` and `**`, and left blank lines.
- **Cause.** Their file has words, and no marks. Those were written before the next paragraph, a few line ends away from the deleted ones, so the engine did not see them as typed back.
  A rejected move became a deletion and an insertion.
- **Fix.** `pour/rejections.rs` finds the passages in which their untracked changes give the words of the redline's base. Those get that version's Markdown back, by an ordinary edit with moves.
  The file is then compared with the result, so whatever else they did, also inside such a passage, comes in as before.
- **Tests.** `a_rejected_clause_returns_once_and_with_its_marks`, `revert_doubles_a_markdown_clause_that_they_put_back.py`, `revert_of_a_rejected_move_leaves_a_bare_number.py`.
- **Cost.** Such a reply is compared twice.
- **Not done.** If they type a deleted clause again into a clean copy, there is no redline's base to go by.
