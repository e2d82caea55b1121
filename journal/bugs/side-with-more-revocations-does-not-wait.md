# The side with more revocations does not wait for the other's (K30)

- **Found by** a reader of the documented limits.
- **Showed:** for a round trip after a heal, a server took a token that the other side had revoked.
- **Cause:** it took a smaller count as proof that the other had been the one away.
- **Fix:** a server that has lately been away from two machines waits whenever the sets differ.
- **Test:** `the_side_with_more_revocations_waits_for_the_others_too`
- **Cost:** one round trip's wait at such a heal.
