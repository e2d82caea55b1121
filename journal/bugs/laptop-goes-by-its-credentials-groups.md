# A laptop went by its credential's groups, whatever the token had

- **Found by** a tester of sign-in and walls.
- **How it showed.** A lawyer who had left a group read and wrote in its matter on her online laptop. One who had joined a group
  got an empty `whole` list there, and a `complete` sweep that took nothing back.
- **Cause.** A laptop was told one role for each matter, by the groups in its credential, and gave that to any token of its
  owner's. Servers answered its surveys by the same groups.
- **Fix.** A laptop has the groups of its owner's latest sign-in. It is told the role of each group, and judges a token as a
  server would. It passes on the lists and sweeps of a token with other groups. See [the essay](../groups-and-accounts.md).
- **Test.** `a_laptop_and_every_token_lose_a_group_that_their_person_has_left`,
  `a_laptop_lists_and_sweeps_by_the_groups_of_the_token`.
- **Cost.** A decision takes one more look-up. The excerpt is larger.
