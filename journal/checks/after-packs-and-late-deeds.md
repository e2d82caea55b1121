# After packs, kept findings and the undoing of late deeds

By a tester who wrote none of it, on real peers of a debug build, on a very busy machine. *A* is f03784a7. *B* is d7cc7c65, which
adds packs and the first changes that make edits quicker. *Near A* is a working build of the same hour. Only texts and answers were judged.

## Found

Each showed in at least three runs of three on A, and not in its control.

| What happened | Needs | Script |
| --- | --- | --- |
| A former owner is made a viewer. Her honest move is undone, which opens the document to the old matter. Her edits are marked. After a disk is replaced, her grants go too. | No fault | `firm_a_lesser_role_undoes_an_owners_past.py` |
| An admin repeats a wall, a disabling or a removal. The owner's move, grant and edit between the two then stand, unmarked. | An office cut off | `firm_a_second_wall_clears_late_deeds.py` |
| A removed owner gives `group:*` the role `own`. That justifies itself, and she is back in. | The same | `firm_removed_owner_grants_herself_back.py` |
| She gives it `edit`. The undoing of that dates her removal later, so her earlier edit is not marked, and her move often stands. | The same | The same |
| A new clause that was taken back returns the next night, if it cites a clause that it renumbers. So it did at 7cb9202e. | No fault | None kept |

The first four have one root: the date at which a right was lost was read from the entries that stand now. A working build with their fixes passed the
three scripts, and ten mixes of walls, removals and disablings, once each. The fifth was fixed in 5f598fac, which was not tried here.

## Found nothing

| What | On | How |
| --- | --- | --- |
| Kept findings | A | 400 random stories with about 1,300 reverts, 300 undos and 85 settlements. One peer read every report, preview and list of places after each step, and another only at the end. They agreed. |
| Reverts after an early preview | A, B | 80 and 160 stories of 22 steps, also played on 7cb9202e. Texts, previews, receipts with `moved`, and places agreed but for IDs and times. No edits were concurrent. |
| The search index | Near A, B | 546 and 684 phrases, also with accents, marks and other scripts, amid edits, reverts, kills and changes of `cores`. Each answer was compared with a search in the document that the phrase came from. |
| Packs | B | About 1 GB through each log, with 62 packs, nine kills of one or all, and `verify` and `backup` meanwhile. Each server alone, and a restored backup, had all 2,028 words right. One core, and no power cut. |
| Keyed retries and moving clients | A, B | Two lanes and 16 MiB, with pauses, cuts, kills, empty disks and changes of `cores`. 1,254 and 1,167 keyed words, retried on random peers and partly reverted, were right on every server. `retract-bench load` ran beside that: 823 and 666 clients moved, no request failed and no text was wrong. |
| An upgrade from 492499d6 | A, B | The same load, a rolling upgrade to three lanes, and then faults. No word or checked text was wrong. See below. |
| Laptops | A | An owner is walled, removed, disabled or revoked while her laptop is offline. It refuses her after the heal and after a restart. Her edit stays there until she is let in again. |
| Dates from a server that has just started | Near A | 14 mixes of restarts and cuts around a wall, a removal, a disabling or a revocation undid no honest deed. |
| Marks on honest work | A | None on first edits by a group's members, on agents' edits, or on imported Word files, in a matter that had lost `group:*` |
| The promise checker | A | Seed 11 for 120 s, with two lanes and 31 faults: 101 promises passed, 55 were not exercised, and T5 failed. |

## Doubts

- **T5** failed in 4 of 10,481 checks. Each time, copies of one revert or restore that were made apart had different IDs. [The API](../../docs/api.md#retries)
  allows that, so the judge is out of date. It was left as it is.
- **In an upgrade, requests do fail,** though [its page](../../docs/upgrading.md) says that none does. Runs that 492499d6 opened get `run_closed` on upgraded peers, as the same
  page says further down. The load counted 8,714 failed requests, with 53 errors, and left 29 of 303 texts unchecked. It also sent `skip_report` to
  old peers, which refuse that, unless it had `--one-call`.

## Not covered

The editor, the Rust client's session and an agent's window under real overload, sign-in through a provider, damage to a pack, and all that merged after B.
