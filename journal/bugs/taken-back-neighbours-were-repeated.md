# A task repeated a change that had been taken back with its neighbour

- **Found by** a tester: a run changed `Buyer may` to `Purchaser shall` by two rules and was taken back. Each rule then passed by itself.
- **Cause.** `outcomes` in `refused.rs` joins changes that only blanks part, so that it does not matter how they were quoted. A repeat of one of them then differed from the joined whole.
- **Fix.** Changes are compared both joined and one by one.
- **Test.** `across_taken_back_is_repeated.py`.
