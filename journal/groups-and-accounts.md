# What follows a person: groups, walls and names

## The problem

Rights go by name and by the groups in a token, and three things outlived the provider's word. A laptop's credential kept a
group for 90 days. A wall stayed on a name that its account had left. A name's tokens passed to its next bearer. A tester
showed each on real servers. The options below were weighed by argument, and only the chosen ones were built.

## Groups

| Option | Why not |
| --- | --- |
| The laptop checks the token's groups | It is needed, but not enough. The laptop still gets later words, and its own token still has the group. |
| The latest sign-in replaces every token's groups | A firm whose provider sends no groups gives them with `--group`, and would lose them at the first sign-in. |
| It replaces those of tokens that are older | That takes a record of every sign-in, and goes by the clocks of whoever made the tokens. |
| A group that an earlier sign-in had and the latest lacks counts nowhere | Chosen. It needs no dates, and leaves alone what the provider never spoke of. |

Laptops and agents also gain the latest sign-in's groups. Tokens do not, so no token opens more than it says.
Someone who never signs in again keeps her laptop's groups. Only disabling her ends that.

## Walls

| Option | Why not |
| --- | --- |
| Refuse to release a walled name | The newcomer could not sign in until the admin lifted the wall. |
| The token carries its former names | Lifting the wall for the newcomer would lift it for both, and the newcomer's walls would hold for both. |
| Walls on accounts | Key-made tokens and runs know no account, and admins could not read the list. |
| A sign-in writes the wall again under the new name | Chosen. From then on it is an ordinary wall, which an admin sees and can lift. |

It carries what stood at the release, and what was put up before another account took the name. Each carried entry has an ID
that follows from the first, so it is written once. An office that is cut off has not heard of it, as of any new wall.
