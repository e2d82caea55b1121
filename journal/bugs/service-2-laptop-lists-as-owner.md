# service-2: a laptop listed with its owner's rights

**How it showed.** An agent on Ada's laptop saw titles restricted to Ada. An admin's sweep there was `complete` and missed documents closed to her.

**Cause.** Servers answer a laptop's question as its owner's.

**Fix.** A laptop passes lists and sweeps to a server, with the token, unless the token is its owner's and no admin's. If none takes the call, it lists only
what it can tell that the caller may read, and names every server as `unreachable`.

**Test.** `service_laptop_lists_owners_documents.py`.

**Cost.** A guest's list lacks a document that is still only on the laptop.

**Second try.** Lists, searches, pins and dry sweeps on a laptop, by its owner, a guest, an agent and an admin, with the servers up and down. Nobody saw a title
that was closed to them, and offline lists and sweeps named the servers as unreachable.
