# An alarm only for an edit that may have been saved

## The problem

Damage to a change that had never been saved raised the alarm of lost edits, and `status` stayed unsafe until an admin accepted it. [Three earlier looks](bugs/lost-edits-alarm-after-one-damage.md) left that open.
Each tried to prove something about the lost change, of which nothing is left, and each proof had a hole.

## The rule

Ask about the server, and not about the change. A saved change was on a second machine. If no holder has it now, that machine has forgotten it. The cluster already tracks just that, to decide whether a silent server may be given
up without `--accept-loss`: a loss that the server has not shown its copies for, or another's restart since which it is unmet. **Damage is an alarm if giving the server up would need the flag.** Both facts are on the other machines,
so a lost roster does not matter.

| Hole | Closed by |
| --- | --- |
| A restarted server "meets" the damaged one, by fetching what is left | A heartbeat says whether its sender is undamaged, and only such a one is met |
| The damaged one shows its shrunken copies | No showing ends while a copy is damaged |
| The server that was put back is drained before the damaged one returns | Leaving with a silent unmet server counts as a loss. The plain drain had this hole too. |
| A restore brought the change | A restore sets a blob, which goes once other machines have all |
| The second machine is a laptop | The verdict waits until it has shown its copy, and its restart is a ground |
| The verdict is reached again after a restart, on later evidence | The stored record's first byte says that a ground was found |
| The disk only refuses to read | That stays an alarm, since the bytes may return |

While a server or such a laptop is silent, the damaged server reports the loss but does not write it into the document. Writing it at once would have needed a way to take back only one's own alarm.

## Ruled out, by reasoning

| Option | Why not |
| --- | --- |
| Each holder says since when it has had all of this peer's | A holder that was put back can have left the list since. A new one has never met the peer. |
| The damaged peer stores whom it had met | The roster can be among the damaged files |
| Meeting only on equal digests | Never true on a busy link |
| Closing all links on damage, so that no old heartbeat counts | Stalls saves. A heartbeat before the first answer does as much. |

## Checks and costs

`verdicts.rs` draws 60 stories, half with a saved edit: the kind of damage, a lost roster, how the second machine forgets, its drain, and cuts and crashes as the damaged one returns. The alarm must stand exactly for the saved ones.

It costs one byte a heartbeat, and one question to every server for each damage that cannot be mended, repeated every 2 s while one is silent. While an alarm stands, that server stays unmet by any that restarts.

An unsaved edit still raises the alarm if another machine restarted while the damaged one was away. A disk that was put back leaves the same bytes, so no rule can tell those apart.
A laptop still reports its own lost offline work, to its owner alone.
