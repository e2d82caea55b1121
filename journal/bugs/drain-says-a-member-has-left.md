# A repeated drain said that a working member had left

**Found by** a tester of the last fixes. It came with the fix that lets a finished drain be repeated.

**How it showed.** A machine was drained, and joined again while one server was cut off. `drain` at that server said that it could be switched off.

**Cause.** The server went by its own roster, although others had not answered.

**Fix.** It says so only if every server has answered, and otherwise answers 404 as before.

**Test.** `operate_drain_says_rejoined_machine_has_left.py`.
