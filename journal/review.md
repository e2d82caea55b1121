# Telling what nobody has read

A report has to say whether a sentence, or a word, stood in any earlier version. A passage's two sides must be text that
once stood, and the first release got that wrong: it showed `3045` to `6090` where a lawyer had written between two of
an agent's edits. Neither may cost the history or the document, and both must be equal on all replicas.

## Reading other versions

| Way | Verdict |
| --- | --- |
| Step a checkout to each version | Not tried. Each step costs all changes since, and a report asks about several versions for each sentence. |
| Compare Lamport times, as the first release did | Rejected on paper. A lawyer who was offline has low times and looks seen, so a raced word would go unmarked. |
| **Judge single characters in a version** (`review/lens.rs`) | Chosen. A version is "what this edit had seen", and a character's own writer and marks decide it. |

Whether one edit saw another is exact. The walk through the graph now ends as soon as it meets the other's chain, or a
moment at which the replica had one head, and each answer is remembered for both chains. A sentence is compared with
the present without the revert, and with the versions before and after each of the last eight runs that worked on it.
More runs than that can only add a mark.

Only lines that someone else has touched since the run began are read character by character.

Two guesses were wrong, and the generated drafting of `retract-traffic` showed both:

- I took a formed word as read once any later edit beside it had seen it. Deleting the next sentence then took the mark
  off `s`, the stump of `plans`. Now only typing into the word adopts it.
- I looked for formed *values*. `34.1%Failure` is two values that each stood. Now a value that newly touches another
  character is marked too.

## The checks at a distance

They need others' edits since the run began, as soon as the run has a capitalised word. The figures are for a run of 2,000
one-word edits among 80,000 keys of six others, after 30,000 older operations. They are medians of the report alone, from
optimised builds with assertions, on a 32-core machine whose load was about 30.

| | Report |
| --- | --- |
| The run's words are plain, so others' edits are not read | 0.8 ms, and 1.6 ms after 3 million operations |
| Each later edit is looked up on the page | 59 to 114 ms |
| **Their text is read as it was typed, and only cues are looked up** (`review/cues.rs`) | 8 ms |

The sieve can miss: a name that a lawyer made by changing its last letters has no cue. So it starts only past 1,000
operations.

## Names

A place was named by a run and a character's number, which collide where a run forks. A passage's name held the hash of
its run's newest change, so every edit renamed it and replicas disagreed. The hash of the passage's own change would
last, but an old hash costs a block of rehashing. A name now holds a 32-bit digest of the operation: its time, its first
characters and where it wrote. Only forks that wrote the very same at the same time are told apart by hash.

## Settling

What a settlement does to the text stands only while its revert does. The first release kept it through an undo, which
left that undo inexact. The faults list asks both that two names for the same edits be one revert, and that undoing a
passage leave a later revert of its whole run standing, even a run of one edit. I first treated all names alike, which
broke the second. A span is now the same revert as its run, and a passage is not.
