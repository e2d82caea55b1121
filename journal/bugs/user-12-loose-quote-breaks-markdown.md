# user-12: a loose quote broke Markdown

**Cause.** Only marks inside the match were looked at, one by one.

**Fix.** `markup.rs` pairs the marks around the match. `replacing.rs` makes the new text without them, and puts each pair back unless its words are gone or the replacement has its own.
Marks that would cross or nest in their like are refused. A backslash goes with its sign. A move widens to whole pairs, and lands outside the marks at its place.

**Tests.** `marks_and_escapes_stay_whole`, `marks_move_with_their_words`, `user_loose_quote_breaks_markdown.py`.

**Cost.** A quote near any mark reads the lines before it once, to know whether it is in a code fence.

**Second try.** Thirteen quotes in nested marks. Three asterisks that belong to two pairs, as in `***Buyer** shall pay*`, were not paired, so a deletion left `***`.
`parted` pairs them, with new cases in `marks_and_escapes_stay_whole`. Deleting all the words between `~~` left those signs. They are now paired like an emphasis,
with cases in the same test. A quote must still spell them out, since struck words read differently.

Other tests have since [replaced](../scripts-that-cases-replaced.md) that script.
