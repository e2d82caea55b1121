# A renumbering raised an amount, changed cited laws and missed items

- **Found by** the tester of the clients.
- **Showed:** `clause 2, 3 (three) months` became `clause 3, 4 (three) months`, which an earlier fix had caused. `UCC ARTICLE 2`, `article 2 du Code civil` and `§ 2 UStG` changed. `Paragraph (b) of clause 2`, `Clause 2 (b)`, `Section 2.0` and `survive: 1 (Scope) and 2 (Duties)` stayed with no warning, and so did an item's `paragraph (a)` when it moved to another list. `2.1.1` straight under `2.` kept its stem. A new clause in a file with CR for line ends got LF.
- **Cause:** any bracket counted as a title, capitals switched names off, a bare item was looked for only near its citation, and a stem came only from one level up.
- **Fix:** only a capitalised title or a plural makes a further number sure. In capitals, any word but a preposition or conjunction may be a name. An item beside a clause's number stays, and is listed if it has changed in that clause or near the citation. So is a bare number with a title. New clauses use the line ends of other new prose.
- **Test:** `tests/renumbering.rs` in `retract-prose`, and the five scripts `clause_renumbering_*`, `clause_cited_item_*`, `clause_numbers_*` and `clause_added_*`. 429 new clauses in nine real contracts gave the same texts before and after. They gave new warnings for the survival clauses of two, whose plain numbers had gone stale unsaid.
- **What the first fix broke:** it took such an item for that clause's, and so changed `clause 2, paragraph (a) of this clause`. It also raised `2.0 tonnes`. The tester of the fixes found both, and that `3 (Class A) shares` still changed. Tests: `clause_renumbering_takes_an_item_for_another_clauses.py` and `clause_renumbering_changes_other_amounts.py`.
- **Cost:** more citations are left and listed.
- **Not done:** The reader knows English, and little of other languages. A name in a form that it does not know can still be taken for a clause of the text.

Other tests have since [replaced](../scripts-that-cases-replaced.md) `clause_renumbering_changes_other_amounts.py`, `clause_renumbering_takes_an_item_for_another_clauses.py`.
