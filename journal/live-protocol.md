# The live protocol

## The problem

A browser has to type without waiting, see everyone else, know what is saved, and survive its peer's death with nothing lost or
doubled. There is no wasm build, so it cannot run the engine. The same socket carries the load: up to 50,000 edits a second, each
shown to every client of its document.

## The shape

These choices were made before anything ran. The rejected sides are reasoning, and were not built.

**The client keeps a mirror, and the peer does the merging.** The peer sends every change as patches in its own order, the
client's own included. The alternative, as in CodeMirror's collab package, has the peer transform the client's steps. Its version
numbers belong to one authority, so moving to another peer needs a resync, and the peer must break ties exactly as the client
does. With a mirror, a wrong guess about a tie shows for a moment and is corrected by the echo.

**No keys on the socket.** A change is a function of its run, base and splices, so a copy sent to any peer has the same hash. A
key would add 16 stored bytes to every keystroke and would still not help on a peer that lacks the first copy. What remains is
the run's opening, which has a nonce. If a peer died with an opening that nobody else had, the client would open another run and
resend, and the text would double when the peer came back. So `opened` is held until the opening is saved, or for 300 ms on a
peer that is alone. After that wait the hole is still there, if that peer dies and comes back.

**Three kinds of base.** "After my previous edit" lets a client pipeline without knowing a change's name. On its own it never
takes in others' changes, so a steady stream gets further and further behind. `merge` adds the mirror's version to it. I expected
writers to fall idle often enough for that not to matter. Load runs on 50 machines showed agents' bases getting seconds old, and
the engine had to learn to write at an old base cheaply.

**The token goes in the first message.** A browser cannot set headers on a WebSocket, URLs get logged, and a cookie would let any
site use a signed-in browser. The cost showed later: the WebSocket library takes one size limit for a connection's life, so a
stranger could hold a 32 MiB frame on every socket. The peer now does the upgrade itself and counts bytes below the library.

**JSON lines, tagged by their one field.** Serde buffers a whole message to read a `type` field, and reads `{"edit": …}` in one
pass. A change is serialised once for each offset unit, and its writer's `n` and `id` go in front of the shared bytes.

## Answers and their order

The node reports changes when its driver drains it, not when they are made. So an answer waits in the room for its own change to
come by, and one that is still waiting after the drain was a repeat.

The first version got a resend wrong. A repeat has to name a version that the client's mirror has, and I had none at hand in the
middle of a drain. So when repeats stood ahead of new edits, it sent the new ones as anyone's changes and called all of them
repeats. The test that resends 11 edits, of which 4 had landed, showed 11 repeats. The room now remembers the last version it sent.

## Versions were most of the bytes

Every change carried the peer's whole version, because the editor looks up an HTTP reply's version in the stream to place its
offsets on the screen. With one writer that is about 25 bytes. A version names every head, though, and the busiest document has 100
authors. When the first machine runs showed 300 to 450 bytes a notice, I left it, since packets were what ran out. That was wrong.
At 50,000 edits a second the busiest document's replicas sent 44 MB/s, nearly all of it versions, and a peer that lags has more
heads, which makes it lag more.

| Option | Result |
| --- | --- |
| Send the difference between versions | Not built. Clients would have to parse a format that is meant to be opaque. |
| Only on the last change of a frame, for everyone | Not built. A client that acts between two messages would name a base that is not its mirror, and the editor would miss most HTTP versions. |
| The same on request, with a 4-byte digest on each change (`sparse`) | Chosen. |

On 50 two-core machines at 50,000 edits a second, the most that a machine sent fell from 44 to 16 MB/s, and the keystroke's p99
from 169 to 119 ms. That is one run of each. On one machine with 700 authors at 5,000 edits a second, six runs of each gave 20 to
22 MB/s against 23 to 33. The waits there followed the machine's other load and showed nothing.

A version at the end of each frame is still about 40% of a hot replica's bytes (worked out from the sizes of its lines). Sending
only the heads that changed would not help: a frame holds about as many changes as a version has heads. Shorter lines were not
built either. On the test machines 4 KB more in a packet cost 7 µs, against 20 to 135 µs for the packet, so all of it is worth
about 1% of a core.

[serving-clients.md](serving-clients.md) has how frames are written and paced, [reconnect-storms.md](reconnect-storms.md) what
happens when many clients move at once, and [pipelining.md](pipelining.md) the writer that never takes a newer base.
