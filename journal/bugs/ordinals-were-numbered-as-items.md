# Ordinals were numbered as items

- **Found by** the author of [the fix for dates](dates-were-numbered-as-items.md). `1. Etage links` above `1. Etage rechts` went out as the first and the second floor, with a warning that a program need not read.
- **Cause.** Markdown takes both for a list, and many languages write "first" so.
- **Fix.** `outline/ordinals.rs` gives a list of ones one of three meanings. If each item begins with a noun that contracts count, it is no list. If only some do, or all begin with one
  unknown word and are neither sentences nor English, it is counted, but sending it gets 409 until the sender confirms or escapes the stop. Any other is a list.
- **Rejected.** Asking about every list of ones refuses ordinary Markdown. The same first word alone also fits `1. Customer pays.` above `1. Customer signs.` English nouns, such as `Rate` and `Stock`, are not among the known ones.
- **Left.** Ordinals of different unknown nouns cannot be told from titles, and get only the warning.
- **Test.** `ordinals_go_out_as_typed_and_a_list_that_may_be_some_only_if_confirmed`.
