# A follower of activity never heard of an edit that a cut-off server took

- **Found by** a tester who checked a record of clients' requests.
- **How it showed.** The edit was saved at the heal, and no list by `active_since` had it.
- **Cause.** A change was dated by the first copy to have it, and the follower had passed that time.
- **Fix.** It is dated by the second, when it was saved.
- **Test.** `a_follower_of_activity_hears_of_an_edit_from_a_cut_once_it_is_saved`.
- **Cost.** An edit that is listed before it is saved is listed again.
