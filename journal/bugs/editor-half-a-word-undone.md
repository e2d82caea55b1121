# Ctrl-Z took back half a word after a move to another peer

On a busy machine the test "typing right after Ctrl-Z" once left ` thi` of ` thirty`. Every lost connection ended the undo step, and a
peer that is silent for 200 ms is left. That is the only way found to part a step while the date stands still; the run kept no trace.

A step now ends only once no peer is in reach, which is when Ctrl-Z needs a step of which nothing was sent.

Tests: the last two in web/src/sync/session.test.ts. Cost: keys typed on without a pause, while the editor still tries other peers,
belong to the sent step, and need a connection to be undone.

"A line is typed whole while it and its neighbours move about" also failed, in 5 of 18 runs, each time with one drag never sent. The test
found the line to drag by its first words, in a second call. Those were a colleague's stray keys, which the answer to the paste before
could carry off in between. It now takes the point along with the selection, and passed 18 of 18. What it expects is unchanged.
