# What has text of its own within a paragraph was misread

- **Found by** the tester of Word files: a dropdown at its default of 90 days read 30 and went out so, and `max(2,75)` read `max(275)`. A reply that turned ⌊ ⌋ into ⌈ ⌉ was no change.
- **Cause.** An object's words were its `t` elements. ISO 29500 keeps much of what shows in attributes and in field codes, and a reply is compared by what objects show.
- **Fix.** Going through all run and paragraph content found more: a guide to pronunciation joined to its word; an emoji and any other `AlternateContent` read from the wrong branch; forms and symbol fonts in text boxes and field results;
  symbol fonts by style; `SYMBOL`, `EQ`, `MACROBUTTON`, `LISTNUM` and `AUTONUM`, which store no result; date blocks; diagrams; a locked reference that was updated, and lost its lock.
  `read/showing.rs`, `math.rs` and `resultless.rs` read them. In a reply a space between two numbers now counts, and an object with words can no longer move unnoticed.
- **Test.** `tests/files/constructs.rs` has 37 of them. Each must read as it shows, go out so in three kinds of export, and have its change noticed. Another test there holds the stored map to the bytes of 0.6.0.
- **Not done.** Lists within a text box show no numbers. A text form without a result reads as nothing, as in LibreOffice, although it has a default. A `LISTNUM` without `\l` follows Microsoft's help, and was not seen in Word.
- **Cost.** None for a file without such objects, but for one look-up of each run's font.
