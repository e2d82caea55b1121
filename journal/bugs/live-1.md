# live-1: a resent Ctrl-Z became another change

- **Found by** the tester of the live socket.
- **It showed** as typing that appeared twice after a client had changed peers.
- **Cause.** A Ctrl-Z listed the edits of a forked run by each replica's own chains. It also skipped its repairs only if those edits were in one chain there.
- **Fix.** `in_agreed_order` in `history/naming.rs` lists each stretch between two forks whole, in an order that the changes alone decide. A tie-break in the
  old sort would not do, since replicas also cut their chains at different places. Stored changes are spelt out by the old order, as before.
- **Tests.** `forks::so_are_a_ctrl_z_and_a_redo_of_edits_that_fork` and `live_resent_ctrl_z_doubles_later_typing.py`.
- **Cost.** Such a change is held with its bytes where the two orders differ.
