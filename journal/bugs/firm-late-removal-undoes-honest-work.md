# An ousted owner's late removal of a colleague undid that colleague's work

- **Found by** the engineer who built it, by reading, and then shown in the simulator.
- **Showed:** her removal of the other owner, made in a cut-off office, counted as that owner's ousting. What he granted meanwhile was taken back.
- **Cause:** a void entry gave nothing, but still ended access.
- **Fix:** it ends nothing either, though the member stays removed. Late entries are voided one author at a time, the earliest first, and before any document is judged.
- **Test:** `a_late_removal_of_an_owner_undoes_and_marks_nothing_that_she_did`
