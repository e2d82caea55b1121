# What a Word reply changes that no run can say

A reply was checked for a list of things. A changed field, symbol, merge or size was on no list, and so was no change.

Now our copy with their changes is compared with their file, character by character, in every property that styles and defaults
resolve to. Only what `read/properties.rs` ignores does not count. Of 2,535 single changes to the XML of generated and real files,
one was silent: the format of a field's result, which is now compared too.

The risk is false entries. These came from 16 real files that LibreOffice 7.4 had only saved:

| Comparison | Entries |
| --- | --- |
| Every property through paragraph styles and defaults | 269 |
| Also table styles and theme fonts, with paper sizes rounded, and without the anchors of frames | 23 |

The 23 are in four files, in which LibreOffice writes other indents, spacing or tables, or drops a title page.

| Where the properties could live | Why or why not |
| --- | --- |
| In the stored map | Documents of e710879b would never get them, and two releases would build different first changes for one keyed create. |
| Read from the stored file at each export and comparison | Chosen. It costs one more reading of the file each time. |

Views cannot afford that. So merges, letters in fonts of symbols, counts, and the numbers of notes are stored after the map, where e710879b stops reading.
A file with none of these, and no symbol, equation, combo box or permission, has the same map as before.

What they move is still a deletion and an insertion, but the insertion names the source of the deleted characters. That needed no new format.
Taking back only the deletion then leaves two characters with one source, which made a redline panic in a seeded test. The second now counts as new text.
