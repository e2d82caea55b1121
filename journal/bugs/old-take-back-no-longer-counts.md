# A take-back of ff5ea87e no longer counts after the upgrade (known-17, K39)

- **Found by** the tester of the known bugs.
- **Showed:** two agents had reverted a lawyer's run, both were taken back, and it stayed away.
- **Cause:** where another revert held the same run, that release stored a lift or a join and no level. Only levels were read.
- **Fix:** a take-back that cancels a revert also cancels the lifted reverts of the same runs, and holds the joined runs. It writes plain levels, so every release reads it alike.
- **Test:** `known_take_back_after_an_upgrade_leaves_a_lawyers_edit_away.py`
