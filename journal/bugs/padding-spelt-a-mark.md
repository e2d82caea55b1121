# The long document's padding could spell a mark

Fixed. The fault was in the test, not in the product.

**How it showed.** `SEED=7 FAULTS=14 LONG=1` of `random_faults` failed at fa1e3b8: every replica "showed U+41F7F twice", and "marks changed their order".
The final text had that character once.

**Cause.** The checker reads a word such as `bakitox` as a mark in any document. The long document's 300,000 letters of padding were drawn from `a` to `z`, and spell
about three such words. One of them, `sofijux`, stood for a mark that the document also had.

**Fix.** The padding has no `x`. The checker is unchanged, and so are the number and kind of the edits.
