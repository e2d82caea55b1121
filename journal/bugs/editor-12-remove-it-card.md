# editor-12: a card did not name all that goes

"Remove it" deleted a whole sum while its card named only `,000`. The page drew nothing for an empty outcome, and cut every list of
deleted words to 3 entries of 80 characters. The peer's `removes` left out kept text, which is mended in the engine.

An empty outcome now reads "nothing is left of it", and what a choice or settlement deletes is never shortened, on the card or by the button.

Tests: the two `editor-12` in web/tests/receipts.test.ts. No cost.
