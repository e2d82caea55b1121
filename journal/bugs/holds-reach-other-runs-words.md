# A hold reached the words of a third run

Found by the judge of generated drafting, mostly in aged stories. The tests are stories in `retract-traffic/tests/stories/passing`.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Kim adds an `s`, an agent overwrites the phrase and is reverted, and Lee changes the phrase's last word. Kim's revert then left the `s` (aged 71000002). | Lee holds the phrase against the agent's undo. But a keep also outlasts the revert of whoever wrote the slot. | Keeps of restored text are a claim of their own for each run that wrote some, and need that writing | `a-hold-of-restored-words-*` |
| A stranded word that Lee had changed did not return when its overwrite was reverted (aged 71000003) | It was hidden when someone held the original beside it, so it was covered with the reverted replacement that it had been part of | No claim covers what a third run holds against the site's run | `a-hold-hides-no-word-*` |
| An undo hid `rule`, whose eraser was reverted (85001238) | A key was typed against a colleague's slip, and so held that as the replacement of `rule`. Erasing the slip ended nothing. | A value's claim that keeps only a colleague's last key yields to a veto of that key, and erasing it writes one | `a-hold-ends-with-the-slip-*` |
| Three words kept a whole sentence away (84000957) | A Ctrl-Z that raced the cut had taken the sentence's stop | The stop counts if it went with the last word | `a-sentence-returns-although-*` |

**Rejected, on paper.** Keeps of restored text could wait for the undo, and need no writer. But a claim that waits is not in effect, so no later key finds it to release it.
The eraser of a slip could release the colleague's claims. But a release is reverted with its run, which is just when it matters.

**Wrong at first.** Every claim that kept just a colleague's last key yielded, holds too. But a hold can also rest on an overwritten word, and `B-hold-keeps-the-first-key-of-a-word` then lost it. A hold now yields only with its value.
