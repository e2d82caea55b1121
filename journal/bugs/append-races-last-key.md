# Text that races the next key of a word can land inside it

**Open.** The checker of the promises found it with `SEED=30412 FAULTS=12 DISKS=1 MIXED=1` of `random_faults`, which reports the word as missing. No character is lost, and the replicas agree.

**How it shows.** After `Paymen` at the end of a line, its author types `t` while another appends ` Fees are due.`. About half the time that gives `Paymen Fees are due.t`, with no mark.

**Cause.** Both inserts follow the same character, and either can sort first.

**Why it stays.** Sorting first the key that continues its author's word would be a new replicated rule. A `merged` mark would not be one, and was not tried.

**Test.** `engine_append_races_last_key.py`.
