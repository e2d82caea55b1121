# A call that leaves something out does no unseen harm

Six calls did harm by default. Each was documented, and none was what a caller would expect.

| The call | What it did | The rule now | What else was weighed |
| --- | --- | --- | --- |
| An agent's revert of a run | Took back anyone's, even the import, so any agent could empty a contract. Only `{author}` was guarded. | Without `--reviewer` an agent takes back only its own work. The check is on the runs that the selection comes to, so it covers every form of selection. | Allowing other agents' runs. A checker agent is what `--reviewer` is for. |
| `share` with a whole list | A stale list let a removed person back in. | `add` and `remove` need no list. A whole list without `seen` is refused if it names someone who was on the list and is not now. | Requiring `seen` always breaks every program, and most lists do no harm. Refusing only if *someone else* removed the name misses two scripts under one token. Dropping the name in silence gives a wrong answer to one who meant it. |
| `original`, `restore`, `remove` | Deleted words that the reviewer had never seen. | Without `previewed` they are refused where the preview lists words that go. Otherwise the present version stands in for it, so nothing that arrives later goes either. | Requiring `previewed` always: simpler, but breaks calls that are harmless. |
| A list with an unknown filter | Gave everything, with 200. | The table of calls knows each call's parameters, for the spec. The guard now refuses any other. | `deny_unknown_fields` does not work, since two extractors share one query. |
| MCP with `""` or `0` | An empty list as a success; one key for all writes. | One pass over the tool's own schema drops blank optional arguments. | A deserializer for each field, which each new field would have to remember. An empty *list* stays, or `changes: []` would take back a whole run. |
| A first start in a new folder | Its parent was not synced. | See [founding.md](founding.md). | |

A stale list can still drop a name that a colleague has just added. That errs on the safe side, and `seen` or `add` prevents it.

The drafting cases sent `original` and settlements blind, and now name the version that they have just read. No expected text changed.
