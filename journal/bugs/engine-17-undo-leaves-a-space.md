# engine-17: two undos leave a space that was not there

Open. Two people replace one word at the same time, and their words touch: `inspectSubject`. Both runs are taken back, and both reverts are undone, which gives `inspect Subject`.

The first undo writes a soft space to part its word from the agent's. Only a revert's soft spaces have a condition, so this one stays when the second undo changes its neighbour.
`retract-traffic count --seed 804 --stories 1` finds it. It is not new: real peers of 099a588 give the same text.

Test: `engine_undo_leaves_soft_space.py`, marked as open.
