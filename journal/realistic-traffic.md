# Judging reverts under realistic drafting

Cases written one by one cannot say how often a revert goes wrong when people type as they really do. So
`retract-traffic` generates drafting and counts. This is its second judge.

## Why the first judge was replaced

It followed characters, took their authors from the engine after each merge, knew one agent run and one revert, and passed any
formed word that a report mentioned. On 100,000 reverts it found no formed word, and a lost original word in 4.9 of 10,000.
It did find real faults, which are `tests/more-cases.toml`, and one lesson: the fix for the commonest failure made two others
worse (formed words went from 1.7 to 8.4 in 10,000 reverts), and only counting showed it.

But it changed as often as the engine did, each time towards leniency, and it could take one of two equal words for the other.
It would have passed `$250,000,000`, since that was reported.

## Method

**Each new word is drawn once,** from a list of contract words or from real contracts, so its spelling tells who wrote it. The
ledger holds each edit as the words that left and joined its author's page, and which edits that author had heard of. It takes
nothing from the engine but texts, and has its own word splitter. It was written from the rules, without reading their code.

**It judges states, not steps.** A word plainly shows if its writer is in effect and none of its removers is. After each revert,
undo, Ctrl-Z and heal, every departure from that needs an exception of rule 3, rule 4 or the rule on pastes, and an entry in a
report. A race needs no case of its own, and an undo is a revert with the two sides of a change swapped.

**Three checks need no reading of the rules.** The same edits in effect must always give the same text, which covers an exact undo
and, at each story's end, the starting text. Each story is typed again in the other two ways. A revert is made again on a
replica that lacks the latest edits.

| Where the rules leave it open | The judge accepts |
| --- | --- |
| A run's separate edits next to each other | One replacement or several. A stream, or a change to the run's own words, is one. |
| One person deletes the run's word, and another types there | Overwritten, or only deleted |
| A value changed in part while another works in or against it | Any of its spellings, or none |
| A word and a sentence put at one sentence's edge at the same time | Either order |
| An edit that was taken back after someone changed its result | Its holds stay or end |
| A run's replacement of a whole sentence is deleted | The sentence returns or stays away |

It does not try the reviewer's choices, settling, reverts on two peers at once, changes of style, or the `check` list apart from
`merged`. `tests/drafting` and `tests/semantics` have cases for those. Nobody edits a sentence while it shows a word that a race
formed, since the ledger could not say whose letters went. Where moved text ends up is judged only when the same moves were in
effect before: any two words must then be in the same order.

## Does it bite?

On the first release's engine, with the words of the Bonterms Cloud Terms, the Common Paper Mutual NDA (both CC BY 4.0) and the
Series Seed investment agreement (CC0). Each column is seeds 0 to 23,999, and took under 10 s on six cores of a busy AMD EPYC. A story
ends at its first fault, so the commonest kind hides others.

| Stories whose first fault is | Typing and whole reverts | Every ingredient |
| --- | --- | --- |
| A formed word (`Exemptincur`) | 17,188 | 12,052 |
| A typed word lost (`capcity`, erased in part) | 698 | 894 |
| An original word missing | 758 | 1,956 |
| A word that stays, or is doubled | 0 | 1,894 |
| A replacement not held | 29 | 32 |
| A word outside its sentence or line | 16 | 229 |
| The way of typing matters | 37 | 47 |
| An exception not reported | 2 | 320 |

Its unit tests give it right and wrong texts with no engine at all.

## Where the judge was wrong

- It wanted `$310,100` in a report that listed `310,100`, since the `$` was shared.
- It took a passage to hold whole edits. A passage can leave out the full stop of a sentence that was typed key by key.
- It took an edit to be outside a passage if its words were on neither side. It now wants to find them in another passage.
- It let nobody hold a word of a short replacement that a third person had changed, and whose change was then taken back.
- With two stacked runs both taken back, it did not see that overwriting the original also takes the upper run's place.
- It held a run's later edits to be no one else's, also after a revert of a passage had parted them from the earlier ones.
