# A browser test typed while a dialog was still open

Found by the lead, by repeating browser tests on a full machine after a CI run had failed in them and its log had lost the test's name. So it is not proved that this was that failure.

**How it showed.** `documents.test.ts` restricts a document, waits until a reader is shut out, and types. In one of four runs the keys went nowhere.

**Cause.** The reader is shut out as soon as the share reaches their server, which can be before the sharer has the reply that closes her dialog. A modal dialog makes the text inert. The editor is right; the test was wrong.

**Fix.** `Tab.place`, with which every test begins to type, waits until no modal dialog is open. The end of CI's log now names each test that failed.

**A second one,** found the same way: `random.test.ts` killed a peer and started it again 100 ms later, when on a full machine the old process still held its folder. `Cluster.restart` now waits for its exit.
