# Releasing a name freed its account from walls, and gave its agents to the next bearer

- **Found by** a tester of sign-in and walls.
- **How it showed.** A walled person was renamed, and her old name released. She signed in under the new one, and her group let
  her in. A leaver's agent read the matters of a newcomer who had got her name.
- **Cause.** Walls, disablings and tokens go by name, and a release only untied the account.
- **Fix.** A release revokes the name. A sign-in carries the walls and the disabling of the account's former names to its
  present one. See [the essay](../groups-and-accounts.md).
- **Test.** `a_wall_follows_its_account_to_a_new_name_and_no_wall_of_the_next_bearers_does`,
  `a_leaver_gets_nothing_back_when_her_name_is_enabled_for_a_newcomer`.
- **Cost.** Someone who only gets a new account at the provider needs a new credential for her laptop.
