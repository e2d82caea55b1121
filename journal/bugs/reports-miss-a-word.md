# A report missed a word that stayed, or stayed away

Found by the judge of generated drafting, as `silent`, `unreported` and `unlisted`.

| Seed | Cause | Fix |
| --- | --- | --- |
| 71000727 | A lawyer erased the run's letters in a word and typed them again, with no mend. The report said that they were already removed. | It lists the new letters as `not_removed` |
| 71000438, 71001316 | An ending that stayed away was listed at its own slots, past other text | It is listed at the end of its word |
| 72000038 | `places` drops some of an undo's entries, but told the audit that it had listed them | The audit is told only of those that are left |

**Tests.** `a-retyped-word-that-stays-is-reported`, the two stories `*-is-reported-at-its-word`, and `places-list-what-an-undo-leaves-away-under-a-cut-line`.
