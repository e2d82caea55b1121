# A doubled create is falsely in touch

known-4, still open. The tester of the known bugs showed it: `known_create_on_both_sides_is_falsely_in_touch.py`.

**Cause.** The side that has all three homes cannot know that machines joined the other side, and took the same keyed create there. So it could only withhold its claim. Two ways were weighed, and neither was built.

| Option | Against it |
| --- | --- |
| List every silent server in a keyed create's first list | With any two machines down, no new document would take a comment or a bare keyed edit without `alone` |
| Note the silent servers beside the list, for readers alone | Every document that is made while a machine is down would warn of it. It needs a chore to end that, and misses a create in a cut's first moments. |
