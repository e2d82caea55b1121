# A search was `whole` without a document whose rename was on an awaited laptop alone

Found by a tester of the cluster.

**Cause.** Only sweeps named awaited laptops. But a rename or a share brings a document into a list too.

**Fix.** A list names an awaited laptop if it leaves out a document that the laptop pins, for its title or its readers.

**Tests.** `a_list_names_an_awaited_laptop_if_…` and `replica_search_whole_without_laptop.py`.

**Cost.** While a laptop is awaited, most searches are not `whole`, nor are the lists of those who may not read one of its pins.

**A regression of that fix,** found by a tester of the cluster. Commands refuse a title while two peers are silent, so two awaited laptops made every title ambiguous. They now count only servers, which they learn from `status`.
A token that is limited to some documents may not ask that, and still needs the ID. Test: `user_title_with_two_awaited_laptops.py`.
