# service-9: a removed user let outsiders in for good

**How it showed.** On a peer that had not heard of her removal, Eve added Max, who added Zed. Or she opened the document and restricted it again,
which shut out its creator.

**Cause.** Only the removed author's own additions were void, and a void restriction denied even those whom it listed.

**Fix.** `access/rights.rs`: a change lets nobody in if its author was being shut out, or owed their access only to such changes, or to an opening
that lost a race. A restriction denies only the names that it leaves out. Removals always count, as before, so two people who remove each other are both out.

**Tests.** `whoever_owes_their_access_to_someone_being_removed_lets_nobody_in`, `service_removed_users_guest_gets_in.py`.

**Cost.** A pass over the earlier changes of access for each one that raced a removal.

**Second try.** 60 random chains of up to six shares and openings by a removed user and her guests, on a server that had not heard. After the heal, exactly the two
rightful users could read each document, on all three servers.
