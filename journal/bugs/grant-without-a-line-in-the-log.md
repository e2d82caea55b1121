# A grant had no line in the access log if its caller hung up

- **Found by** a tester of sign-in and walls.
- **How it showed.** With one server paused, a client gave up on a grant and on the lifting of a wall. Both took effect, and no
  log had a line.
- **Cause.** The line was written after the reply was ready. A hang-up drops the call before that.
- **Fix.** Any write that is dropped in its handler gets a line with the status 499. Running it to its end would give the true
  status, but would also carry out writes that a hang-up now withdraws. A change of rights that ends in a 503 gets its own line
  too.
- **Test.** `firm_grant_without_a_line_in_the_log.py`.
- **Cost.** A look-up of the document's matter for each write.
