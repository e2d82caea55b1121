# A peer's pauses, heals and idle cost

> Figures of earlier engines, with their methods. [docs/speed.md](../../docs/speed.md) has the current ones.

Three peers run on a core each, and all hold every document. The machine is a 32-core AMD EPYC virtual machine with
Linux, which other work kept at a load of 20 to 40. Cells give the median of three runs and their range.
[Speed](../../docs/speed.md) has the current figures, and [scale](scale.md) real machines.

**These figures are from before the present revert rules:** they were recorded in `fc7348f` and `4e8a63e`,
both ahead of release `ab9a881`. They have not been measured since. The [engine](../../docs/speed.md) now writes and reverts more
slowly, and in 8 minutes could not build the 3-million-key document, which `pauses` needs too.

```sh
cargo build --release && cd compare
cargo run --release -- pauses ../target/release/retract RECORDINGS
cargo run --release -- heal ../target/release/retract RECORDINGS
cargo run --release -- idle ../target/release/retract RECORDINGS
```

## Typing while something else happens

Three typists, one on each peer, type 2,000 keys a second in all into a document of 3 million operations. A keystroke is
timed from when it was due until it is saved and shown on all three. Meanwhile a 2,000-edit run of that document is
reverted and undone 60 times, six other documents of that size are opened on each peer, and the typing itself causes
compactions. The final text is checked on every peer.

| During | Keystrokes | p99, ms | Times the usual | Worst, ms | The event itself, median ms |
| --- | --- | --- | --- | --- | --- |
| Usual | 89,935 | 9.35 (9.13–10.5) | 1.00 | 31.6 (30.5–53.4) | |
| Revert or undo | 4,830 | 14.0 (12.9–14.3) | 1.38 (1.33–1.57) | 20.4 (20.1–22.4) | 10.4 (10.3–11.5) |
| Cold open | 2,424 | 9.21 (8.87–9.39) | 0.97 (0.90–0.99) | 11.3 (11.2–12.7) | 55.0 (52.6–59.9) |
| Compaction | 2,805 | 9.68 (9.48–10.8) | 1.03 (1.01–1.06) | 13.1 (12.2–14.5) | |

The target is a p99 within 1.5 times the usual. Three more runs, at a lower load, gave ratios of 1.13 to 1.33 for reverts and
1.01 to 1.16 for the rest. So opens and compactions meet it, and **reverts met it in five runs of six.**
They add about 4 ms, since each replica applies them on its event loop. At this rate a peer works in ticks, which double
the usual wait. A quieter peer has no ticks, so the same 4 ms would probably miss the target there.

Opens and compactions run on other threads, at a lower priority but on the same core. On Linux before 6.12 they hold up
typing for longer. A compaction here is any time at which such a thread runs and nothing is being opened.

## Healing a long partition

A hundred authors have written one document on both sides of a partition, a third of them with the peer that was cut off.
Each change has about seven parents. From the heal on, 99 people type 2,000 keys a second in all. An echo is the time until
a typist's own peer has taken a key, up to a second after the replicas agree. The clock starts when the cut-off peer is
woken, so it includes the new links but no delay between offices.

| Changes written meanwhile | They travel as | All replicas agree, s | Echo p50, ms | Echo p99, ms | Worst, ms |
| --- | --- | --- | --- | --- | --- |
| 30,000 (`--changes 30000`) | Changes | 0.71 (0.65–0.74) | 3.9 (3.8–5.6) | 45 (44–74) | 260 (227–274) |
| 1.2 million: ten minutes of the hottest document | A snapshot | 2.81 (2.56–2.95) | 4.3 (4.2–4.3) | 60 (54–132) | 306 (181–409) |

The target is 5 s. No typist lost their connection, and the text was right on every peer. Typing is not undisturbed: a
peer stops for some tenths of a second when it takes in the other side's work.

## Idle

| A peer with 20,000 documents of 50,000 characters | Measured | Target |
| --- | --- | --- |
| Ready after a kill | 149 ms (126–154) | 2 s |
| Ready after a clean stop | 147 ms (118–160) | 2 s |
| Memory after a restart | 44 MB (43–44) | 100 MB |
| Memory after importing them all, never restarted | 68 MB (67–70) | 100 MB |
| Processor | 0.12% of a core | |
| Bytes written, to sockets and files | 127 a second | none for each document |

These ranges are over the three peers of one run. The traffic is heartbeats, and is about the same with no documents.
During another such import, a peer's heap peaked at 76 MB, beside about 15 MB of program.

In one run of `retract up --peers 300` with no documents, the cluster formed in 5 s. The median peer then took 0.13% of a
core and 19 MB, of which 2 MB is its own and the rest the shared program. The targets are 1% and 30 MB. The peer that all
others had joined through took 29 MB.

## When a replica goes silent

A peer that passes requests on gives a silent replica up after 1.4 s and two round trips, and then tries it last for 10 s. In one run with a
replica stopped by SIGSTOP, the first request to meet it took 1.5 s and the next 21 took at most 4 ms. The target is no
stall over 2 s.
