# A file that was imported without its sender never went back whole

- **Found by** the author of the editor's question at an import. Whoever left it empty had to import again, and lost the work since.
- **Fix.** `POST …/sender` writes `received/sender`, and all that reads the first file's sender falls back on that: stripping, what a party has had, whose comments those are, and the list of versions. Only a person can, since it releases what an export would strip.
- **Rejected.** A late write of `version/received`, which 492499d6 would understand. It would also become the latest `received`, ahead of their real reply. The call therefore waits for `Level::SECOND`.
- **Tests.** `word/parties.rs` of `retract-peer` compares a late naming with one at the import. `senders.test.ts` does it in the editor.
