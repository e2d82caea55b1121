# New clauses and renumbering

**Numbers.** The outline believes only numbers that are in sequence, so it cannot read a text in which a clause was just added or moved. The old clauses are followed through the request's steps instead.
A new clause first copies its sibling's number, which says what list it is in, and the renumbering then treats it like any other. 2,000 seeded additions and moves give what a model that counts gives.

A citation follows only if it can mean just one clause. A wrong number that looks right is worse than an old one with a warning, so `Section 3 of the Agreement` stays: in an amendment that is another text.

**Format in a Word document.** A new paragraph is like the one in which it is written, but a new heading belongs after a sub-clause. The first try wrote each line inside its model and moved it out.
The file was right, but a reviewer saw two or three passages for one clause, among them a move of words that had never stood anywhere.

So such a change has a field that names the model of each new stretch. It is added to the finished change on a copy of the document, so the rules of editing know nothing of it, and a release that does not know it
shows the same words. A second write of an attribute would have needed no new field, but a replica could then show the clause with a wrong number until that arrived.

On nine real contracts, 323 of 332 sampled places took a clause, in a median of 4 to 20 ms by contract in a debug build. The other nine were after a clause whose end is in doubt.
