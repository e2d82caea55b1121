# A second Send to one party hid the changes of the first

Found by a tester of the editor. A lawyer downloaded a redline, mended a typo and sent again. Only the typo was tracked.

**Cause.** The redline was by default against the last exchange, which was now her own download. Nobody knows whether that was ever mailed.

**Fix.** The default is the last version that came *from* that party. If there is none, or she chooses a sent one, the dialog says that earlier changes are not tracked.

**Test.** "a second try at sending a redline…" in `web/tests/senders.test.ts`.
