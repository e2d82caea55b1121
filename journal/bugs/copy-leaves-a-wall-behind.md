# A copy left a wall behind

- **Found by** a tester of sign-in and walls.
- **How it showed.** An owner copied a document out of a walled matter on her offline laptop. And a copy of a document in two
  matters was in only one. The walled person read both copies.
- **Cause.** A laptop looked for walls in the register, which only servers have. A new document could have only one matter.
- **Fix.** A laptop goes by the walls in its excerpt. A copy gets all its original's matters. It also first catches up with the
  holders in reach, which may have a narrower list.
- **Test.** `an_offline_laptop_copies_nothing_past_a_wall_that_it_has_heard_of`,
  `a_copy_is_in_both_matters_of_filings_that_have_raced`.
- **Cost.** A copy takes one more round trip between holders.
