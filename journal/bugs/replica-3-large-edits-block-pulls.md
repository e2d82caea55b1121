# replica-3: a stream of large edits blocked reverts and healing

**How it showed.** While an agent saved 20 KB edits, another home got no answer to any pull.

**Cause.** A large push had the subject of an answer, so each pull passed for a repeat.

**Fix.** Pushes have their own subject. The answer leaves out the changes that are still on their way, and follows them on the
bulk channel, so a paste still crosses a thin line once.

**Test.** `slow_links::a_stream_of_large_edits_does_not_keep_another_home_from_asking`, and `replica_large_edits_block_*.py`.

**Cost.** A large push is decoded once more for each receiver, to name its changes.
