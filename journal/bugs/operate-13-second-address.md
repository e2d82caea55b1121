# operate-13: a name whose first address is silent never connects

**How it showed.** A peer stayed `joining`, although the second address of the name in `--join` worked.

**Cause.** Every attempt tried the addresses in the same order, and the first used up the time.

**Fix.** Attempts overlap by 200 ms, as they did, and each begins with the next address. A newcomer, which made one attempt, makes one for each address.

**Tests.** `a_name_whose_first_address_is_silent_connects_by_its_second`, `operate_second_address_never_tried.py`.
