# Rows of keys, and spaces that turn soft

The judge of drafting found a fault in 52% of 1,000 stories with every ingredient. Trials had named 22 causes. Most have one of two roots.

## A row of keys is one edit

A key in front of a word makes one value with it, and claims that. Such claims outlived the typing if a colleague's key or a review came between.

| Option | Result |
| --- | --- |
| The parting key lets a held word go itself, and is `adjusted` | Not built. A live `Session` refuses every edit after such a reply. |
| It notes the claim as outgrown, and its peer follows up | Chosen. The product had this for reverts, but the judge's peers never followed up. With that alone, 520 faulty stories became 509. |
| A colleague's claim on a half-typed word yields to a veto | Alone, it would also end the hold on the colleague's own correction. |
| The colleague claims the value twice: whole until the veto, and as it will be once parted | Chosen |
| The caret is named by its word's first letter | A stray space used the name up, and a veto of a pasted sentence ended claims by mistake. That lost words. |
| It is named by the row's first key since its last veto | Chosen |

The trials also changed the order of racing keys, which needs a format level. A lean of 1 on what follows another's last key does the same at the origin.

## Doubled spaces

A repair alone would make the text depend on whether an edit raced the revert. So an edit reads its place as each nearby run's revert or undo would leave it,
and a repair does the rest. The second of two spaces goes, so that a typist keeps the one before the caret. A space before a stop or a line end stays for that
reason too. Two reviews at once, and the settlement `keep`, can still double one.

## Steps

Faulty stories of the same 600, with every ingredient. The causes in each row were not measured apart.

| After | Faulty |
| --- | --- |
| Rows, soft spaces, undos in `places`, streamed rewrites, racing spellings, others' sentences spared | 132 |
| Passing claims end before the key is judged; no hop across what a review has just hidden | 110 |
| Rows go on through slips; a finished word is the base for the next | 93 |

## Cost

Each word typed in front of another has one more operation, its veto. A space that may turn soft takes two. Time per key was not measured.
A revert sifts all later operations, so it now finds them without a walk through the graph.

## Left

Nearly every remaining story has a cause of its own. Most need three or more runs in one phrase, or a settlement on top of several reverts.
