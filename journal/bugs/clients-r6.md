# clients-r6: the editor previewed one import and made another

Found by the tester of the clients. A party's second file also took back a change of its first, which the preview had not shown.

**Cause.** The dry run named no real sender, and the peer compares a file with its sender's earlier ones.

**Fix.** The preview follows the name. If the name is newer than the preview, the file is compared again first, and is not brought back if that reads otherwise.
Each change in the preview now also says who tracked it, or that nobody did, which was left of wordui-4.

**Cost.** One more dry run, or one for each pause in typing the name.

**Test.** `web/tests/replies.test.ts`.
