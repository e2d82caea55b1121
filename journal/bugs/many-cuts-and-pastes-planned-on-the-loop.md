# Many cuts and pastes in one request were planned on the event loop

**Found** by CI: `engine_cuts_and_pastes_hang_peers.py` saw a health call wait 1.1 s, where it allows 1. It had passed until then with little to spare, at 0.76 to 0.80 s.

**Cause.** A request with more than four moves is planned on a copy, but only moves that were asked for by name counted. A cut and a paste make the same move.

**Fix.** Pairs of a cut and a paste count too (`moves_among` in `write.rs`). The health call now waits 4 to 14 ms, and 21 ms with 70 pairs.
Replacements do not count as cuts, since an agent's five reworded phrases would then cost a copy.

**Test.** That script, unchanged.
