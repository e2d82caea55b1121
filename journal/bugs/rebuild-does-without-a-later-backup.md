# A rebuild did without the server that had the later backup

- **Found by** the tester of the operator's tools.
- **How it showed.** A document was restricted between two backups. The new cluster served it to everyone if the server with the later one died as it joined, or was not among the document's likely holders in a large cluster.
- **Cause.** A copy does without one silent machine, since what is saved is on two. What is restored is on one.
- **Fix.** A server's entry already says that it has restored what no other may have. A copy that may come from a backup now hears every such server before it has caught up, and waits for a silent one until that is drained with `--accept-loss`. Meanwhile only admins see it, and lists are not whole.
- **Wrong guess.** That a restored copy counts as partial. It is whole and unchecked.
- **Tests.** The two stories `a_restriction_holds_although_…` in `retract-sim/src/stories/backups.rs`.
- **Cost.** In a cluster of over 64 machines, each restored document is asked of every server that has restored backups, as it was in a smaller one.
