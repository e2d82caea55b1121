# user-13: new code and addresses got curly quotes

**Cause.** Every quotation mark of the new text was restyled.

**Fix.** Marks in fenced code, code spans, tags, braces, attributes and addresses stay, also where the code begins outside the quote.

**Tests.** `only_prose_takes_the_documents_quotation_marks`, `user_new_text_gets_curly_quotes.py`.

**Cost.** New text with a quotation mark reads the lines before it once. Indented code counts as prose, since contracts indent that.

**Second try.** Feet and inches, an elision, a code span and an address in one replacement. The code and the address stayed straight. The prose took curly marks, and so did `5' 10"`.
A mark after a digit now stays as it was sent, unless it closes a quotation or is an apostrophe. The same test has the cases.

That left a straight closing mark on a quotation that ends in a digit and is wrapped, or longer than 300 characters. Its opening is now looked for in the whole paragraph, up to 2,000.

Other tests have since [replaced](../scripts-that-cases-replaced.md) that script.
