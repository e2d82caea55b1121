# A restore cut a colleague's sentence

**Found by** a tester of the editor. Ben typed ` The Customer may not` and paused for 3 s. Ada's open comparison took those words in, her restore removed them, and he went on. If he did not pause, each click got 409.

**Cause.** The comparison followed the present, so its base kept moving into his sentence. The peer's only guard was to wait a second for his next key, and no wait tells a pause from an end.

**Fix.** The comparison is frozen. `GET …/changes` lists the runs `under_way`: open at the base, or holding the start of a sentence that such a run goes on with, since typing gets a new run every ten minutes.
A restore takes `leave`, and the editor leaves all of those unless they are ticked. Both are functions of the base, so a retry on another peer means the same. Edits of a left run that stood taken back stay in the restore,
which cancels the step that held them. No format changes: a restore just names fewer edits.

| Default without `leave` | Outcome |
| --- | --- |
| Take everything, as before | `rollback` and the clients would still cut the sentence. |
| Leave all open runs of others | Programs rarely close runs, and bare edits go into one that stays open for a minute. Their restores would no longer give the version. |
| Leave a person's automatic run that was typed key by key | Chosen. The reply says `left` and `adjusted`. |

**Tests.** `web/tests/versions.test.ts`, `retract-text/src/tests/under_way.rs`. They replace two tests that asked for a comparison that follows, and for the 409 while a run is open.
**Cost.** A comparison with the present also works out the restore's interval, in proportion to the chains.
