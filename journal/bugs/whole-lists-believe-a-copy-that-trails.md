# The queue and a search said `whole`, and lacked saved work

- **Found by** two testers, of walls and of a record of requests.
- **How it showed.** With lines between holders down, or just after a heal, saved runs and words were missing. So was a document
  that had left the trash.
- **Cause.** The copy with the most operations was believed, although copies had diverged. A search took any home's “no match”
  for a wrong proposal.
- **Fix.** Where copies disagree, only one that has the versions of all is believed. A search that finds nothing asks again with
  those versions as `after`. If no copy gets them within a second, the reply is not `whole`.
- **Test.** `a_whole_list_has_saved_work_although_the_largest_copy_lacks_it`.
- **Cost.** A third round for such documents, which loads them. While copies stay apart, a list takes a second longer.
