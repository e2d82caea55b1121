# A healed server lets a removed person read on (known-9, K29)

- **Found by** the tester of the known bugs.
- **Showed:** on a slow link, Eve read new words for 13 s after her server was back in reach.
- **Cause:** a removal builds on the whole backlog, so it comes last, and the server waits only 1.5 s.
- **Fix:** an answer to a pull begins with `Readers`: the list, and the changes that narrowed it. Until those are held, anyone else gets 503, loses their socket, and their laptop gets nothing. It names those changes and not the sender's version, so that a stale sender shuts out nobody who was added since. e710879b skips the message.
- **Test:** `known_healed_server_lets_in_a_removed_person.py`, `operate_mixed_cluster_passes_removals_on.py`
- **Cost:** one small message with each answer that has changes of a restricted document. Inside a cut nothing can be enforced, and a list can show the title until the removal has come.
