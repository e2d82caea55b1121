# writing-2: Citations and formulas lost characters on screen

Found by the tester of writing in the browser.

**Cause.** Any parenthesis after a bracket was an address, and stars between letters were italics.

**Fix.** An address must look like one, a product of three capitalised factors is text, and other stars that are typed or pasted inside a word get escapes. Reading every `a*b` as text failed the seeded test of edits: nobody could put one letter in italics.

**Test.** `web/tests/keys.test.ts`, under this bug's name.
