# A redline gave our take-back their name, and a comparison named nobody for `keep`

A tester of Word files took back their second offer, and the first went out as *their* insertion, so rejecting our changes gave "9060 days". Words that an open
outside run had written always bore that run's name. Now whatever has brought them back since the redline's base comes first (`traced_pair`).

A tester of the record settled a place with `keep`, and the comparison had no `by`. `Between` counted only the edits whose levels a step writes. It now also counts
those that a step spares, and so the undo of that step too.

Tests: `an_offer_that_our_take_back_brings_again_goes_out_in_our_name` and `a_comparison_names_whoever_kept_a_passage_and_whoever_undid_that`.
