# A user is disabled, and their online laptop still serves its pin and takes edits

- **Found by** the tester.
- **Showed:** After `user disable`, the user's laptop went on serving its documents to them and their agents, although it was online. So it did after `revoke --author`, also in the last release.
- **Cause:** a server closed the link in the step in which it queued the news, and hung up on each later dial without a word. A laptop that was offline at the time could never have been told.
- **Fix:** a refused dial gets a *dismissal* in place of the greeting: the revocations of that laptop and its owner, who is disabled, and no roles. An expired credential gets it too, since that laptop would hear of no later wall. Delivering the news before closing was the other idea, and would have missed the offline laptop.
- **Test:** `firm_disabled_users_laptop_serves_on.py`, and `a_disabled_users_laptop_stops_serving_at_its_next_dial…` in the simulator.
