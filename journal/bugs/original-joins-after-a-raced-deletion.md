# `original` joined two clauses if the first one's deletion had raced the run

**How it showed.** A checker of clients' records had Bob change a word of a clause while Ann deleted the clause. `original` brought its words back without its line end.

**Cause.** A deleted line gets its end back unless words of it still showed, since then the end was deleted to join two lines. Bob's word showed, but Ann had never seen it.

**Fix.** Words that raced the deletion do not count.

**Test.** `original_gives_a_line_to_a_clause_whose_deletion_raced_the_run`.

**Cost.** None.
