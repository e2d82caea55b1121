# editor-21: a revert joins a clause to the line before

Fixed.

**How it showed.** An agent inserts a clause, and a lawyer changes one word in it. The revert left that word and took the clause's line end, so the next clause followed the word and left the outline.

**Cause.** A stranded word was set apart by soft spaces alone.

**Fix.** An edit in a line that another run wrote whole pins that line's end (`rules/line_ends.rs`): the one after it, or the one before it if the run's lines began at the end of an older line.
A line end that only parted older text is not pinned. Reports leave the pin out, as they do soft spaces. A revert's repair would not do, since an edit that races the revert must give the same text.

**Wrong guesses.** Pinning only for a letter missed typing that begins with a space, whose letters are plain keys. Listing the line end in `kept` made a second place of each word.
A pinned line end also needed a guard of its own (`review/repairs/guards.rs`), for a race in which its holder is taken back too.

**Test.** `editor-21` in `web/tests/racing.test.ts`, and `a_corrected_word_of_a_new_line_stays_on_a_line_of_its_own`.

**Cost.** One small claim for each such line and run, and a scan of the line, up to 2,000 characters each way, that ends at the first imported character or the ninth run. Without that last bound, a test that types 3 million keys into one line took five times as long. If someone else then deletes the word,
or a reviewer removes it, an empty line stays. Edits that earlier releases stored have no such pin.
