# Naming a document that is created with a key

## The problem

A keyed document was named by its author and key alone, so that a retry on any peer finds it. Each peer asks the
document's homes whether the key has been used. Two creates with one key and different texts, sent to two peers at once,
both heard "no". Each wrote a first change under the one ID, and the replicas merged them like any two concurrent
changes: one document with both texts, and a mixture of their titles and readers.

Of 20 such races on three local peers, 6 ended that way. After the change none of 20 did, and 15 made two documents.

## The options

Only the last was built. The others were ruled out by argument.

| Option | Why not |
| --- | --- |
| The engine picks one first change, and hides the other | Both callers can be told `saved` before either change meets the other, so one saved text would vanish. |
| A majority of the homes grants the key | A peer that is alone must still be able to create, so the race would remain in every partition. |
| The ID is a hash of the key and the content | Nothing can join, but the second document has other homes, so a reused key is never noticed. The API promises `key_reused`. |
| That, and a hidden marker document for each key | The clients give every create a key, so it would double the number of documents. |
| The ID includes the content, and its homes follow from the key alone | Chosen. |

## The choice

Placement folds an ID's two halves into 64 bits. The high half is now a hash of the key and the content, and the low
half is chosen so that the fold equals that of the key's old ID (`twins.rs`). So all documents of one key share their
homes, and placement is as before for every existing document. A home that lacks the document asked for, but holds
such a twin, names it in its answer. That costs one index entry for each document on a peer, and no further message.

A reused key is refused whenever a home of the first document answers. In a true race, or a partition, both creates
succeed as two documents, each with its own text, and a retry of either finds its own. A twin that has the key's old ID
was made by the first release; it is asked as before, so a retry across the upgrade still gets its first receipt.
