# Tests went on before a paused peer had stopped

- **Found by** a run of CI on a crowded machine.
- **How it showed.** A TypeScript test paused two of three peers, and its next revert came back `saved`, all within 0.6 s.
- **Cause.** The test's, and not a wrong answer. Linux hands SIGSTOP to one thread, and the others run on until that one gets a core.
  With its first thread starved, a peer answered 3,596 calls in the 3 s after the signal. The failed run kept no trace, so that this happened there is inferred.
- **Fix.** The tools of the TypeScript, browser and script tests wait until the process has stopped, as those in Rust and Python did. No assertion changed.
- **Cost.** None.
