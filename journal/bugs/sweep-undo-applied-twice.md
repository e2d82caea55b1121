# A sweep's undo was applied twice, and the second time lifted a colleague's revert

Found by a tester of the clients.

**How it showed.** A client's first peer was paused, so it sent the undo to another. A colleague then took one document back again. The peer woke, ran the first copy, and the agent's words returned.

**Cause.** The call had no key, since it was taken to be safe to repeat. But it also undoes a revert that was undone and redone, so it is not.

**Fix.** It takes a `key`, which the clients, the command and the editor send, and the peer makes one for its own steps if there is none. Each document's undo carries a key made from it.
A repeat leaves a redo that has seen that undo. If a stale replica's copy of the undo lost to an earlier redo, the repeat writes another.

**Test.** `sweep_undo_is_applied_twice.py`.

**Costs.** Two optional fields. A peer of 099a588 refuses `key` there, so peers are upgraded before clients. Where the undo found a document restored already, it stores nothing, and a late copy is that call's one effect there.
