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

## Styles and images

- **It showed** as a former client in a style's name, and as a photograph's author and place.
- **Fix.** A style keeps its name only if all its words are on a list of words for layout. Each format of image has a list of the parts that it keeps (`pictures.rs`), and any other format needs `confirm`.
  A reply is compared by the made-up names, and by images without their metadata.
- **Cost.** A party sees names such as `Style0123456789`. Opening a file unpacks its images once more.
- **Test.** `word_styles_and_images_name_a_client.py`.

## Fonts, parts and colour profiles

- **It showed** as a former client's house font in an unused style, the theme and the table of fonts, with the font's own file; as `media/Initech-logo.png`; and as the maker and device in a photograph's profile.
- **Fix.** A font keeps its name if it comes with office programs, or if the outgoing text uses it: itself, or through its styles, its lists, the defaults or the theme. A font for other scripts counts only if the text has some.
  Any other is left out, with its embedded file (`fonts.rs`). A word of a part's name stays if editors give it (`paths.rs`). A profile keeps the tags that say what the colours are (`profiles.rs`).
  Styles and lists that nothing leads to no longer go out, since they passed no filter.
- **Not chosen.** Renaming a font that the text uses: the party's editor would show another. Dropping a profile: a phone's photographs would look pale.
- **Cost.** A style that nobody has used shows in its parent's font once the party uses it. A PNG loses a profile of over 256 KiB. The name of a font that the text uses goes out. During an upgrade, a peer of 0.5.0 lists a cleaned image in a reply as changed.
- **Test.** `word_fonts_parts_and_profiles_name_a_client.py`.
