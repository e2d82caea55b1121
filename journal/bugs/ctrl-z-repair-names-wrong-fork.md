# Replicas differ after a Ctrl-Z with repairs in a forked run

A fault of [the fix of revert-1](revert-1-formed-words.md), found before it was released. Fixed.

**How it showed.** A seed of `random_histories_follow_the_rule` failed after an unrelated change. The replica that made a Ctrl-Z read `Fee 65`, and one
that received it `Fee 5`.

**Cause.** A change names a character by its run and number, with a rank where forks of the run share that number. `write_all` named all of a change's
operations as of its start. A repair that wrote a space took the next number, so a later repair's name for a letter of another fork meant that space to every reader.

**Fix.** Each operation is named after those before it, as a draft does. The format is the same.

**Wrong guess.** That a fragment had lost its flag for a right child.

**Test.** `the_repairs_of_a_ctrl_z_in_a_forked_run_name_the_same_letters_on_every_replica`.
