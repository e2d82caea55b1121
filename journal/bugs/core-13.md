# A sweep's undo said complete and restored nothing

- **Found by** the tester of the core. A restore had cancelled the sweep's first undo.
- **Cause.** The line of undos and redos counted cancelled ones.
- **Fix.** It leaves them out. A retry of the cancelled undo still changes nothing.
- **Test.** `core_sweep_undo_is_complete_and_restores_nothing.py`.
