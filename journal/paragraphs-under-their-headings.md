# A paragraph stays under its heading, or is marked

A revert of a clause's move left a colleague's new last sub-clause under another clause, in silence. The paragraph judge excused that for any paragraph that was
added to a moved section. Even so it found 2 misplaced paragraphs in 3,000 stories, and 4 in 3,000 as in Word.

| Option | Why, or why not |
| --- | --- |
| All that is added directly after moved lines travels with them | A new clause 4 after a moved clause 3 would go back with it. |
| **A line goes inside a move if it ranks below the move's first line** | That is what makes it part of that clause. An Enter has no rank yet, and counts as one more line like the last. Plain text after a numbered clause may close the section, so it stays outside. |
| The revert moves such paragraphs | It would write moves in others' text, on a guess. |
| **The report marks a paragraph whose heading is another than its writer saw** | For what no rule can know, such as a paragraph beside one that raced its section's deletion. It serves stored text too. |

**Ranks in Word** were read from the words, which say nothing where numbers are automatic. The engine is now told each paragraph's level with the file's other edges (`ranks.rs`).
A new clause gets its model only after its edit is planned, so beside a move or hidden text the edit is planned again with that known.

**The mark** is `beside`. The report walks back from a paragraph to the first line that outranks it, and asks whether that line, or a move on the way, stood otherwise for whoever
put the paragraph there. It looks only at lines that the revert has brought, and at others' later lines that directly follow a place where lines came or went. With no later run it reads nothing.

**The judge** no longer excuses paragraphs of a moved section, and accepts the mark as it did an entry of `kept`. It finds no flaw in 3,000 stories of either kind.

**A wrong guess.** The first marks missed every line that a revert restores. The report cuts restored text into stretches, and the one with the line end began no line.

## A mark excuses only a guess

A second reading found that any `beside` mark excused a misplaced paragraph, so an engine that marked all would pass. Now:

- A mark counts only if a run that moved lines or deleted a heading stands otherwise than when the paragraph was put there.
- A story with such a paragraph is counted as `Guessed`, and the tests name each seed. That is 2 of 3,000 stories in Markdown, 2 as in Word, and 6 or 7 at a short end.
- A mark on an untouched paragraph in its own place is the flaw `Overmarked`. One story of 15,000 has it: a colleague's space is left at that paragraph's start.
