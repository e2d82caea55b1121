# load-7: a paused create took its copy for the first

**How it showed.** Seed 52085. A peer heard that nobody had the document, stood still for 8 s, and then called every replica in
touch.

**Cause.** The copy was dated when it was written.

**Fix.** It is dated by the oldest question that the answers were to.

**Test.** `claims::a_create_is_only_as_current_as_the_answers_that_nobody_had_the_document`. The seed passes at 099a588 with this
change.

**Cost.** None.
