# Three contracts were misread

Fixed. The tester of real contracts found them.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A paragraph that begins `Section 2. “Refunds” and …` swallowed all later clauses | A stray number with a word was believed | It is a citation if it begins a sentence, and an open list without that word has had its number | `report_citation_swallows_later_clauses.py` |
| The quote `500` changed `12'500` | An apostrophe always ended a match, as in `Buyer's` | Between digits it does not | `report_quote_matches_inside_swiss_number.py` |
| `4.1(c)(ii)` was not found | Not the page break, since the report's control failed too: a lone `(c)` was not believed | An item that stands apart and introduces a list is | `report_page_break_hides_subclause.py` |

Other tests have since [replaced](../scripts-that-cases-replaced.md) `report_quote_matches_inside_swiss_number.py`.
