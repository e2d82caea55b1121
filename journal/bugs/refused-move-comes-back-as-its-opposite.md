# A refused move passed as its neighbour's opposite move

- **Found by** the engineer who built refusals, by reading.
- **Showed:** after “2 after 3” was taken back, “3 before 2” was made, with the same result.
- **Cause:** a move is known by the words that arrive, and the two name different words.
- **Fix:** a move is compared in both readings: as its passage's, and as that of the text which it passes.
- **Test:** `a_refused_move_does_not_pass_as_its_neighbours_move_the_other_way`, and the same in Word documents
