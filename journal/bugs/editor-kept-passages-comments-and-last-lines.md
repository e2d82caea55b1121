# The page misnamed choices, authors and words, and gave two people one line

Found by a tester of the editor.

| How it showed | Cause and fix | Test in `web/tests` |
| --- | --- | --- |
| Two people who pressed Enter twice at the text's end got one line. | An Enter at a line's end is stored after that end, so the first person's second Enter raced the other's for the very end. Someone whose last line was overtaken now adds further empty lines above it. | `newLines`: "two who each press Enter…" |
| A reopened run showed the default where Keep had been chosen, and a revert of the rest then ended the Keep. | The peer did not say so. `readings.kept` does, and the page shows and sends that choice until the reviewer makes another. | `choices`: "a reopened run shows…" |
| History dropped "Undone by" from the second of two equal reverts, once the run was taken back again. | `undone_by` speaks of the present. `once_undone_by` names the undo that had lifted it. | `details`: "History says who undid…" |
| A restore's box quoted an agent's words as a typist's. | One difference can have several writers. The box now says "their part of" it. | `versions`: "the box for a run under way…" |
| A card said that someone "copied" words that he had typed. | The peer only knows that the words are the same, and the card now says that. | None |
| "Accept 260" accepted 160 changes that were not listed. | It takes only those that are. | `details`: "Accept takes only…" |
| Send listed a comment that its warning left out. | The warning now names the comment in `run`, and the list goes by it. | `details`: "Send does not list…" |
| A reply's struck words were listed as a bare "format". | The entry ends in `<struck through>` or `<no longer struck through>`. A new kind would have broken earlier Rust clients. | `retract-word/tests/files/replies.rs` |
| A comment on a few words that were cut and pasted said that they were gone, and not which they were. | So short a paste is no move. A stretch that is empty now follows its cut to the nearest edit of that run that only wrote the same words. The page asks again if the paste comes while a list is on its way, which the first try missed. A new thread stores its first 200 characters, which show once it is detached. | `details`: "a comment follows a few words…" |
| A second paste of a footnote typed `[4]`. | A copy without its objects kept the note's number. That is left out. | `objects`: "wordui-7" |

**Left.** If one person presses Enter at the end of the last line with words, while another does on the empty line below, they can still get one line (`known.test.ts`).
Each page sees only a line break arrive at its caret, and the same arrival needs the opposite answer when both were on one line. The order must come from the engine.

**Cost.** A thread takes up to 200 characters more. Threads from earlier releases and from Word files have no first quote.
