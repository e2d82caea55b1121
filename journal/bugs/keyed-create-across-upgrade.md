# A keyed create that was resent across the upgrade doubled the document

Found by a tester of the operator's tools, at 223dd08.

**How it showed.** 099a588 took a create and was stopped. The resend went to an upgraded server. When the first came back, every replica held the contract twice.

**Cause.** Two imports are one only as the same bytes, and the opening carries the number of the rules, which we had raised to 3.

**Fix.** An import keeps the number 2. No rule plans it.

**Test.** `operate_upgrade_doubles_keyed_create.py` holds three imports to the names that 099a588 gives them. The first case passes too.

**Open, from ab9a881.** That release named a document by its key alone. If it took a create that no other machine has, and the resend comes before that server is back, there are two
whole documents. The upgraded server could only know by refusing keyed creates whenever any server is away. `operate_first_release_create_twice.py` shows it.

**Why no fix is sound.** The upgraded servers hold the same bytes whether or not the absent one took a create, so they must treat every keyed create alike. That leaves three ways.

| Way | What it breaks |
| --- | --- |
| Refuse while a server that last ran ab9a881 is away | Every client keys its creates, so one dead machine would stop all new documents until it is given up |
| Name the document by its key alone meanwhile | Two texts under one key meet in one history again, which is why the ID has its content. A true resend would stand twice in one text, unless it had ab9a881's very bytes. |
| Drop one of the two when the server returns | Both IDs have been given to a client, and either may have edits by then |

The upgrade's first step, to wait for Safe, rules the case out for any create from before it. None of the three was built.

**No fix is possible.** Servers B and C are upgraded, A is away, and B gets a keyed create. B and C have the same disks and messages in these three histories.

| While it was cut off, A | Its client was told the ID |
| --- | --- |
| Took this create under ab9a881 | Of the key alone |
| Was upgraded, to 099a588 or later, and then took it | Of the key and the content |
| Died, and took nothing | None |

The third makes B answer, since one dead machine must not stop new documents. B's answer is one ID, and the first two need different ones. So in one of them the client holds two IDs for one key,
and may have edited under both before any server can know. An edit names its document's own first change, so the two histories cannot be joined afterwards without dropping saved edits.
Choosing the key alone would move the fault from ab9a881 to 099a588 and to this release.

The same holds for an agent's or admin's create (`upgrade_agents_unsaved_create_gives_two_documents.py`). Releases before 0.5.0 left the token's kind out of the ID and 0.5.0 put it in, and A may have run either.
