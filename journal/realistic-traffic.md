# Reverts under realistic drafting

The specified cases were written one by one, and the engine passed them all at once. They could not say how often a
revert goes wrong when people type as they really do. Two counts should be zero: words that nobody wrote and that no
report entry marks, and original words that stay away though nobody overwrote their place. **The second is not zero.** The
first is zero on the seeds below, and was one word in 80,000 other stories, which looks like the judge taking one of two equal
phrases for the other.

## Figures

    cargo run --release -p retract-traffic -- count CONTRACTS/*.md --reverts 100000 --seed 1000000

The contracts are the Bonterms Cloud Terms, the Common Paper Mutual NDA (both CC BY 4.0) and the Series Seed investment
agreement (CC0). The seeds were not among those that failures were taken from. They hold 10 million lawyers' keys, and
92% of the reverts have something to report, so these stories are far more tangled than a working day. All columns
use the final judge.

| Per 10,000 reverts | First engine, `22d9831` | With restatement, `37c9ae4` | `4a3f315` | Knowing debris, `a0ee8d3` |
| --- | --- | --- | --- | --- |
| Words that nobody wrote, unmarked | 1.7 | 8.4 | 0.2 | 0 |
| The same after the undo | 0.5 | 0.4 | 0.2 | 0 |
| Original words left unrestored | 1,024 | 353 | 129 | 126 |
| Reverts that have such a word | 92.1 | 11.5 | 8.3 | 4.9 |
| Words of the agent's left behind, unmarked | 0 | 3.7 | 0 | 0 |
| Replicas that differ, or an undo that does not give the text before | 0 | 0 | 0 | 0 |

The second column is the lesson: the fix for the commonest failure made two others worse, and only counting showed it.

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

## Debris

At `046ac77`, 24 of 34 failures with an unrestored word needed a concurrent round. A lawyer types into a sentence while the
agent replaces it, the stray letters survive the merge, and someone deletes them together with the agent's words. The engine
took that for deleting the passage around the agent's cut, and the original stayed away.

Our guess had been that this needs a measure of how much of the deleted text was the agent's. It needs only causality: text
that neither saw the cut nor was seen by it is no part of the passage. Lamport times cannot tell that, so the policy now walks
the history between the two edits, if they are within 256 ticks. A limit of 4,096 made overwriting one spot quadratic.

| Step, on seeds 0 to 19,999 | Unrestored words per 10,000 | Reverts |
| --- | --- | --- |
| Before | 145 | 6.0 |
| Debris does not bound the place that a run wrote in | 145 | 6.0 |
| A burst ends where it would delete what others wrote since | 84 | 5.5 |
| Debris does not count as the text on both sides of a cut | 50 | 2.5 |

On seeds 20,000 to 79,999 the three together took 85 words in 7.0 reverts to 41 in 4.3. The first version asked only about a
stretch's first character. Replicas split stretches differently, so a retry built another change, at random seed 891.

## What is left

Three of the 49 stories in the table's last column lose 742 of its 1,258 words. In each, shrunk, a lawyer wrote over all that
the agent had put on a line, so the engine covered the paragraph and reported it as `not_restored`; the judge saw some scrap of
the agent's as still standing. Reading other shrunk failures gave these kinds, which were not counted.

- A burst retypes the end of what it deleted, or begins with other typing. Only a retyped start is restated.
- A lawyer shortens the agent's word and then retypes its last letter. The engine calls that overwriting, and the judge does not.
- Inheriting an edit's covers takes all of them, also those outside the passage that was overwritten (seen once).
- The judge picks the wrong one of two equal words, and so reports a loss where the text is right.
