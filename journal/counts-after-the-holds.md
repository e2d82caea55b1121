# The judge's counts at da1f4160

[The manual](../docs/testing.md#generated-drafting) has each kind. They were counted with debug assertions, after [four fixes of holds](bugs/holds-reach-other-runs-words.md) and [five of the judge](judge-false-alarms.md).

**Against eadbbd31, with its own judge.** A full machine allowed it only 400 stories with every ingredient and 200 plain ones, so each of the 7,000 stories that fails now was played there instead. Each has the same faults there.
So no kind has risen in them. Stories that only eadbbd31 fails were not looked for, and there is none in those 600. The fixes show in aged stories, and in seeds 85001238, 84000957 and 84000005 (the last by the judge).

| 100 plain aged stories | eadbbd31 | da1f4160 | |
| --- | --: | --: | --- |
| `typed-word-lost` | 1 | 0 | The judge's false alarm |
| `original-missing` | 3 | 0 | 71000062 goes on to `typing-matters` |
| `typing-matters` | 18 | 19 | |
| `word-stays` | 0 | **1** | 71000047, found after the last change |

**71000047 is new.** `$175,600` is a reverted agent's, and stays for Lee's ` million`. A later hold keeps both. Lee's revert used to change nothing, which the judge allows. Now `million` goes, as it should, but the amount is kept for good.
Both should go.

**The breaches.** The first is among the 6,000 stories that should have none, and so is 71002924 (`choice-forms`, not shrunk).

| Seed | Shrunk, and model-labelled |
| --- | --- |
| 71001578 | An agent streams ` annual` between `attach` and a lawyer's `-based`. Both are reverted, and `keep` shows `annual`. The agent did write that, so this may be the judge's, whose ledger has only `annual-based`. |
| 91001824 | `original` leaves `juc` of `jucy`, after a revert of backspaces through that word |
| 91002131 | An undo hides `741`, whose cut was reverted, after two lawyers raced at the only other word of its sentence |
