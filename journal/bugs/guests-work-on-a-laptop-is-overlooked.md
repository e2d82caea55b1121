# What a guest wrote on someone's laptop was overlooked

- **Found by** a tester of the core.
- **Showed:** an agent went on with a server's run on Ada's laptop, behind a cut. A revert by clause said `saved`, and left that edit. Ben typed on her offline laptop, was told `run_closed` by a server, and his words showed twice.
- **Cause:** both waited only for laptops of the run's author, or where it began. A laptop takes any token's edits.
- **Fix:** a revert by clause counts every laptop that pins the document. A resumed session takes an edit in an automatically closed run while any such laptop is out of reach.
- **Tests:** `what_a_guest_has_saved_on_a_laptop_is_waited_for_*`, `a_laptop_that_was_shut_as_the_servers_restarted_*` and `core_guests_typing_on_a_laptop_shows_twice.py`.
  An older story required the revert to succeed in the very state that hides a guest's edit. That part of it is gone.
- **Cost:** a revert by clause of anyone's run is now refused where only the laptop's owner's was:
  - A holder is silent, and so is a laptop that may have been linked to it. That is also assumed while a second machine is silent anywhere.
  - A laptop is awaited after a holder's restart or loss, and the run may have been open then.

Counting awaited laptops for all runs was the simpler rule. It would have stopped every revert by clause after each upgrade, until all who pin the document had opened their laptops.
So a guest's edit can still be missed if it went into a run whose close every holder had long had, and the one server that saved it then lost it. That the run began before a holder's start is judged by their clocks.
