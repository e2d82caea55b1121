# A revert by clause asks where ff5ea87e was right

Open.

- **Found by** the reviewer of the judges, who saw that the scripts' `revert_clause` had come to accept any refusal.
- **Showed:** of the 53 reverts by clause in those scripts, 44 are refused as doubtful. ff5ea87e gave the right text for 32 of those, a wrong one for 10, and refused 2.
- **Cause:** the [rule](../revert-by-clause.md) asks whenever a line may have moved, where the pairing of lines guessed.
- **Fix:** none was tried. Going back to the guess would bring back the 10 wrong texts.
- **Test:** `review_clause_revert_asks_needlessly.py`. `DOUBTS` in `_user.py` now names each refusal that the other scripts accept, so a new one fails.
- **Cost:** nothing.

Other tests have since [replaced](../scripts-that-cases-replaced.md) `review_clause_revert_asks_needlessly.py`.
