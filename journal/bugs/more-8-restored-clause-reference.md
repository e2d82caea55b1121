# more-8: a citation was not marked when a restored clause took back its number

**Cause.** Where one hunk restores clause 2 and makes the next 3 again, `numbering::changes` saw a 2 before and a 2 after, and took that for a new title.

**Fix.** A number is gone if its line's title now stands under another number.

**Tests.** Three scenes in `retract-prose/tests/distance.rs`, and `more_restored_clause_takes_cited_number.py`, all four cases of which fail at 099a588.

**Second try.** Only its script was run again, on a release build. It passes.
