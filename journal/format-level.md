# One format level

## The problem

A peer took only frames that began with its own `FORMAT`. That byte had reached 7 in four releases, and each rise meant stopping every server and
laptop together. An old laptop learnt nothing from its refused links. All four releases printed `0.1.0`.

## What was built

One number covers the wire, changes, rules, placement and stored files. Each member's roster entry lists the highest that its release knows, and the
cluster's level rises to the lowest of the servers' listings. It is checked in three places whose layout is fixed for good: a link's first frame, each
frame's first byte, and the stored roster's second byte. All else lies behind one of those, so it needs no check of its own.

There is only level 1 so far, so no writer branches on it yet. The engine still writes its one format. The first release that adds another has to pass
`Node::level()` to the opening of a run. I did not add that parameter unused.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| One number or one for each format | Five numbers could rise apart, but every mix would need testing | One |
| Who raises it | An admin's command; by itself | By itself, since a forgotten command leaves a cluster on old formats for good. `max-level` on one server holds it, which gives the command's way back. |
| One phase or two | With two, a server first promises not to go back. That closes the race between a rollback and the rise. | One. A peer that is too old is needed anyway, for old disks, newcomers and laptops, and the race ends in that state with nothing lost. |
| When a roster is good enough | At once; after a survey; when every neighbour is in touch with the same digest | The last. At once is wrong: a founder on a disk from before the others joined lists only itself, would rise alone, and would shut out the whole cluster. It costs nothing between upgrades. |
| When a peer uses it | When it hears; when it is on its disk | On its disk, or a crash would lower it |
| Where a mismatch is met | At the first frame; in the handshake | Both. With frames alone a link comes up for a moment at each dial, which restarts the grace period, so an outdated server would never be marked down. |
| What an outdated peer dials | Every 10 s, as for a garbled link; nothing | Nothing. By estimate, 4,000 laptops with five servers each would cost 2,000 handshakes a second. |
| Whether a release lists a lowest level too | | No. A release that drops old levels can refuse them by itself. |
| Shards | Make room for several links now; gate them later | Gate them. A new connection has its own protocol name and is dialled only from its level on. Until then a sharded release runs one shard, and the files do not depend on the count. |

## Testing it without a second build

CI is near its time, so a second compile was out. A cargo feature would also rebuild everything from `retract-sync` up. The hidden flag `--pretend-level`
has the same binary list a higher level. The processes then really differ where it counts: the lower one refuses the higher one's frames, handshake and folder.

That shows the mechanism, and cannot show that a later release keeps level 1's bytes. So a test traces every message's layout with `serde-reflection`, and holds
it to `layouts.txt`. Stored files have the folders of earlier releases for that.

In the simulator one seed in five upgrades every machine amid its other faults, and some go back first. Of 700 seeds, 135 upgraded, 7 peers were told to upgrade, and none failed.
Whether a seed upgrades follows from a number that it had drawn already, so that the other seeds kept their scenarios.

## What it costs

Seven bytes in each roster entry, about a dozen in a handshake, and none in a frame. A laptop stops syncing at the moment of the last server's upgrade, so `status` names
those beforehand. A laptop on ff5ea87e cannot be told anything. The servers' logs and `status` name it, which I checked with that binary.
