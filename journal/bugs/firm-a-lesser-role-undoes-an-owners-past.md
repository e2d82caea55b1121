# An owner gets a lesser role, and her honest moves and grants are undone

- **Found by** the tester, minutes after late moves and grants began to be undone.
- **Showed:** a group was removed from a matter. An owner later edited, granted and moved a document. She was removed, and then made a viewer. Her edits were marked, her grants taken back, and the document returned to the old matter, whose viewers could read it.
- **Cause:** the date at which she lost her role was taken from the entries that stand. A grant of a lesser role has none, so the group's old removal passed for it.
- **Fix:** each entry that ever gave her the role must have a dated loss, standing or after its last grant. If one has none, nothing is late.
- **Test:** `firm_a_lesser_role_undoes_an_owners_past.py`, and `no_later_change_of_her_role_undoes…` in the simulator.
