# A file that was sent before the upgrade changed the text as it returned

- **Found by** the tester of the operator's tools. e710879b sent `12*30*5` as `12305`, and the missing signs came back as the other side's silent deletion.
- **Fix.** Sending now records how Markdown was read. A file whose stamp has no such record is compared by the old reading, and each line that went out wrongly is in `not_applied`.
- **Not chosen.** Taking whichever reading gives fewer changes: a party that really deleted the signs would go unnoticed.
- **Test.** `word_documents_in_a_mixed_cluster.py`.
- **What that broke.** The tester of the fixes found that a second reply rewrote their own `[4](b)`, since their words were read the old way too. The old reading now holds only for characters that were sent.
  Escaping their signs for both readings would have missed a first reply that an old peer took. Test: `upgrade_second_reply_rewrites_their_own_signs.py`.
