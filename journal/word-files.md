# Word files: keep the file, store the words, patch the XML

## The problem

Contracts are .docx files, and the other side expects a redline. A converter to Markdown and back loses whatever it does not know, and a tree of XML that merges would need a second engine with its own reverts.

## Decisions

| Question | Chosen | Instead of |
| --- | --- | --- |
| Where the file lives | Two fields of the import change: the package, and a map from characters to its bytes | A store of blobs, which would have to earn repair, backup and verification again |
| What new text looks like | Worked out from its origins and Lamport times when the text is read | A slot named in every change, as first planned. That costs each keystroke bytes, and hooks in the rules of an engine that was being replaced. |
| Quotes and the outline | The one reader, on Markdown that is spelt out from the paragraphs | A flag in each of its rules |
| Outside authors' edits | Raw operations, with no search for moves | Ordinary edits, which could turn a tracked deletion and insertion into a move that the file never had |
| Which tracked changes of a returned file are ours | Those whose acceptance brings the file closest to the base | Their names. Anyone can type one, and editors rewrite them. |

A change does name models where neighbours cannot say it: see [new-clauses.md](new-clauses.md).

## What the judges found

- LibreOffice pairs footnotes with their references by order, not by ID. So notes are written in the order of their references, and a moved reference gets a deleted copy of its note.
- It adds and drops blank lines, turns framed paragraphs into text boxes, and copies properties past a deleted mark. Each made false runs on a return until it was ignored.
- Word cannot track the last mark of a cell or a part, so that change shifts to the mark before it.
- A heading typed at the end of a Markdown paragraph showed as a change of format, and pandoc then rejected it wrongly. Such a hunk now slides by one mark.
- pandoc puts a space where a mark was deleted, so its verdict ignores spaces. docx-scalpel's does not.

A user's trial then found four wrong answers on a return, which the seeded tests missed because their edits never touch each other:

| What went wrong | Cause | Now |
| --- | --- | --- |
| They rejected 30 → 45 and tracked 30 → 20. Its revert left no number. | No reading of the file is the base then, and the closest was the one with no number. A change could not delete what the base lacks either. | An insertion that the base lacks is theirs, and so is what it replaces. The untracked run writes 30 and theirs deletes it. The base also says which words are an author's open insertion, since Word keeps no trace of retyping those. |
| A swapped row left the contract. | Half of a move was applied. | A deletion is withheld if its words are in what is refused. Likeness in place of equality was rejected, since it would drop real deletions in silence. |
| White text, another address and restarted numbers went unseen. | The map had no colours or addresses, and numbers were ignored. | It has both. Their numbers are compared with those that our copy gets from their changes. Only colours that hide count, as editors write the others anew. |
| An untouched redline had a change of format. | Words before a deleted mark kept that mark's style. | They may have the style of either mark. |

Two checks still fail on some files, and were left:

- LibreOffice loses some tracked deletions when it saves: of a whole note, in a cell's last paragraph, and before a deleted row. The words are then really in the returned file, so they rightly become an untracked run.
- An author who only deleted what another had inserted is not in our redline. Those words are in neither the base nor the version, and the rule against leaks wins.

The figures are in [docs/word.md](../docs/testing.md#word-files).
