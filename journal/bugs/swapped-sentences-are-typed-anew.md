# Swapping two sentences typed one of them anew

A tester of the clients swapped two sentences. Hidden words became visible and went to the other side, 10⁶ became 106, a colleague's 45 was lost, and
a sentence cited another's clause.

The comparison moved only whole lines. The engine joins a deletion and an insertion to a move only if they are equal, and at a paragraph's end one has its space
before it and the other behind it. Each U+FFFC went to the object with the most equal characters beside it, even those of the next sentence.

`compare/sentences.rs` now moves sentences, also reworded ones, each with one space. An object goes with its own sentence first. A rewrite that would still type
hidden words anew, or struck, raised or lowered ones without their signs, is refused.

Tests: `sentences_in_any_order_are_moved_with_their_own_references`, `sentences_that_change_places_keep_what_no_view_shows` and
`a_colleagues_edit_follows_its_sentence_into_any_order`. It costs a pairing of the changed lines' sentences, and is a part of edit rules 7.
