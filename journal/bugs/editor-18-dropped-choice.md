# editor-18: a choice was dropped while the agent still wrote its passage

A passage gets a new ID when its run writes more in it, and choices were kept by ID. They are now carried to the passage that takes the
old one's place on the screen. Previews send the old ID meanwhile, which the peer still resolves. A choice lapses, with a note, where
`original` would delete other words, where passages with different choices merge, or where none is needed any more.

A wrong try took a passage for renamed only if the redline lacked its ID too, but the redline and the preview can be of different versions.

Test: `editor-18` in web/tests/receipts.test.ts. No cost.

**Second try.** A streaming run joined two contested passages, under four pairs of choices. Equal choices held, and different ones lapsed
with a note. Each time the result was the text that the card showed.
