# Reverts under realistic drafting

The specified cases were written one by one, and the engine passed them all at once. They could not say how often a
revert goes wrong when people type as they really do. Two counts should be zero: words that nobody wrote and that no
report entry marks, and original words that stay away though nobody overwrote their place. **Neither is zero yet.**

## Figures

    cargo run --release -p retract-traffic -- count CONTRACTS/*.md --reverts 100000 --seed 1000000

The contracts are the Bonterms Cloud Terms, the Common Paper Mutual NDA (both CC BY 4.0) and the Series Seed investment
agreement (CC0). The seeds were not among those that failures were taken from. They hold 10 million lawyers' keys, and
92% of the reverts have something to report, so these stories are far more tangled than a working day. All three columns
use the final judge.

| Per 10,000 reverts | First engine, `22d9831` | With restatement, `37c9ae4` | `4a3f315` |
| --- | --- | --- | --- |
| Words that nobody wrote, unmarked | 1.7 | 8.4 | 0.2 |
| The same after the undo | 0.5 | 0.4 | 0.2 |
| Original words left unrestored | 1,024 | 353 | 129 |
| Reverts that have such a word | 92.1 | 11.5 | 8.3 |
| Words of the agent's left behind, unmarked | 0 | 3.7 | 0 |
| Replicas that differ, or an undo that does not give the text before | 0 | 0 | 0 |

The middle column is the lesson: the fix for the commonest failure made two others worse, and only counting showed it.

## Method

A story takes 200 to 900 characters of a contract. An agent redrafts one to three sentences at a time, as a quote through
the word diff, or by deleting them and streaming tokens, with pauses. Two lawyers aim four in five of their edits at the
agent's places. They change digits, endings, words, phrases and sentences by backspace, Delete, selection, pasting or
typing the new text first. A quarter of their edits have a typo, and a tenth a backspace or two too many. Three rounds
in ten are concurrent, and 15% of the reverts race a lawyer. Three undos in ten come after more typing.

A ledger follows every character from what each writer saw and did. After a merge or a revert, and where an agent streams
original words again, it takes from the engine only the text and who is said to have written it. It checks that what is
called original really is a subsequence of the original.

- A word is *written* if it is the original word at that place, or if a writer finished an edit with it on their screen
  at the spot. Words that a merge garbled before the revert are not blamed on the revert. A report entry *marks* a word
  that it overlaps or touches.
- A place is *overwritten* if a lawyer deleted the original word; or deleted the text on both sides of it; or altered
  every word that the agent put there, and either wrote there or deleted more than the agent's text.

`--cases N` shrinks failures by dropping steps, typos and words until nothing more can go, and prints them as cases.

## What it found

Each is now in `tests/more-cases.toml`.

| Failure | Cause | Fix |
| --- | --- | --- |
| A backspace too many, retyped, lost the word that the agent had cut there. So did a stray key and its backspace. About 85% of the first failures involved keys like these. | Covers and keeps were withdrawn only if a burst added up to nothing at all. | Restate: withdraw the burst, and write what it adds up to. |
| The same when a whole word was retyped, or the passage was over 256 characters | Restating waited for a space, and had one limit for keys and tokens. | It happens at the word's end, and up to 2,048 characters for keys. |
| The agent's word stayed, unreported, where a lawyer had changed a letter while the agent deleted or withdrew it | The report skipped text that a run both wrote and removed. | It is `not_removed`. |
| A lawyer's letters stood alone or joined the original, unreported | The agent's stream restated a burst that the lawyer had typed into. | Not if the agent has seen that. If it has not, the search for made-up words includes withdrawn text. |
| Correcting a word that the agent had only streamed again lost what it cut after that word | A withdrawn deletion made the word stand for the whole run. | Restored text covers only its own replacement. |

## Where the judge was wrong

The judge changed as often as the engine, each time towards leniency, so its first figures (195 reverts in 10,000 with an
unrestored word) are not comparable with the table. It had blamed the engine when a lawyer deleted an original word that
the agent had streamed again, when a word was retyped and then continued (an overwrite, by the last specified case), and
when a lawyer typed a copy and erased the first. The shrinker also slid from real failures into these false ones, until
it was forbidden to turn a stream into one splice.

## What is left

At `046ac77`, with 8.5 such reverts in 10,000: of the 34 failures with an unrestored word in the first 50,000 of these seeds, 30 report text as `not_restored`, and 24
need a concurrent round. Reading the shrunk failures of other seeds gave these kinds; they were not counted.

- A lawyer deletes the debris of a concurrent edit, such as a stray letter, together with the agent's words. The engine
  takes that for deleting the passage, and the original stays away, sometimes a whole sentence. A reader would more likely
  call it tidying up. Telling the two apart needs a measure of how much of the deleted text was not the agent's.
- A burst retypes the end of what it deleted, or begins with other typing. Only a retyped start is restated.
- Inheriting an edit's covers takes all of them, also those outside the passage that was overwritten (seen once).
- The judge picks the wrong one of two equal words, and so reports a loss where the text is right.

Of the four unmarked words, one is such a mistake of the judge's. The other three are scraps of a lawyer's word that a
concurrent deletion had already cut loose, and that a later edit set apart.
