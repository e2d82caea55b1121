# service-5: `moved` was false though the revert differed from its preview

Also service-6 and service-17.

| Bug | Cause | Fix | Script |
| --- | --- | --- | --- |
| service-5 | Only edits that touched a kept place counted | The revert's targets are supposed at the previewed version and at its own, and the words compared | `service_moved_misses_a_change.py` |
| service-6: `/effect` left out lifts | It read only the last change | It begins before the companions. So does `moved`, which was true for no reason after a lift. | `service_effect_omits_lifts.py` |
| service-17: undoing many runs was quadratic | Each run described the whole revert again | `InForce` describes each revert once | `service_undo_of_many_runs_is_quadratic.py` |

**Cost.** A revert with `previewed` steps its edits out and in twice more.
