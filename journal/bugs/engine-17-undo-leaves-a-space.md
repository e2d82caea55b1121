# engine-17: two undos leave a space that was not there

Two people replace one word at the same time, and their words touch: `inspectSubject`. Both runs are taken back, and both reverts are undone, which gave `inspect Subject`.

The first undo wrote a soft space to part its word from the agent's. Only a revert's soft spaces had a condition, so this one stayed when the second undo changed its neighbour.
`retract-traffic count --seed 804 --stories 1` found it. It was not new: real peers of 099a588 give the same text.

It went with [the repairs of formed words](revert-1-formed-words.md), which replaced that way of writing spaces. Nobody aimed at it, or has tried variants since.

Test: `engine_undo_leaves_soft_space.py`.
