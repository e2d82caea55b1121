# A peer of e710879b misnumbered the reply to a file with renamed styles (late1-6)

- **Found by** the tester of the Word fixes. Their new sub-clause 2.1 became clause 3, on every peer.
- **Cause.** 0b1612b0 gives styles made-up names, and e710879b finds a model for a new paragraph by its style's name.
- **Fix.** Styles keep their names while any server's entry in the roster is of that release. A later one always has a byte after its key's mark in `Member::more`.
- **Not chosen.** A format level, which would shut old laptops out for this alone. Counting laptops too: one that is never upgraded would let the names out for good.
- **Cost.** One byte in each entry. During an upgrade the names go out, as they did before it. A laptop of e710879b still misreads such a reply once all servers are upgraded, so the manual says to upgrade it first.
- **Test.** `upgrade_old_peer_misnumbers_a_reply_with_renamed_styles.py`.
