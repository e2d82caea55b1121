# Sealed saves for laptops

## The problem

Two known issues came from one rule: a home took nothing from a laptop whose owner was removed, or might have been.

- A saved edit could stay on a laptop for good. Simulator seed 3042028306 of ff5ea87e showed it, and its cause had only been inferred.
- A laptop beside a cut-off home saved nothing, although that home took the same person's edits over HTTP.

The seed confirms the inference. The document's homes are p7, p4 and p0, and p8 is the laptop.

| Time, s | Event |
| --- | --- |
| 5.287 | The owner asks p8 to open a run |
| 6.098 | p7's disk is emptied. Its confirmation is on its way. |
| 6.099 | p0 is asked to remove the owner |
| 6.104 | p8 says `saved` |
| 6.172 | p4 and p8 lose power |
| 9.3 to 13.5 | All run again. No home has the run, and none takes it. The servers await p8 to the end. |

`also_if_the_confirmation_was_on_its_way_when_the_disk_was_lost` tells that story.

## What was built

A confirmation to a laptop travels as `Sealed`, the wrapper that a server's changes already had. The laptop stores the seals of such a message before it reads it, so saved implies sealed with no new wait.
That made the laptop's own record of what it had called saved needless, with the states that a save passed through for it. A seal is good whoever has been removed.

A refused laptop that has to show its copies puts its seals in the `Confirm`. A home that lacks one pulls, takes only what is sealed, and then says so in its `Refused`. `AskExcuse` and `Excused` are gone.

| Option | Verdict |
| --- | --- |
| Seals as a field of each confirmation, stored in the old record | Keeps two files and two queues that do the same |
| A refused laptop offers its seals with every `Confirm` | One with unsaved edits sends four a second for good, which would keep the document in the homes' memory. A change is stranded only by a loss or a restart, and both make it show its copies. |
| A home that has started in a cut takes a laptop's changes too | Tried. `a_returning_home_takes_no_edit_…` failed, and rightly: that home answers other clients with 503 until it has caught up. The laptop now waits just where they do. |
| One seal for each change of a push | Only those that the next change does not build on are needed |

## A wrong guess

The plan took the wait in `knows_access` for the only thing that stopped a laptop in a cut. With it gone, the home showed the edit, and the laptop still said "not saved". A laptop saves with one home only while another
machine has stored that it is that home's visitor, and the home said so only while it had a link to that machine.

That machine strikes a visitor only once it has shown its copies to a home that is not cut off. So the home now also tells the laptop its life and its last shown number as of the last witness with the same roster. While
both are unchanged, it is still listed. The first try also required that no showing be under way. But the cut-off home itself asks for one after 7.5 s, on behalf of the servers that it has lost, and that one never ends.
So a save with a cut-off home puts its document back into the showing. `what_is_saved_with_a_cut_off_home_is_awaited_…` draws such cuts, and then puts that home's disk back.

A laptop that starts, or first links, during the cut still needs two servers. Otherwise every server that returns from an outage would have to have every laptop awaited.

## Also found

A holder that was no home any more excused a refused laptop whatever it lacked, since only homes keep pins. It now has to hold what the laptop saved.

## What is left

Work from before the upgrade has no seal, and neither has work whose key was replaced. It is awaited as before. So is a stranded backlog of over 64 MiB under one seal, since a home buffers changes until their seal comes.

## Why a pin or a create in a cut stays 202

Such work is on the laptop's disk and on one server's, and is saved at the heal. But "saved" also means that the others notice if it goes missing. They have never
heard of the document, or of the pin. To them, a server that restarted while a laptop went off looks the same as one that saved something with that laptop and was
then put back to an old disk. They would have to answer 503 for every unknown ID, and name the laptop in every list and read, until it came back. We did not build that.
