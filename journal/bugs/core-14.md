# A keyed restore that was retried across the upgrade got 409

- **Found by** the tester of the core. The tester of the operator's tools found it too, as operator-4.
- **Cause.** e710879b put the version's text into the key, and the new code its name. The receipt also took the first copy for a revert.
- **Fix.** The text counts again. That costs a keyed restore one reading of the version.
- **Test.** `core_restore_retried_across_an_upgrade_is_refused.py`.
- **Still open.** An e710879b peer finds the key of a new restore, but can describe only an edit, and answers 404.
- **Why no fix here is sound.** That peer's code is fixed: it answers only if the key's change is an edit in a run. So the upgraded peer would have to write one while any peer or laptop of e710879b may hold the document.
  As the restore itself, that edit brings back the bugs that made restores reverts, and needs a quorum. As an empty edit on top of the revert, it would be the `change` on every receipt, which a Ctrl-Z then names, and the old peer would say `changed: false`. A wrong receipt is worse than this refusal, which writes nothing.
