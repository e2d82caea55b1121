# editor-19: a choice for all covered passages that were not drawn

The list drew 100 cards and the button chose for all 150. It now chooses for the drawn cards, says "For the 100 shown", and has its
own button for more.

Test: `editor-19` in web/tests/receipts.test.ts. No cost.

**Second try.** With 119 contested passages on a slow line, and a colleague who added a word after the choice, only words that were on a card went.
