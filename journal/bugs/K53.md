# K53: clauses that the outline or a proxy lost

Found by the reviewer of the journal, which had them as limits.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A damaged or deleted item took its neighbour out of the outline | A lone item was believed only after a blank line | The end of a sentence does too | `damage.rs`, which allowed 1% and now none, and `outlines.txt` |
| The same in an indented list under `1.`, `2.` | The outer list's numbers counted as its own | A line further in than a list that goes on is no member, and a number further out no rival | The same |
| Behind the example nginx, a heading with `/../` was not found | nginx resolved the decoded path | It passes the path as it was sent | `test_any_heading_is_found_through_nginx` |
| There, a search of 950 Chinese characters got 414 | nginx's buffer of 8 KiB | 64 KiB | `test_the_longest_search_passes_through_nginx` |

A first try took any stop for that. The tester of the fixes showed that it listed wrapped lines after `Mr.` and `;` (`outline_lists_a_wrapped_line_as_a_clause.py`).
With that try, in 5,000 seeds, 4 of 68,052 untouched clauses were still deeper than before. In all four the slip had made `##` into `#`, so that is right.

**Cost.** Nothing. An operator must copy `deploy/nginx.conf` again to gain the last two.

**A stray `<!--` has no fix.** Alone it hides nothing. Before a later note it is byte for byte a section that was commented out with its note, as Markdown reads it.
The outline must agree with the export, and reading it as text would send such a section to the other side.

**A file with only CR for line ends** showed as one line, since the editor splits at LF alone. Changing them at the import would break the promise that a file comes back byte for byte.
So where most ends are a lone CR, `web/src/sync/screen.ts` gives the page LF for each, and the peer CR for each new one. Offsets stay, and it costs nothing. `documents.test.ts` has the test.
