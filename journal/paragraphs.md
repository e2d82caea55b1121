# A paragraph owns its line end

Nine bugs of plain use had two roots. Edits that give one text took different line ends, and nothing treated a paragraph as a unit.
The head of `retract-text/src/rules/mod.rs` has the rules.

| Option | Why, or why not |
| --- | --- |
| Claims that keep a line end | A keep cannot excuse a deletion that it has not seen, so a new paragraph that races the deletion of the one above still loses its end. |
| A repair in the revert alone | It serves stored text, but not a merge, nor a revert that races the edit. It is kept as the second line of defence. |
| **Turning each edit so that a paragraph has the end after it** | It needs no knowledge of later or racing edits. |
| In Word, reading a turned line end by a new rule | An e710879b peer would export it into the next cell. Models are understood by both. |
| Every wholly hidden paragraph moves with the one before it | Moving 2.1 to another section would take a deleted 2.2 along. Ranks decide instead. |

## What went wrong on the way

- Turning every step of a comparison broke reverts by clause in texts without a last line end, where two steps share one. Those steps are left alone.
- Moves were first not turned in Word, since the engine did not know where cells end. Of 600 stories 15 then joined paragraphs and 12 misplaced one.
  With the edges of cells and sections told to the engine, it is 3 and 3.
- The repair first took the version after a line end's deletion as proof of a join. Backspace from the next line joins on its way, so the end of that run counts.
- Covering only what no other claim of the run covered let words return when that claim was released.
- A hop moved turned lines back behind the hidden ones. Lines that sections have placed do not hop.
- A turned Enter arrives at the start of the next line, where a colleague's caret would stay in front of it. The editor keeps that caret with its line.

## Later work

[Paragraphs that are moved by hand](bugs/paragraph-moved-by-hand.md), [the false `stranded`](bugs/untouched-paragraphs-are-stranded.md) and [a line that was moved over a like one](bugs/K6.md)
were first written in commit e213a9d0, and taken over after a second reading. That left out [its restore of a vetoed move](bugs/restore-of-a-vetoed-move.md), and its change of the paragraph judge's generator.

That change dropped the stories in which a writer deletes the only words of a line, since the judge called the line that they left a flaw. Those stories are played again. The judge now allows one blank line
for each such run that is in effect, and goes on to the story's reverts.
