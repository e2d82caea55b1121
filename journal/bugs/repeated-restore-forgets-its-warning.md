# A repeated `restore` forgot its warning

- **Found by** the tester of the operator's tools.
- **How it showed.** A restore stopped at a full disk. Its repeat did not say that a document was there only as of its move, and the rebuilt cluster let a removed person read.
- **Cause.** The warnings were gathered in the process, and only for documents that it was the first to bring.
- **Fix.** The folder keeps what it had of its own and what each backup said, in the blob `whereabouts`, until its peer has handed everything on. The warnings are read from that. So they also last through restores in several commands, and cover a backup that is damaged.
- **Test.** `operate_repeated_restore_forgets_its_warning.py`.
- **Cost.** 16 bytes a document, written twice for each backup. If the peer has run in between and has not finished handing on, a document that it has got meanwhile can be warned of needlessly.
