# word-4

**Found** by the tester of Word files. Deleting a row gave the Buyer's duty to the Seller.

**Cause.** `w:vMerge` was copied and never read.

**Fix.** A cell continues only its own merge. Otherwise it begins a new one, which a redline tracks. Merges are stored after the map, where e710879b does not look.

**Test.** `tests/bugs/word_deleted_row_joins_another_merged_cell.py`
