# Names in two encodings

A Mac writes the `ü` of a file's name as two characters, and a keyboard types one. A tester named the kind, and reading every comparison of names gave these.

| Name | What happened | Now |
| --- | --- | --- |
| A party | Its own file went back stripped and without its comments | Equal |
| A title, in a command | Not found | Equal |
| A version | Not found, and a second could take the name | Equal. An exact match wins, since two may be stored. |
| A file's author, and a comment's | Two runs, and our own changes or comments not known again | Equal |
| A heading that stands twice | A write went to one of them unasked | `ambiguous` |
| `Artículo`, `SÉPTIMA`, `Fait à` | No clause, or no end of the last | Read alike |
| A defined term, a link's label | A use that lost its definition was not marked | Equal |
| An author, in a revert, a sweep or a list of runs | Refused, or an empty list | The exact name, or else the only one that is equal |
| An author, in `remove` | Refused, or one of two stayed | Both go |
| Quotes, search, revoking | Already equal | Unchanged |

The rule is canonical equivalence, by `unicode-normalization`, in `retract-prose/src/names.rs`. It applies when names are compared. Nothing stored is rewritten.

**Rejected.**
- `fold_name`, which revoking uses, also makes `Weiß` and `Weiss` one. Between parties that would send one's comments to the other.
- Making tokens of equal names one author. The bearer of one would gain the other's documents and runs. Composing a name when its token is made does the same at a renewal.
- Letting `add` find the other encoding. It is refused with the exact name, as before, so that no guess grants access.

**What remains.** Two tokens whose names differ only so are two authors, and a sweep takes the one that it names exactly.
A keyed import of a file that has one author in both encodings makes one run, where 492499d6 made two. So its retry across the two releases builds other changes.

**Tests.** `retract-peer/tests/api/word/names.rs`, `letters_read_alike_however_they_are_encoded` and `a_term_is_the_same_however_its_letters_are_encoded`.
