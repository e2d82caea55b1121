# Handshakes, frames, and what is left outside the engine

## Handshakes fed the overload

At 40,000 edits a second on three six-core peers, TLS handshakes took 7% of the processor, and 10% in a smaller run. Both runs had tipped over. Clients that wait too long move, each move is a handshake on an event loop,
and that makes others wait. [An earlier try](loads-and-frames.md) had put handshakes at 2% of a calm peer, and left them.

| A server's key exchange, µs, best of 100 | ring | AWS-LC |
| --- | --: | --: |
| P-384, which rustls ranks above the 256-bit curves | 973 | 230 |
| X25519 | 78 | 40 |
| X25519MLKEM768, which it ranks first | | **64** |
| Encrypting 200 bytes | 0.20 | 0.21 |

Dropping P-384 would have been a line, and a weaker exchange than the library chooses. AWS-LC is quicker and stronger. It costs 130 processor seconds in a fresh build, needs no CMake, and stands beside ring, which still signs tokens.
Its own source of entropy took 42 to 57 ms at a process's first handshake, so `.cargo/config.toml` leaves that to the system.

Links stay on P-384 alone. An earlier release would answer any other first offer by asking again, a round trip later. A new client of an old peer does pay that round trip.

## Three small steps

Each is put at its share of the profile, and none was timed by itself. The first and the handshakes together took 3% off the program's time in [a calm run](huge-pages.md#what-it-gains).

| Step | Share |
| --- | --- |
| A table finds a peer's copies, and not a tree | About 1% |
| A room knows the authors of all its writers' runs, and not only the last | 0.5% |
| The witness is given a lone change's name | Up to 0.4% |

## Looked at in vain

| Guess | Finding |
| --- | --- |
| A writer's echo and its `saved` often take two frames, and cursors go by themselves | Counted on a one-core peer, with 6,000 edits a second on three: 3 frames an edit there. Rounds of news were 71%, answers 25%, pongs and notices 4%, and lone cursors 0.2%. No echo went alone. Only a longer hold saves more. |
| The `fstat` after each fsync makes Linux write the inode again | With it, with a `statx` of the link count alone and with neither, a sync waited 2.2 to 2.8 times, in no order. On ext4 without a journal the inode is written whenever the clock's 4 ms step has passed. |
| Sending can be made cheaper | Of `sendto`'s 11.5%, 5.5 are the waking of the receiver, which on loopback is charged to the sender. The floor pays that too. |

## What stands in the way

**Both targets are missed.** The steps above and huge pages take 6% off a peer at 32,000 edits a second, where 1.5 times the floor needs about a quarter.

The plain load still overloads ten one-core peers at 50,000. These are three runs in turn of 20 s, on f5a81fbe without and with those steps, built without LTO and sampled by `perf`. The difference is within the noise.

| | Without | With |
| --- | --- | --- |
| Revert: median, ms | 234, 778, 246 | 242, 192, 141 |
| Slowest 1%, s | 18, 13, 12 | 14, 17, 14 |
| Keystroke: median, ms | 700, 1,270, 705 | 700, 713, 404 |
| Requests that failed | 554, 258, 249 | 909, 632, 172 |

I had expected that load to show what serving has piled onto an edit since ab9a881. But **the engine has 53% of it, and `Document::edit` alone 35%,** which is 70 of the 200 µs that there are. Sending has 11%, the allocator 5% and fsyncs 2%.
No function of the service, the node or the store has 2%. No profile of ab9a881 was taken.
