# A server that had missed a return undid honest grants and moves

- **Found by** the engineer who built it, by reading, and then shown in the simulator.
- **Showed:** an owner was shut out and let in again. One server lost the second record, got her next grant and move, and undid both for everyone.
- **Cause:** nothing told that server that it lacked a record.
- **Fix:** a deed names the entries that allowed it, and waits for them. An edit does not, and is still marked.
- **Test:** `a_server_that_has_missed_her_return_undoes_no_grant_or_move_of_hers`
