# An acceptance ended inside `500 000`, `10:30` or a Chinese number

- **Found by** a tester of [the fix for words](acceptance-ends-within-a-word.md).
- **Cause.** Quotes and searches knew those numbers, and the definition of a value did not.
- **Fix.** Times, dates, fractions and Chinese numbers, also `500万`, are values (`retract-prose/src/words.rs`). So reverts hold them whole too.
- **Tried in vain.** Making digits in groups with a plain space a value as well. The drafting judge then failed about 30 more of 600 stories: in `$175,750 455` a colleague's change of one number held the other.
  No rule can tell one number from two there. So `may_join` takes them for one, and serves acceptances and quotes, where that is the safe side. Reverts take them for two.
- **Test.** `an_acceptance_never_ends_within_a_word`. **Cost.** One more comparison for a sign.
