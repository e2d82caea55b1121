# An offline laptop served a damaged copy as if it were whole

Found by a tester of the operator's tools. One bit of an offline edit was flipped. A `stale` read gave the text without it, and `lost_changes: false`, until the laptop was online.

**Cause.** The flag followed the alarm, which waits for every holder's answer. A `stale` call is served before that.

**Fix.** A read sets the flag for any copy that lacks what it had stored. It clears if a holder gives that back. **Test.** `operate_offline_damage_goes_unsaid.py`. **Cost.** None.
