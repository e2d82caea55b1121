# How the editor stays in step

> **Partly replaced.** The editor no longer guesses where its keys went: see [exact patches](exact-patches.md).

The browser holds no replica. It has a text, and a peer that turns splices at a `base` into changes. Typing must not
wait, and must show exactly once whatever happens to the tab, the socket or the peer. The code is in `web/src/sync`.

## The problem

A change is a function of its run, its base and its splices. So an edit that is sent again unchanged shows once, on any
peer. But an editor must also move its unconfirmed typing past other people's changes, and a moved edit is a different
change. When a socket closes with an edit unanswered, nobody knows whether a peer has it.

## Options

| Option | Outcome |
| --- | --- |
| A replica in the browser | Not tried. It would need the engine as WebAssembly and a document's whole history in each tab. |
| Rebase all that is unconfirmed and send it again, as `@codemirror/collab` does with one authority | Tried as a one-line change to the finished code. The random test ended with 67 characters doubled, of 1,664. |
| Freeze what was sent, but show others' changes while it is unanswered | Reasoned, not built. Later typing then rests on "that version plus my edit", which no version names, so after a failover it has to be placed by a text diff. |
| Freeze what was sent, and hold others' changes back until it is answered | Chosen. |

This holding back costs others' changes at most one round trip, and only while one is typing. In return all that is unsaved is
one chain: a version, the frozen requests, then the drafts, each relative to the one before. The chain needs no text. So:

- A failover replays it on the next replica. Drafts typed offline go at their own old base, and the engine merges them by
  position in the history. No diff places anyone's words.
- [Storage](editor-storage.md) needs only the chain, a few hundred bytes. With the takeover of stored chains switched
  off, the random test lost typing at a reload.
- What a closed tab left can be sent by any later tab, without opening the document.

## When the answer comes

[Exact patches](exact-patches.md) have since replaced what this section describes.

The screen shows a prediction, and the peer may have put the edit elsewhere among concurrent ones. For each answer the editor tries both
orders for ties, and keeps one if it gives the peer's text with the edit at the answer's offsets. Otherwise it diffs the stretches
that differ around those offsets (`crossing.ts`). The text is the peer's either way. Only the caret and the unsent letters depend on the guess.

I expected the browser tests to fail with the diff alone. They passed, because their typists use different letters. The
diff goes wrong when both type the same letter at one spot: it takes the colleague's `a` of `as` for one's own, and `as and`
comes out as `ands a`. That is now a scripted test, which fails without the tie step.

## When a replica lacks the base

A base can include changes that only the dead peer had. Often another browser brings them, so the editor keeps trying.
Each request lists the peers that may hold it. If there are none, or the last of them is back, reaches every replica and
still lacks the base, the request is rebased unasked. Otherwise a rebase could double it, so the editor waits and offers
a button that says so. A timeout that rebased by itself would break the promise silently.

To make this rare, the first edit of a run waits up to a second for the run's opening to be saved, since an opening cannot
be rebuilt elsewhere.

## When the cluster comes back with less

A welcome with a whole text used to replace the screen. After a restore that threw away the last copy of a saved sentence.

| Option | Outcome |
| --- | --- |
| Warn whenever the peer lacks the mirror's version | Not built. After an ordinary failover that version can hold a colleague's unsaved key, which is sent afresh under another name, so the warning would never end. |
| Send the lost edits again | Not built. They are forgotten once saved, and others' edits were never in the outbox. |
| Keep the text, and ask for the last version that was known to be saved | Chosen. |

The text is stored before the question is asked. The browser cannot tell what the cluster lost from what colleagues wrote after the
restore, so it lists the differences and lets the user choose. My first version lost the text after all: a reload stored it again,
under the restored cluster's own version, and the answer to that question then deleted it.

## A slow line

Through a proxy at 1 Mbit/s with round trips of 2 s, a handshake takes 4 s and a health call as long, against limits of 2.5 s and
750 ms. A browser also shows nothing of a WebSocket frame until its end. Health calls had stood in for that during the welcome, but
they vouch for the peer and not for the connection. So the peer now sends large frames in pieces. A slow handshake goes on while the
next peer is dialled, which leaves failover as quick as it was, and a late answer to a health call sets the limits of later calls.

## What went wrong

- **A random test that failed under load.** Two tabs at once held one character more than their version, and their next edit
  at the end was refused. I suspected the third replica, below, and then a lock that is slow under load. It was the engine: a resend
  that it did not recognise entered the history twice. At 6d6d67a the test failed 4 of 6 runs on three busy cores, and with only
  the fix of 8c4fed2 added, none of 8.
- **The third replica.** Each welcome put the replicas back in the peer's order, so an editor that had to leave each went back and
  forth between the first two. Typing that only the third could vouch for waited for good. A test of the restore failed now and
  then, and a log of its sockets showed two ports in turn.
- **Input methods.** I assumed that CodeMirror shields a composition from other changes. With a colleague typing on the
  same line, Chromium committed the half-composed `か` and began again. The chain made the fix small: others' changes are
  held back until the composition ends, while its steps still go out, each based on the last.
- **Windows line ends.** The editor splits lines at `\n` only, so that its offsets are the peer's. I first guessed from
  the caret's last position whether it was stepping over `\r\n`. That made End jump to the next line. The break is now an
  atomic range.
- **The outline.** `content-visibility` on a thousand rows was meant to make them free. A trace showed 3.4 ms of
  intersection tests for each keystroke, against 0.1 ms in a short document. Only the rows near the window are drawn now.
- **Ctrl-Z inside a burst.** The editor's undo steps end at pauses, and the engine's bursts do not. A keystroke that
  cancels its burst takes back earlier keystrokes, and undoing it did not bring those back, so Ctrl-Z lost a letter. A test
  that retraces random corrections found it on the eighth seed. An undo now also lifts what its keystrokes took back.

## The keystroke figure

On a machine with a load average of 30 to 60, the p95 in a million characters was 23, 22, 18 and 20 ms in four runs, the
first before the outline's fix. A 2,000-character document gave 20 ms under tracing, and a bare text area 9 to 13 ms, so
the document's size is not the limit. A trace showed about 4 ms of script and 5 ms of layout and paint for each key.
Interleaved trials of 336 keys each moved nothing clearly: as it is 18.8 ms; sending after the paint 17.3; no spelling
check 18.8; no side panels 18.8; containment on lines 18.6; separate layers 17.9.

One later run, at a load of 18 to 27, gave 15.5 ms. With an agent writing on the same screen it stayed at 24 ms.
[editor-frames.md](editor-frames.md) follows that up.
