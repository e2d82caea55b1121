# A rejected change of a Markdown document stood twice after its take-back

- **Found by** a tester of reverts.
- **How it showed.** An agent deleted or moved a clause, the other side rejected that, and we took the agent back. The clause stood twice, or left a bare `2`.
  Of 48 such stories, in four layouts, 42 ended wrong. The rejection alone already lost the clause's `##` and `**`, and left blank lines.
- **Cause.** Their file has words, and no marks. Those were written before the next paragraph, a few line ends away from the deleted ones, so the engine did not see them as typed back.
  A rejected move became a deletion and an insertion.
- **Fix.** `pour/rejections.rs` finds the passages in which their untracked changes give the words of the redline's base. Those get that version's Markdown back, by an ordinary edit with moves.
  The file is then compared with the result, so whatever else they did, also inside such a passage, comes in as before.
- **A first try was too wide.** It compared only letters, and put back all that a comparison of the sources found near a rejected word. A tester showed that this undid an accepted `€`,
  a link's new address and notes that they never saw. Now our changes come from the history, every sign counts, and only passages with whole lines or marks are put back, each change in its own place.
  None may have front matter, a note that does not merely move, or marks of words outside it. Other passages come in as they always did.
- **Tests.** `word_rejection_undoes_what_stood_beside_it.py`, `a_rejected_clause_returns_once_and_with_its_marks`, `revert_doubles_a_markdown_clause_that_they_put_back.py`, `revert_of_a_rejected_move_leaves_a_bare_number.py`.
- **Cost.** Such a reply is compared twice.
- **Not done.** If they type a deleted clause again into a clean copy, there is no redline's base to go by.
