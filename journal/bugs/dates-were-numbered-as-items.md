# Dates were numbered as items

Found by a tester of reports. Fixed.

**How it showed.** `1. Januar`, `1. April`, `1. Juli` went out as 1, 2 and 3, and `add_clause` moved a day of signing from `3. März` to `4. März`.

**Cause.** The outline judged a number by its sequence alone, and a date fits one as well as a clause does.

**Fix.** `outline/dates.rs` takes the number from a line that begins with a day and a month, or with `d.m.yyyy`. The line keeps it if the list goes on below with the next number and has
no other member with this one (`2. March Payment`). A month that is also a first name needs no capital after it. A list of ones whose items all have a word and a year (`1. Quartal 2031`) is not counted.

**What cannot be known.** `1. Etage links`, `1. Etage rechts` is a list to Markdown. It was still counted, [at first](ordinals-were-numbered-as-items.md), and the export named it in a warning, with the escape that keeps it.
The warning is a `typed_reference`, since the released Rust client refuses a kind that it does not know. Never counting was rejected: citations and the outline use the shown numbers.

**Files that are already out.** Their sending has dialect 2, and they are compared as they were written. Such lines are listed as `not_applied`, and are no change by the other side.

**Tests.** `a_date_is_no_clause`, and the last three of `retract-word/tests/files/markdown.rs`. **Cost.** One more pass over the numbered lines.
