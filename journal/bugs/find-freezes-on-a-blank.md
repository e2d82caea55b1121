# Find froze the editor on a blank to fill in

**Found by** a tester of the clients, in the Series Seed agreement.

**How it showed.** Selecting a blank of 44 underscores and pressing Ctrl-F, or typing `____________%` into Find, froze the tab for good.

**Cause.** `readerPattern` lets marks of emphasis stand between any two typed characters. A typed underscore is such a mark too, so against a row of
them the pattern tried every way to choose which were the typed ones. Asterisks, ticks and invisible characters did the same.

**Fix.** A typed mark takes the first that fits, so there is one way to match. Four or more underscores are no longer marks at all, as for the peer's reader:
Find does not read across a blank, and Replace does not keep or remove it as if it were emphasis. A typed blank finds a whole one that is at least as long.

**Tests.** `reading.test.ts`, and "a blank to fill in is found" in `finding.test.ts`, in a browser.

**Failed try.** Telling rows of all three signs from marks, by looking back and ahead at each joint, made the pattern for a whole page take 4 s to compile.
As it is now, that takes about 0.8 s on a busy machine, against 0.5 s.
