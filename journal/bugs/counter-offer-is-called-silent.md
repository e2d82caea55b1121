# A counter-offer was called a silent edit

A tester of Word files played 30, 90, 60, 75 with all changes left tracked. The import saw a silent return to 30, and taking back the 75 gave 30.

Which changes are theirs was found by flipping them one group at a time towards the base, by pairs of letters. Shared digits led that to a dead end.
If it ends short of the base, `exact_reading` in `reply/words.rs` now searches for the choice that gives just the base, in one pass.

Test: `a_counter_offer_is_tracked_whatever_digits_the_offers_share`, on 480 sequences. With a truly silent edit within 24 characters no such choice exists, and the
closest still counts.
