# Two reviewers who chose `original` at once get `SupplierSupplier`

**Cause.** `original` writes a word again if someone's sentence stands inside it. Two concurrent choices each write it, and both stand. No release did this.

**Test.** `review_two_originals_double_a_word.py`.
