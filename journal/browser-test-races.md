# Finding the races in the browser tests

CI runs once, and a browser test had failed it twice in a row, a different one each time. Repeating the suite finds such a race once in ten runs, at eight minutes a run, and leaves no trace of why.

## What found them

A scratch copy of the suite gave each page a script that logs its calls, messages, clicks and notices, and wrote that log out at a failure. It also widened the races, on a machine with a load of 150 to 350:

| Widened by | Failures in a whole run | Cause |
| --- | --- | --- |
| Answers up to 400 ms late, frames up to 150 ms | 1 | A button moved between Playwright's look and its press |
| Each second one peer paused for up to 700 ms | 0 | |
| Answers up to 1 s late, frames up to 300 ms | 4 | A sweep refused a second preview while the first was on its way. Twice the tests' slow line was too thin. 520 edits in a row took over 30 s |
| Answers up to 600 ms late, and paused peers | 2 | [Keys built on an unsaved run](bugs/editor-keys-built-on-an-unsaved-run.md). The 520 edits again |
| Answers up to 250 ms late, and pauses up to 900 ms | 3 | A test added its query to an address that had one. A revert that waited on its peer left it at a short stall. The 520 edits |

The 520 edits each wait for the one before, so that failure is only the sum of the delays. The two failures of CI were faults of the editor:
[late effects](bugs/editor-late-effects-and-focus.md) and [a write in doubt](bugs/editor-offline-write-in-doubt.md). Both first guesses at their causes were wrong, and the page's log settled the second at once.

## Changes to the tests' helpers

**A press on a button that writes.** The editor refuses a click on one that has just moved, and Playwright presses some frames after it has looked. Several tests had been given waits for this, one by one. The options:

- Click again after a refusal. That is a retry, and would hide a guard that refuses too much.
- Wait until the page has no call under way. Some tests stream or hold calls, and a list can be due without one.
- Hold the page's answers during the press. The editor would take its peer for silent.
- **Chosen:** hover with the real pointer, then look and press in one task of the page (`pressing.ts`). The guard judges those events as it does a pointer's.
  They are not the browser's own, so the tests of the guard itself use `page.mouse` or Playwright's click.

**Scripted authors** wait 2 s for a silent peer, where the editor's client waits 200 ms. A test that names a peer means that one.

**The slow line** slept after each packet, so late timers made it thinner than its setting. It now counts from when it read the bytes.

## What is left

- An unchanged run, at a load of 400, showed the home page's old list under a new search while no peer answered. The failure on screen was that of the search before. `useLoaded` now hides such a list.
- When the whole machine stands still for over 2.5 s, a tab rightly hangs up, and "a typist is never without a socket" fails. That was seen at a load of 450, in separate clusters at the same second, and not with their folders in memory.
- If a peer stalls in the first 200 ms of a revert, the tab asks another, and says truly that the outcome is not known. Two tests of refusals expect "Nothing was changed".
- With the browser's processor slowed threefold at that load, three long tests ran out of their two minutes. That run was not finished.

## Real clicks again, and two more races

The scripted press hid [a fault of the editor](bugs/editor-buttons-that-were-about-to-move.md), and is gone. The settings that widen races are now in `web/tests/provoking.ts`.
Effects needed no more work: `ui/timing.ts` runs those of Preact and of its signals in the task that draws, and two whole runs with `LATE_MS=400` found none that is late.

**Interception that never began.** With a slowed browser, a test waited in vain for a revert's response, although the page had made the revert. Playwright had seen none of that page's calls.
If `page.route` is turned on just as the service worker takes a busy page over, Chromium intercepts nothing, for good. Thirteen places could fail so. Three tries on the sign-in page,
which is light, did not show it. On a document's page:

| Interception begins | Pages on which it never worked |
| --- | --- |
| Once the page says Saved | 6 of 21 |
| Before the page loads | 0 of 23 |
| With no service worker | 0 of 12 |
| **Once a call has passed through the service worker** | 0 of 126 |

The last changes least, and is `Tab.route`. The linter refuses `page.route`.

**A draft's card** can outlast the arrival of its thread, so a test found two buttons. It now waits for the card to go.

### Every whole run

All were on 32 cores that other builds and tests crowded, so none was on a quiet machine. **Ten passes in a row were not reached.**

| Run | Provoked by | Load | Minutes | Failures |
| --- | --- | --- | --- | --- |
| 1 | | 90 to 370 | 12 | 3. Two tests hold a preview for ever, and the buttons waited for it: they now wait 4 s at most. One new test was wrong. |
| 2 | `ANSWERS_MS=700` | 120 to 200 | 13 | 3. The first fix of the triple click, a wrong key in a new test, and the draft's card. |
| 3 | `LATE_MS=400`, memory | 130 to 550 | 12 | 1. A new second reading of a receipt, since made only when needed. |
| 4 | `SLOWER=3`, memory | 400 to 680 | 20 | 3. That receipt, the interception, and typing over lines. |
| 5 | Memory | 150 to 680 | 13 | **None** |
| 6 | | 200 to 350 | 15 | **None** |
| 7 | `SLOWER=2`, `ANSWERS_MS=600`, memory | 200 to 425 | 24 | 2, both open |
| 8 | `LATE_MS=400`, memory | 90 to 425 | 16 | 1, open |

Runs 6 to 8 had the last code. What is open:

- "seeded clicks, keys, cuts and pastes…" ran out of its two minutes. Its 150 steps take 24 to 112 s, by the load.
- "clients3-14" pasted a copy. Probably the paste's 5 s of patience for the other tab's cut ran out, but that is not shown: in 15 more tries it waited 1 to 3 s.
- In "a revert whose reply was lost…" a peer exited with code 1 at a start. The harness drops what it printed, so the cause is not known.
- With 550 tasks waiting for the disk, four tests of a part run on that disk failed after 44 to 97 s each. They passed in memory two minutes later.

Four agents that streamed 37 words a second in all froze a page that was slowed four times for 3.6 s before the rest between drawings, and for 0.5 s after it. That is one run of each.
