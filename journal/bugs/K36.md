# K36: two clusters under one host name shared a browser's token

Known from the design of proxies. The editor at one path sent the other cluster's token to its own.

**Cause.** A browser's storage is by origin.

**Fix.** Each cluster has its own names in storage, which all the paths that it lists as its peers share. One cluster of a host keeps the old names, so that nothing unsaved is lost in an upgrade.

**Not chosen.** Names for each path, which parted the peers of one cluster behind one proxy.

**Still open.** Signing out does not reach a tab at an unrelated address. No way to it is left:

| Way | Why not |
| --- | --- |
| Storage or a cookie | Two sites have none in common. |
| A hidden frame of the other address | Browsers give a frame storage of its own for each top site, as Chrome has since 115, so it does not see that tab's. |
| A visit to the other address | The tab cannot know it, since any alias or proxy serves the editor. Visiting those that the cluster lists would need a window or a redirect for each peer, and miss one that is down. |
| The peers | To them that tab looks like another computer's. Ending the token ends it there too, which `retract revoke` does. |

**Test.** `web/tests/proxies.test.ts`, and `known.test.ts` for the rest.
