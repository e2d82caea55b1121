# A reply to a long table moved our edit to another row

A tester of Word files returned 120 repriced rows without the first. Past 100 changed rows they were paired by order, so each took its neighbour's words.

Past that size, `reply/pairing.rs` now weighs the pairs that share a word, from the rarest word on and about 200 for each row, and takes the best chain of them.
What lies between is paired as before. Only over 100 rows in a row that no such word tells apart still go by order.

Test: `a_long_table_is_paired_as_a_short_one_is`, with 10, 120 and 3,000 rows.
