# With a rebuild's founder dead, lists were empty and whole

- **Found by** the tester of the operator's tools.
- **Showed:** while a server was awaited and the founder was dead, a person's list had no documents and said `whole`.
- **Cause:** our own fix hid restored documents on every server, but only the founder reported a doubt, and one silent machine counts as covered.
- **Fix:** a silent server whose entry says anything of backups is not covered. So the founder keeps a list from being whole whether it answers or not.
- **Not chosen:** a doubt from every server. Lists would then name servers that had answered.
- **Test:** `rebuild_lists_nothing_as_whole.py`
- **Cost:** a founder that died while it awaited a server keeps lists from being whole until it returns or is drained.
