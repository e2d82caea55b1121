# A plus sign keeps a document from opening (clients-10)

- **Found by** the tester of the clients.
- **Showed:** the editor waited for ever for the end of a welcome whose last piece began with the `+` of a telephone number.
- **Cause:** the last piece was sent as it was, and a leading `+` means that more follows.
- **Fix:** such signs go in a piece before the last. The protocol is unchanged, so released editors read it.
- **Test:** `clients_plus_sign_breaks_live_pieces.py`, and a unit test in `outbox.rs`.
