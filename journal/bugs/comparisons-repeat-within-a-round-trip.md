# On a long link, a comparison was asked for again before its answer could come

**Found by** `short_answers_are_not_asked_for_again_within_a_round_trip`, which allows 18,750 bytes. It took 18,618, and 18,760 once format level 2 had shifted its timing by 300 ms.

**Cause.** Each heartbeat with another digest began a comparison. Over a round trip of 2 s that made 15 questions and 15 answers, where about 6 would do. The change itself crossed once.

**Fix.** A heartbeat begins none while one that still counts has had less than a round trip. The story now takes 17,902 bytes. **Cost.** None on a short link.
