# engine-6: a plain key let a soft space show

Also load-2 and revert-4. A key that needs no rule writes no pin. Its tests for that went by values and letters, which is not how soft spaces
are ruled: an erased comma, a Latin letter after Chinese ones and an erased line end each made two characters touch across a ready soft space.

`Caret::stirs_soft_space` now asks the replicated rule's own question, for the gaps on both sides. The shortcut for the next letter of a word holds only if
that letter takes a space after it as the last one did.

Tests in `tests/splices.rs`: `erasing_the_separator_of_a_changed_number_leaves_no_space`, `a_latin_letter_after_a_script_without_spaces_brings_no_space` and
`backspacing_a_line_that_others_have_changed_leaves_no_space`. Cost: a look at the next two characters, for keys that take no shortcut.

**Second try.** In over 1,000 new random histories and in the recordings, no key showed a space that it had not typed.
