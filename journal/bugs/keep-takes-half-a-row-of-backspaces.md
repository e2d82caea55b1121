# The settlement `keep` joined two words

- **Found by** the judge of drafting. Backspaces erase `Sole ` of a run's `Sole payment`. Both runs are taken back, and `keep` of one passage gives `Solepayment`.
- **Cause.** The row of keys had passed over the run's hidden original. When that came back, it parted the row into two passages, and one of them was only the erased space.
- **Fix.** Text that was hidden between two erasing keys in a row parts no passage, unless it has a line end (`review/passages.rs`). So the keys are one passage, as a splice is, and keep its name.
- **Test.** `the_settlement_keep_takes_no_half_of_a_row_of_backspaces`.
- **Cost.** Nothing.
