# A file that 0.6.0 had sent came back with a false change of format

- **Found by** the tester of the fixes. A filled placeholder had gone out highlighted. After the upgrade, the untouched file got an entry and a comment that blamed the other side.
- **Cause.** A reply was compared with what today's export would be, which has no such highlight.
- **Fix.** The record of a sending says which kind went out, and both the comparison and a repeated export follow it. Until the format level is 2, a file for a party keeps its highlights, since a peer of 0.6.0 may take the reply.
- **Test.** `a_highlight_that_an_earlier_release_sent_is_no_change_of_theirs`, and the tester's script with both releases.
