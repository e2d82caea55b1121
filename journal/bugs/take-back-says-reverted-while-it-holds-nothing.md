# A take-back read `reverted` although all its work was back

- **Found by** the tester of the fixes.
- **Showed:** two people took back one agent, and the first undid hers. The second's state stayed.
- **Cause:** the state asked whether all that a step had turned stands reverted, and this one had turned nothing.
- **Fix:** such a step is judged by what it found.
- **Test:** `core_take_back_says_reverted_while_it_holds_nothing.py`
- **Cost:** nothing.
