# When the editor draws others' edits

A key should show within 16 ms, in 19 cases of 20. In a million characters it did when the typist was alone (p95 12 ms
on four pinned cores) and not while an agent wrote 40 words a second on the same screen (19 ms).

## What a trace showed

Alone, a key cost 4 ms of input handling, half of it the browser's own, and a frame of 3 ms. Beside the agent the key
cost the same, but the page drew 4.5 frames for each key and the main thread was busy 38 ms of every 82. The slowest
tenth of the keys waited 10 ms for their frame to begin.

A trace of Chromium's compositor showed when a key has to wait for the next 60 Hz tick. One case is a frame already
drawn in this tick. I had not expected the other: two ticks after its last frame the compositor stops listening for
ticks, and a key that arrives in that same tick waits too. So each separate frame makes about two ticks slow, and the
number of frames matters more than their cost.

## The measurement was wrong too

The benchmark ended a key's time with a message posted from the frame's callback. That message queues behind whatever
else is waiting, so work that I moved to just after the paint still counted. It now posts a task of the highest priority,
which runs when the frame's task ends. This takes under 1 ms from the old code's p95 and about 5 ms from the new code's.
**By the old method the new code is no faster: 19 to 20 ms both.** The table uses the new method unless it says otherwise.

## Designs

Keys were 50 to 90 ms apart, in runs of 240 to 400, on a machine whose load average moved between 20 and 60. Runs of one
build differ by up to 3 ms, so only the first and last rows, two of whose runs alternated, are a fair comparison.

| Others' edits are drawn | p50, ms | p95, ms | Why |
| --- | --- | --- | --- |
| As they come | 8.7 to 10.1 | 17.5, 18.4, 18.5 | Every tick has a frame |
| In the next key's own frame | 12.0 | 19.0, old method | Fewest frames, but the key's handling and its frame both doubled |
| Just after that frame, and the key is then sent (bc596df) | 6.9 to 8.5 | 14.8, 17.5 | The answer often brought more edits, and so a third frame |
| The same, with the scroll before the frame (931dc1f) | 7.8 | 17.4 | The scroll's two extra frames went, but that third frame stayed |
| With the answer to the key, which is sent at once (8381023) | 7.3 to 8.5 | 14.3, 14.5, 15.5, 15.8, 17.2 | Chosen: two frames for each key |

The chosen design sends a key at the version on screen, so the peer steps back over what the screen has not shown. With
more than 50 edits waiting the editor uses the third row's way instead, which bounds that work.

When the keys stop, the waiting edits are drawn every 250 ms for a second, and then as they come. With keys 60 to 300 ms
apart the p95 went from 17.4 ms to 15.8 and 16.6. My guess is that the keys that follow the first 250 ms drawing set
that figure. A longer wait would take them out of this benchmark, but would show colleagues' words later, so I left it.

Moving the forced scroll into a microtask, to share its layout with the cursors, gave 17.5 and 18.8 ms. I did not find
out why, and dropped it.

## Smaller things

- The outline reread the whole text at each pause, for 8 ms. It now reads the changed lines.
- A colleague's cursor was a new element for each move. It is now moved.
- The lists of runs redrew about twice a second during typing. They now wait for a pause. This alone moved nothing
  that I could measure.

## Not tried

Drawing others' edits only after every third or fourth key should bring the p95 near the lone typist's. The keys between
would be chained on an old base, as during an input method's composition. Their answers could then be matched with the
screen only by a text diff, which [misplaces letters](editor-sync.md#when-the-answer-comes) when two people type at one spot.
