# A dropped Word file had no sender

Found by a tester of the editor. Fixed.

**How it showed.** It went back to the party that had sent it with its styles renamed, its lists cut and their comments gone.

**Cause.** The browser's import never sent `from`, and nothing said that an export was stripped.

**Fix.** The import asks who sent each Word file. Send says what anyone else gets. The export's reply has `stripped`, which the editor and the command report. It is no warning, since those are for what a sender may not expect.

**Left.** A document that was imported without a sender cannot be given one later.

**Tests.** `web/tests/senders.test.ts`. **Cost.** One more click for each import of Word files.
