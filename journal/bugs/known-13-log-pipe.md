# known-13: a stalled log reader freezes the peer

**How it showed.** With standard error a full pipe, the next log line stopped all answers, and SIGTERM was ignored.

**Cause.** Lines were written on the event loop.

**Fix.** A queue of 8,192 lines and a thread. Lines that do not fit are counted, and a later line says how many. A stop waits a second for the last lines.

**Cost.** A line is in the log a moment after its event, and a peer that is killed may lose its last. One test read the log straight after a
request, and now waits until the last request's line is there before it makes the same assertions.

**Test.** `known_log_pipe.py`.
