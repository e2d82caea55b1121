# A deleted clause came back without its `not`

**How it showed.** A tester of reverts had an agent delete `The Supplier is not liable…`, and a lawyer change the first word of the next clause. After two earlier,
reverted drafts there, the revert gave `is liable`, and blamed the lawyer. A Ctrl-Z lost the word too.

**Cause.** A window leaves out the middle of a long hidden gap. `Spot::scraps` read the text as one run had found it, and if the last slot before the left-out
part was another run's, nothing marked that place. So `not` and `English`, which lay 150 slots apart, read as one word. Its "scrap" was covered.

**Fix.** That place parts words in this reading as in the others.

**Test.** `a_clause_returns_with_its_not` in `retract-traffic/tests/redrafted.rs`, after 2, 20 and 200 drafts, by keys and by Ctrl-Z too.

**Cost.** None.
