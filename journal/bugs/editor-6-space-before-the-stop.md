# editor-6: two people who typed at one place got a space that neither typed

Both began with a space. When an edit crosses another, the mirror tries the two ways to break their tie and takes the first that gives
the peer's text. Here both do, so each tab took its own space for the first. One of them then typed on after the other's space, and its
own was left before the full stop. It was no soft space, as first thought.

The mirror now tries first the order that the offsets in the peer's answer show.

Tests: `editor-6` in web/tests/racing.test.ts, and "a word goes on after one's own space" in web/src/sync/session.test.ts. No cost.
