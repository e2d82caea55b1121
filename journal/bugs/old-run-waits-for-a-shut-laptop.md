# After an upgrade, typing got 503 while a laptop was shut

- **Found by** the tester of the operator's tools.
- **How it showed.** A run from before the upgrade got `unavailable` from every server, and never `run_closed`, while its author's laptop was shut or a server was dead.
- **Cause.** A writer who hears `run_closed` makes the edit again in a new run. So the peer first wanted an answer from everyone who might have taken it, and counted all holders and all the author's laptops.
- **Tried, in b9166e7c.** Of those out of reach, it counts only peers that last ran another release. A laptop counts only if the run began or was last written there, or if it is awaited after a restart. A laptop that has reached no server since its start closes its own old runs.
- **Test.** `operate_upgrade_stops_typing_in_an_old_run.py`, which is expected to fail.
- **Why that was undone.** The tester of the fix got `Do not not Pay`: a laptop that was upgraded offline called closed an edit that servers had saved. Keys could also show twice if an editor moved from a server to an offline laptop of the old release and back in one run, and that laptop stays away. So can those of a server that dies within moments of its upgrade, before it has passed them on. Releases before this one kept no record that could rule either out.
- **Next.** Not waiting for a peer that has been linked since its upgrade is nearly safe by itself. Wrong text is worse than a refusal, so all of it went.

## The way back strands laptops

Not fixed. A laptop at the new level makes no link to a cluster that was rebuilt at the old one (`a_laptop_links_to_a_cluster_that_is_rebuilt_with_the_earlier_release`). Letting it speak the lower level takes a second stored level, since its folder
must stay closed to the old release. Its edits also build on changes of the new level, which the old release would misread: a document that was put in a matter would be open to the whole firm. So its work would have to be made anew on the rebuilt text. No code was tried.
