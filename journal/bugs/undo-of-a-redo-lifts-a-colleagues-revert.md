# The undo of a redo lifted a colleague's revert

- **Found by** the checker of the promises.
- **Showed:** Ann swept two runs and undid that. Cy took one back. Ann redid her sweep and undid it again, and Cy's run was back too.
- **Cause:** only a fresh take-back told what it turned from what it found taken back.
- **Fix:** so does a redo, in the same second operation. Its undo only lets go of what it found.
- **Test:** `every_order_of_five_steps_agrees_with_the_model`.
- **Cost:** none. Earlier releases read such a redo rightly.
