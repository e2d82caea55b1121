# The quote `20__` matched a bare `20`

**Found by** a tester of the clients.

**How it showed.** An agent read "1 May 20__", a lawyer filled it in, and the agent's replacement of `20__` turned "20 days" into "2027 days".

**Cause.** Up to three underscores or asterisks beside a word were folded away as emphasis, with or without a partner.

**Fix.** Marks that have no partner in the quote must stand in the match. Half of an emphasis still matches where the text has it.

**It caused a stall,** which a tester of the fix found: each match was read again, so a long quote in a repetitive text took 6 to 14 s.
The text's marks are now listed once (`a_long_quote_with_a_blank_is_not_looked_for_in_each_match`).

**Tests.** `a_short_blank_in_a_quote_must_stand_in_the_text`, `user_quoted_blank_matches_number.py`.
