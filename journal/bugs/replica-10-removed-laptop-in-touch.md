# replica-10: a removed user's laptop said `in_touch`

**How it showed.** It served the old text with every home in touch.

**Cause.** A refused pull was answered as "no copy", and heartbeats went on vouching for the pin.

**Fix.** A refusal is its own message, which a home also sends unasked when it drops the pin. Nothing from that home counts until
it tells of the document again.

**Test.** `laptops::a_laptop_whose_owner_is_removed_is_in_touch_with_no_home`, and `replica_removed_laptop_in_touch.py`.

**Cost.** One new message.
