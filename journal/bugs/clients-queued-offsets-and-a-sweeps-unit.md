# TypeScript put edits in the wrong place, miscounted a sweep's offsets, and locked a handle out

Found by a tester of the clients. The tests are in `clients/typescript/test`.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Two edits by offset were sent without awaiting the first, which failed. `5,000 euros` became `45000 euros`. | The queue went on with the old base, but the second's offsets counted on the first. | Edits that were asked for before a failure are refused if they have offsets into the run's own text. One with its own `base` or a whole text ends that. | "offsets that wait behind a failed edit…" |
| A sweep's `kept` and `spots` were too small by one for each character beyond U+FFFF. | A sweep took no `unit`. | Its four calls take one, and pass it to each document's step, where earlier releases already read it. | "a sweep counts offsets as JavaScript does" |
| After 1,500 writes side by side, every call of the handle got 413. | Each added a version to `after`, and only a later write could shorten that. | A handle sends 128 writes at a time, in all three clients, so each later one covers those before it. | "many writes side by side…" |

Refusing all offsets after any failure was weighed and dropped: a program that awaits an edit, catches its refusal and goes on counts rightly.

**Cost.** The new TypeScript client's sweeps need a peer of this release. The upgrade's order already has clients last.
