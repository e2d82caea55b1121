# A Word clause that moved into another list went on counting in its old one (clients3-11)

- **Found by** the tester of the clients. A schedule's 1.2, moved behind the body's 1.2, read 1.1, and the untouched schedule began at 2.
- **Cause.** A paragraph's end holds its list, and moves with it.
- **Fix.** If a clause is moved by name beside one of its own level and form of number in another list, its paragraphs get new ends, with that list's as models.
  If that list has no paragraph of a level that is needed, the move is refused.
- **Cost.** Such a move is made on a copy of the document, and the paragraphs take the indents of their new list.
- **Left.** A move by offsets, by quote or in a whole text keeps the paragraph's list, as a cut and paste in Word can. So does one beside a clause of another level.
- **Test.** `word_clause_moved_to_another_list_keeps_its_old_count.py`.
