# editor-1: a move left behind the sentence that a colleague was adding to the paragraph

This is the engine's half. A closing marker sorted before any whole sentence that was written at the same place meanwhile, which is right for a moved
sentence and wrong for a paragraph that moves without its line end.

Such a paragraph's closing marker now leans after sentences, and a new line that is typed at its end leans after that marker. A paste that has already seen the
added words takes them along, and says `adjusted`.

Test: `a_sentence_that_is_added_to_a_moving_paragraph_goes_along_and_a_new_line_does_not` in `tests/pastes.rs`. No cost.
