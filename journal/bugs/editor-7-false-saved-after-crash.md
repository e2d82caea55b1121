# editor-7: "Saved on two machines" after a crash

**How it showed.** A laptop typed offline and crashed within two seconds. It then counted no unsaved change.

**Cause.** The count came from the stored summary, which is written after two quiet seconds.

**Fix.** When a load finds changes logged after the summary, it counts them as unsaved until a home confirms the whole version.

**Test.** `laptops::typing_just_before_a_crash_still_counts_as_unsaved`.

**Tries.** A marker in the log before the first unsaved change would be exact, but costs a record on the path of a keystroke. Not
built.

**Cost.** The log does not say who wrote a change, so a peer that crashes and starts alone also counts others' last changes.
