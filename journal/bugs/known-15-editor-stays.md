# known-15, the editor's side: it stayed with a peer that could not save

Only silence made the editor leave. It now asks the replicas on other machines for their health when an edit is unsaved for 1.5 s, a new run
for 1 s, or the copy may be out of date. It moves if one is ready and the reason still holds a second later. Each further move waits twice
as long, up to 30 s, in case no peer is better.

The first try left a false banner that the old peer had work of its own, which was only the opening of an empty run. The version that
is remembered for that banner is now the one after the last real change.

Tests: `known-15` in web/tests/doubt.test.ts, on a server that is really cut off. Cost: on a peer that is alone, the first key of a run
can wait another second for hanging replicas. A tab on a lone peer asks each other replica for its health once a second.

**Second try.** Two tabs typed for 20 s at 400 ms each way, while all three peers were paused for 1.7 s at a time. Each tab moved once,
and every key showed once, in its place.
