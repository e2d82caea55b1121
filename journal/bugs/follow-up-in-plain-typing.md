# A peer let a held replacement go while its corrector was typing in it

- **Found by** the judge of drafting, once its peers followed up outgrown claims as real ones do: 2 of 1,500 stories.
- **It showed** as words that vanished, or an original that came back, between two keys of an ordinary edit after a revert.
- **Cause.** `steady.rs` noted as outgrown any claim that the page relied on, also one for an earlier correction.
- **Fix.** That rule is gone. Only a row's own passing claims are noted (`rules/rows.rs`).
- **Test.** The stories that begin `Breach release 50.` and `Option award.` in `retract-traffic/tests/stories.txt`.
