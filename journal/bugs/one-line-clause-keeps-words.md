# A rewrite of a one-line clause, with its number, kept the old words

Found by a tester of the clients, at 223dd08, with no fault.

**How it showed.** `1.2 Beta Trading LLC` rewritten with `1.2 Gamma Inc., a Delaware corporation` gave both parties.

**Cause.** A line in title case counted as a title, and a new text with the number but no title as its body.

**Fix.** If the clause is one line and no Markdown heading, a new text with its number replaces it. Without the number the line is still kept as a heading, as the docs say: it cannot be told from an outline that is being filled in.

**Test.** `client_rewrite_keeps_one_line_clause.py`.

Other tests have since [replaced](../scripts-that-cases-replaced.md) that script.
