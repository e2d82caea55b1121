# The same edits gave texts that differed by a space, and `restore` another text than it showed

**Found by** the judge of generated drafting, as inexact undos.

- A doubled space was repaired only if the turned run had touched one of the two. The same state, reached by another revert, kept both.
  Now any revert at that seam repairs it, and none repairs two spaces that a race left with no revert.
- The settlement `keep` repaired no doubled space. It now turns the second soft, and shows that in its preview (`review/sparing.rs`).
- The settlement `restore` excused later deletions of words that an earlier edit had replaced, counting on that edit to hide them. Where a claim excused that edit too,
  the words showed, although the preview had none (`review/returning.rs`).
- A paste that supplied the words of a run's new line did not keep its line end against a racing revert (`rules/paste.rs`).

**Tests:** the stories in `retract-traffic/tests/stories.txt`.
