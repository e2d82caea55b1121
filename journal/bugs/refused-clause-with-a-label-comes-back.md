# A refused clause with a label came back

**Found by** the engineer who built refusals, reading the code.

**How it showed.** A partner takes back a new or moved clause in a list of `(a)`, `(b)` or `Section 1`, `Section 2`. The agent's
task makes the same change the next night, and gets no 409.

**Cause.** A new clause is checked before it is renumbered, so it still has its sibling's label. The check cut off only what
came before the first letter, and allowed 16 bytes more for a number.

**Fix.** Both results are widened to whole lines, and compared without the labels that the outline's own reader finds there
(`without_labels`). The allowance is gone.

**Tests.** `a_new_or_moved_clause_stays_refused_whatever_its_label`, and `each_form_of_edit_stays_refused_with_automatic_or_typed_numbers`
for Word. Both also repeat the edit after a clause has come in above.
