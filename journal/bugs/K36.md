# K36: two clusters under one host name shared a browser's token

Known from the design of proxies. The editor at one path sent the other cluster's token to its own.

**Cause.** A browser's storage is by origin.

**Fix.** Each cluster has its own names in storage, which all the paths that it lists as its peers share. One cluster of a host keeps the old names, so that nothing unsaved is lost in an upgrade.

**Not chosen.** Names for each path, which parted the peers of one cluster behind one proxy.

**Still open.** Signing out does not reach a tab at an unrelated address. Browsers give two sites no common storage, and a peer cannot tell that tab from another computer's.

**Test.** `web/tests/proxies.test.ts`, and `known.test.ts` for the rest.
