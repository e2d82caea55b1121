# service-1: an agent's words outlasted a complete sweep

**How it showed.** An agent reverted its own run with `keep`. A sweep and a reviewer's revert then found the run taken back, and left the words.

**Cause.** A run counted as taken back by its level alone.

**Fix.** `Selection::Author` names the edits that agents have kept of a reverted run, as a target of their own, so the undo restores the state
before. A person's revert of such a run releases those choices too. A person's `keep` stays.

**Test.** `service_agent_keeps_words_past_sweep.py`.

**Rejected.** Lifting the agent's revert and making a new one brings the whole run back where a previewed sweep does not list it.

**Cost.** A signature does not say whether an agent is a reviewer, so a reviewing agent's `keep` is overruled as well.

**Second try.** The agent kept its words by run, span, passages, clause and author, in an open run, and through a second agent. A revert of the author, a sweep and a
revert of the run removed them each time, and the undo of the first restored the text before. Nothing broke.
