# operate-10: a new key does not shut out the holder of the old one

**How it showed.** After the steps for a leaked key, a stranger's peer was still a home in the roster, and clients sent it their new tokens.

**Cause.** Nothing tied a roster entry to a key.

**Fix.** At each start a peer writes eight bytes of the key's public half into its entry. A URL is given only for an entry with this peer's own
mark. The holder of the old key can have forged any entry, but not with a mark that did not exist yet, and cannot link afterwards. A real
server corrects a forged entry of its own as it does any other.

**Cost.** Eight bytes an entry, in the field that was kept for later releases, so the roster's format is unchanged. After an upgrade or a
new key, clients learn a server's URL only once it has started.

**Tests.** `a_new_key_sends_no_client_to_a_server_until_that_has_it_too`, `operate_new_tokens_go_to_old_keys_peer.py`.
