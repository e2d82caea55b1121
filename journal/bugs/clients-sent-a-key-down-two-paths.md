# The clients sent one key down two paths

The testers of the clients and of the known bugs found these.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| clients-6 | Behind one address, one call made two comments | A URL was taken for a peer, so a second `alone` reached another | `cut_off` names its peer, and `Retract-Alone-On` says it back. Any other peer passes the write on or turns it away. If nothing is in doubt, the client then fails over. |
| clients-7 | An agent's repeat wrote its words twice | A client forgot its `alone` when the call ended | All three remember each key's tries. The Rust client stores them before each attempt, since a host may cancel, and repeats an unsaved edit at its first `base`. |
| clients-11 | A repeat dropped its `base`, and stood beside its first try | The client guarded only against tries of the same call | A keyed refusal lists the holders that are `unreachable`, and then the `base` stays |
| known-8 | A revert landed after its retry got `missing_changes` | That code spoke for tries which the peer could not see | A `resent` write asks the holders before it is refused. If one is silent the refusal is `uncertain`, and a revert gets 503. |
| clients-24 | A removal was refused by a cut-off peer, and went no further | Any 409 ended a call | A refusal by a peer that misses several holders is put to one that is ready |
| clients-4 | MCP called a dropped comment saved | Its receipt could not say that it was a repeat | `repeated`, with a note |
| clients-12 | MCP said `key_reused` to an agent with no key | Its own key leaves out `renumber` | It moves on to another key. Changing the first would have doubled retries across an upgrade. |

**Not chosen.** A 503 for every such refusal. Released clients say `resent` after any `cut_off`, and a 503 would forbid the `alone` that they need when only their first peer has their run.
Nor can a client refuse `alone` for a caller's own key, since an offline laptop's agent would then stop. So a repeat from a new process can still make a copy, which is marked.

**Tests.** The scripts `clients_one_address_…`, `clients_mcp_…`, `clients_repeat_drops_its_base_…`, `known_refused_revert_…` and `client_removal_stops_…`, and five cases in `clients/retries.json`.
`keys_in_a_cluster_of_two_releases.py` mixes in release e710879b.

**Cost.** A refused `resent` write waits for one round trip, or up to 2 s for a silent holder. A key that went `alone` is refused while its peer is down.
With the caller's key and a holder out of reach, a quote that was edited since its base needs a new `base`.
