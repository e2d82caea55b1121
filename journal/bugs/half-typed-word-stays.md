# A half-typed word stays, unmarked

Open. Not tried yet.

**How it shows.** `SEED=102 FAULTS=0 DISKS=1 MIXED=4` of `random_faults` ended with `kojudi` for `kojudix` in one document of 54, and `fel` for `felodex` in another. Neither is marked.

**What is known.** In the first, a colleague pasted over the line from a version that had `kojudi`, as the last letter was being typed. The whole word then went, and the pasted
spelling stayed. The second went whole and came back as `fel`, and was not traced. It may be the checker that is wrong, since a paster supplies the words of a sentence that she alters.

**Test.** That run.
