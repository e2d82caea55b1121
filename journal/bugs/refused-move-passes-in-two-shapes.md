# A task can repeat a move that was taken back, in two shapes

- **Found by** a tester, on a real server.
- **Showed:** the move was made again with no warning if the same request first edited a word in the clause, or if it took the last clause to the top of a text with no final line break.
- **Cause:** by reading, a move is known by the words that arrive, and in the first shape those differ from the refused ones. The second has not been traced.
- **Fix:** none yet.
- **Test:** `retract-sim/src/stories/refusals.rs`, expected to fail
