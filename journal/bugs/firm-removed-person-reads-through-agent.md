# Ada is removed from a document that her agent made, and reads on through a new agent of the same name

- **Found by** the tester.
- **Showed:** If a person's agent made a document with `authors`, its own name, such as `Claude (for ada)`, is on the list too. Removing only the person lets them read on through a new agent of that name. Remove both names.
- **Cause:** `sharing::listed` stored the agent's name beside its person's, and either name admits.
- **Fix:** store only the person's name, by which the agent gets in as well. An agent's name that someone lists on purpose still admits it by itself.
- **Test:** `firm_removed_person_reads_through_agent.py`
