# A later revert of a run that an agent had kept went wrong in two ways

Found by a tester of the core, at 826179d. Both came from [the fix of service-1](service-1-agent-keeps-words.md), by which a person's revert ends every `keep` of an agent.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A person chose `keep` too, and the passage went | A `keep` of what is kept already wrote nothing | A person's is written if an agent's holds the passage | `review_person_keeps_what_an_agent_kept.py` |
| An agent's dry run showed the kept passage going, and its revert changed nothing | Every preview was signed as a person | It has the caller's kind | `review_agents_dry_run_is_a_persons.py` |

**Cost.** One more operation for each such passage. As a `keep` of its own it beats a concurrent `original`, which an agent's repeat still does not.
