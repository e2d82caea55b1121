# A keyed restore that was retried across the upgrade got 409

- **Found by** the tester of the core. The tester of the operator's tools found it too, as operator-4.
- **Cause.** e710879b put the version's text into the key, and the new code its name. The receipt also took the first copy for a revert.
- **Fix.** The text counts again. That costs a keyed restore one reading of the version.
- **Test.** `core_restore_retried_across_an_upgrade_is_refused.py`.
- **Still open.** An e710879b peer finds the key of a new restore, but can describe only an edit, and answers 404.
