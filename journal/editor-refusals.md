# An edit that the peers refuse

A paste with a footnote was refused unless it held a whole sentence. The editor then took back the paste and left its cut saved, or after a reload
could take back nothing and stopped saving.

| Option | Result |
| --- | --- |
| Let `holds_sentence` look past a note's mark | Not built. A sub-clause with a reference would still be refused, and reverts use that function too. |
| Send the undo of the cut, and then a drag | Not built. Two requests, and the second needs offsets that only the first one's answer gives. |
| **A paste that names its cut moves whatever has an object** | Chosen. Of all cuts with an object in a text of 23 characters, 7 still failed, at every place. Each had a line of one character, which is stored as a keystroke and so seemed to delete nothing. With that fixed, none fails. |

What is still refused, such as a note inside a note or a key in locked text, is lifted out of the outbox. That needs no text, so it also works for a closed tab's
edits. The request becomes the undo of its cut. Keys that were typed inside it go with it, since they would be stranded, and a banner keeps the words as they read.

Moving less than a sentence showed that the guard checked only drags for a note that leaves the body. A paste could put one in a header, and the file then lacked it.
