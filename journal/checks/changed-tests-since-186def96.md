# Tests that changed with the first fixes after 186def96

Someone who changed none of them read every diff that removes or alters a line of a test. They were not run for this.

## Less strict, or a result changed

| Test | Change | Verdict |
| --- | --- | --- |
| `retract-traffic/tests/stories/passing/keep-puts-no-soft-space-in-a-sum.txt` | It expects `trust power Discount`, and no longer `power trust Discount`. | As strict, and the sum is still checked. The old order was not shown to be wrong: the rules changed, and the test followed. |
| `backspaces-and-a-splice-differ-in-an-aged-clause.txt` | It moved from the open stories to the passing ones, and expects `50.7% 14.` where it had `50.7%.` | Doubtful. The two ways of typing now agree, but on the worse text: Lee had deleted the `waive` that replaced `14`, and the revert leaves a stray `14` behind his figure. It should not count as mended without a word on that. (It is now among the marked stories, which claim no right text.) |
| `retract-sim/src/stories/all_saved.rs` | A revert of an agent's clause need no longer succeed while a laptop is out of reach. | The old demand was wrong, since that state can hide a guest's saved edit. The price is more refusals, which [the bug's entry](../bugs/guests-work-on-a-laptop-is-overlooked.md) admits. |
| `retract-sync/tests/take_backs.rs` | The model writes the new levels, and asks what each step had seen. | The old model had the engine's faults. The new one still mirrors the engine, so it shows only that replicas agree with those rules. The independent `steps.rs` has no races between different steps, and allows 61 stories of five steps to differ. |
| `retract-peer/tests/api/firm/log.rs` | Lines of `createDoc` are left out of its checks of who logs what, and of the matter. | A little looser. That line now names its document, and a new assertion requires it. Nothing there checks its matter, or that it is written once. |
| `end_to_end/lanes.rs`, `retract-sync/tests/stories/lanes.rs`, `api/word/parties.rs`, the advice on cores | Levels 1 and 2 became 2 and 3. | Right, since the formats moved to level 3. These tests no longer rise from level 1. |

## As strict, or stricter

| Test | Change |
| --- | --- |
| `web/tests/pressing.ts` is gone, and `browser.ts` | Clicks are real again, where they were events made in the page. Stricter. |
| `choices`, `confirming`, `doubt`, `drafts`, `late`, `leaving`, `lines`, `racing` and `receipts` in web/tests | Calls are intercepted through `Tab.route`. No assertion changed. |
| `end_to_end/released.rs`, `tests/bugs/conftest.py` | They also run with f89a2b2c. Stricter. |
| `end_to_end/lanes.rs` | It also damages the `cores` file. Stricter. |
| `tests/bugs/_cluster.py`, `operate_rollback_erases_saved_edits.py`, `tests/promises/*.py` | The level comes from the binary, and not from a constant. The same stories are skipped during an upgrade. |
| `core_crossed_dials_let_a_revoked_token_in.py`, `stories/leaving.rs`, `rebuilds.rs`, the rest of `all_saved.rs` | Helpers moved, or are shared. |
| `stories/plans.rs`, `laptops.rs`, `cluster.rs`, `recovery.rs`, `api/word/lists.rs` | New arguments, a new outcome for a repeated write, pausing, and a message. |

Other changed test files only gained tests or imports. The wording of `tests/promises/PROMISES.md` was not compared.
