# A renumbering changed cited laws, and missed citations (clients-1, 2, 3, 8, 9)

Fixed. The tester of the clients found them.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `Regulation 2016/679, Article 9(1)` became `Article 10(1)` | A name was looked for in one token on each side, and an item need not exist | Names are looked for past commas, brackets and years, for a whole chain of citations. Every item must be in the clause. |
| `Sections 3 & 4` became `4 & 4`, and `2 days` became `3 days` | The reader stopped silently, and trusted every number after a plural | It reads more links, abbreviations and Markdown. A number that it is unsure of stays and is listed. |
| `Sections 2 to 4` lost a clause | Each end followed alone | A range follows only if the same clauses lie between its ends |
| A colleague's saved citation was passed over | The request relied only on the numbers that it replaced | It relies on all clause numbers and citations |
| A new clause kept straight quotation marks | Only line ends were adapted | It is styled as other new prose is |

The tester of that fix found names after the number that it missed, such as `section 3 Sale of Goods Act` and `Article 3, GDPR` (reviewing-r3).

**Tests.** `reviewing_new_clause_changes_a_law_named_after_it.py`, `citations_follow_unless_they_may_mean_another_text`, `a_seeded_citation_means_the_same_clauses_or_is_left_and_listed`, and the scripts `clients_new_clause_*`, `clients_citations_follow_in_part.py` and `clients_renumbered_range_drops_clause.py`.

**Cost.** More citations are left and listed, such as one after `payable by Customer,` or a range that gains the new clause. A stale request reads both texts' citations once.

**Left.** A name that opens its sentence cannot be told from `However,`.

Other tests have since [replaced](../scripts-that-cases-replaced.md) `clients_citations_follow_in_part.py`, `reviewing_new_clause_changes_a_law_named_after_it.py`.
