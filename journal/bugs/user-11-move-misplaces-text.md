# user-11: a move took or tore other text

**Cause.** A move lacked the rewrite's guard for what may not be part of a clause, and took a line for a paragraph.

**Fix.** A clause that moves, or after which something goes, is refused if it has doubtful parts. Whole lines go to the edge of the paragraph. "There already" is
refused if the place is inside that paragraph.

**Tests.** `a_paragraph_goes_between_paragraphs`, `user_move_misplaces_text.py`.

**Cost.** 48 of the clauses of 22 real texts can be moved only by quote. Most of those do end in a footer or the next part's heading.

Other tests have since [replaced](../scripts-that-cases-replaced.md) that script.
