# editor-14: the undo on one run restored all that a sweep took back

The button undid the run's latest revert, which can name many runs, and its receipt named one. A revert is undone whole, so the page now
reads that revert from the peer, and the card, the button and the receipt give its runs. It prefers a revert of the whole run to a later one of a part.

Test: `editor-14` in web/tests/receipts.test.ts. Cost: one more request for the preview of a run that is taken back.
