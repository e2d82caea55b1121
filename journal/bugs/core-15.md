# A keyed Ctrl-Z of a restore forgot its key

- **Found by** the tester of the core. Its retry after a redo undid the restore again.
- **Cause.** With nothing to undo, nothing was written.
- **Fix.** The key is stored alone, and looked up first.
- **Test.** `core_ctrl_z_of_a_restore_forgets_its_key.py`.
