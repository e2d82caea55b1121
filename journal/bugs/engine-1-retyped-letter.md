# engine-1: a retyped letter deleted a sentence, or ended the peer

A mend withdraws its author's earlier edits and deletes again what else they deleted. It did not see keeps on those slots, so after `original`
it deleted a sentence that showed. The next rule then read at an offset past the end.

The cure is for the whole kind: an edit that does anything but its splice. The draft keeps a trail of what its operations show and hide, and
`rules/attempt.rs` compares that with the request. A plan that strays by spaces alone has them put right. Any other is withdrawn by a
`Restates` in the same change, and a plainer plan follows. A mend or a hop is checked at once, before any offset is read.

Supposing each plan first was the suggested way. It needs a special case for each kind of operation, since a draft cannot take one out.
Replaying the history without the failed draft would stall a large document.

Tests: `a_letter_is_retyped_in_a_cut_sentence_that_a_choice_has_brought_back` in `tests/splices.rs`, and the seeded `tests/letters.rs`.
The four recorded editing traces (202,543 edits, in runs of 2,000 by three authors) give the recorded text after every edit. No plan in them is withdrawn, and 8 need a space put right.
In random histories of tangled pastes, about one history in 300 has a withdrawn plan.

Cost: an edit that is no plain key reads the text that it changes two more times. The rules number is 3, so a run that was open across the
upgrade takes no new edit, while a resend to it is still recognised.

**Second try.** It held. The four recordings gave the wanted text after each of their 202,543 edits, in runs of 2,000 by three people and an agent, and a revert of all runs gave the first text.
`tests/letters.rs` passed 6,000 new seeds. 69,112 edits, Ctrl-Zs and redos that 099a588 had planned were all recognised when sent again, and so were ten on real peers across the upgrade.
That now has a test: `edits_that_earlier_rules_planned_are_recognised_when_they_are_sent_again` in `stored.rs`.
