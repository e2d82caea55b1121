# A redo did not join two paragraphs again

- **Found by** the tester of the clients, after two Ctrl-Z and two redos.
- **Cause.** The repair of lines asked the end of the deleter's run whether the lines were joined, and there the join stood undone.
- **Fix.** It asks the version after that run's last deletion in the line.
- **Test.** `clients_redo_leaves_paragraphs_apart.py`.
