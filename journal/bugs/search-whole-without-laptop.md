# A search was `whole` without a document whose rename was on an awaited laptop alone

Found by a tester of the cluster.

**Cause.** Only sweeps named awaited laptops. But a rename or a share brings a document into a list too.

**Fix.** A list names an awaited laptop if it leaves out a document that the laptop pins, for its title or its readers.

**Tests.** `a_list_names_an_awaited_laptop_if_…` and `replica_search_whole_without_laptop.py`.

**Cost.** While a laptop is awaited, most searches are not `whole`, nor are the lists of those who may not read one of its pins.
