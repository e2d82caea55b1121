# Letters in angle brackets were not sent

Found by a tester of reports. Fixed.

**How it showed.** `Party <A> repays Party <B>` went out without its letters, and bold from there on.

**Cause.** Any known name of a tag was dropped, with or without a partner.

**Fix.** `pour/tags.rs` pairs the tags of the whole text, and one without a partner is text. Line breaks, images and the members of a list or table need none. Reading the export's rules against the
editor's found three more of the kind, which now go out as typed: the brackets of `<ada@example.com>`, a link without words, and a fence that is never closed (`~~~ End`).

**Left.** Entities, comments and paired tags are Markdown, although the editor shows their signs. So is a line that begins `- ` or `> `.

**Test.** `letters_dates_and_addresses_go_out_as_typed`. **Cost.** One search of the text for `<`.
