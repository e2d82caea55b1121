# Labels that no view shows went to the other side

- **Found by** the developer of Word files, reading what an export copies.
- **It showed** as a former client's name in an image's description, a bookmark's name, a dropdown's other items, a building block, or the other branch of an `IF` field.
- **Cause.** Untouched XML is copied, and only the file's properties and parts were filtered.
- **Fix.** For a party that did not send the first file, every XML part passes `write/labels.rs`, which has a list of what each element that can bear labels keeps.
  Bookmarks are renamed by a hash that the stored file keys, so a reply is compared under the same names with no table to store, whichever way it went out.
  What cannot be taken out without changing the contract (an embedded file, a field that computes) counts as hidden text, and needs `confirm`.
- **Not chosen.** Cleaning every export: a lawyer's own copy of a template would lose its choices. Asking for `confirm` at each label: nearly every file has one.
- **Cost.** Such an export parses its parts once more. A party gets no descriptions of images for a screen reader, and no choices in a dropdown.
- **Test.** `word_unseen_labels_go_to_a_party.py`.
