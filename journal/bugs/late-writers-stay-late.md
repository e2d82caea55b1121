# A writer who was once late stayed late

Found by timing each step of the main job. An agent that had fallen 140 ms behind waited a second or more from then on, and so did the revert of its run.

A late writer sends all that has gathered as one request. Two estimates then sent that to a copy: each key counted the same fragments again as if it were a paste, and each token counted as a possible move.
The copy stopped the loop for 7 to 300 ms, and got a tenth of a core, so the next request was larger still. On a full loop agents also had only a tenth of the time that people had.

Now a key or a token counts an eighth, one alone never goes to a copy, a live writer's copy has a sure share, and agents and returning clients each get half as much of a full loop as people do.

Tests: those of `retract-service/src/heavy.rs`, and `agents_and_returning_clients_keep_up_beside_people_who_fill_the_loop`.
Cost: in a much redrafted clause, such a request has held the loop for 55 ms. [The essay](../long-tail.md) has the figures.
