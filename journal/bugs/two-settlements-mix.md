# A settlement that was put back mixed with a later one

Found by a tester of the core, at 826179d, on one peer with no race.

**How it showed.** A place was settled with `keep`, that was undone, it was settled with `restore`, and the undo was undone. The text read `3060 days`, or had the run's words without the lawyer's and no mark.

**Cause.** A settlement ended only the choices that stood when it was made. One that was undone then could come back beside it.

**Fix.** `keep` also releases the dormant `original`, `restore` and `remove` of its passage, and those a dormant `keep`. So the later decision stands, and the earlier one shows again when that is undone.
The first try looked only at the first run of a passage, and the tester's script showed it on a passage of two runs. The second looked only at settlements, but the choices of two reverts of a run and its passage mixed in the same way.

**Tests.** `a_settlement_that_is_put_back_yields_to_a_later_one_of_the_other_kind`, `review_two_settlements_mix.py` and `review_two_reverts_mix_their_choices.py`.

**Cost.** Putting the earlier settlement back changes no text while the later stands. Settlements that are already stored release nothing.
