# The other side's rewording of our comment went out in our name

A tester of Word files changed "above 45" to "above 90" in our comment. Our next file had both under our lawyer's name, with the answers doubled.

Comments were known only by their words. `word/remarks.rs` now also matches an unknown comment with one whose words the file lacks, by name, time and wording.
The new words become an answer. If the comment was ours, that bears the party's name, and the import warns.

Test: `their_rewording_of_our_comment_is_their_answer`. A wholly new comment still bears whatever name it claims.
