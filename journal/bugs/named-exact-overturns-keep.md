# A passage named with `exact` overturned a `keep` that its reviewer had not seen

Found by the checker of the promises, and by a tester of the engine's fixes. 099a588 kept the passage.

**Cause.** The service passed `previewed` to the engine only for `keep` and `original`. Since a named `exact` decides a kept passage anew, it needs that too.

**Fix.** Any choice passes it on.

**Test.** `review_named_exact_overturns_keep.py`.
