# load-8: a list with nobody unreachable lacked documents

**How it showed.** Seed 31337. A relay's first report was lost, and the later ones, which left out its documents, counted as
heard.

**Cause.** A sifted report was taken without those that it had been sifted against.

**Fix.** A relay numbers the reports of a list. After a gap the rest do not count, and the repeat of the question starts afresh.

**Test.** `lists::answers_that_were_sifted_against_a_lost_one_do_not_count`.

**Cost.** A field in each report. A lost frame can delay a list by a second.
