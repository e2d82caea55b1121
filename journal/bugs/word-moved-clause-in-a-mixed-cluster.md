# Two releases numbered a moved Word clause differently

- **Found by** the reviewer of the fix that lets a moved clause join its new list. A peer of 492499d6 kept the old count, and each release listed the other's file as not applied.
- **Cause.** The new reading went by the run's edit rules, which an upgraded peer uses at once. 492499d6 applies such a move, and knows nothing of its list.
- **Fix.** A run of a Word document that begins at `Level::SECOND` has a bit in its opening, and only its moves change lists. `renumber` predicts by the same bit.
- **Rejected.** Reading by the cluster's present level needs no format, but one version would get other numbers when the level rises, after it had been sent.
  A bit on each move would follow the level sooner, but two peers could then plan one request differently.
- **The same kind.** 492499d6 reads `1. Juli` and `Party <A>` of a Markdown document otherwise, and would take them for the other side's edit. Sending them its way would send wrong dates.
  So while a server lists level 1, such a text goes out only with `confirm`, and the refusal says to import the reply on an upgraded server.
- **Tests.** `word/lists.rs` of `retract-peer`, and `word_documents_in_a_mixed_cluster.py` on both programs. **Cost.** No byte.
