# A laptop never reached a server whose new disk had taken another ID

Found by the simulator, in seed 2100003793 at be44761.

**How it showed.** A moved server's disk was replaced. A laptop named it as out of reach for good, and could not hand a copy on.

**Cause.** The laptop dialled while the new disk still went by its first guess, and the link was held back until revocations were known. On taking its real ID the server closed only the open links.
The laptop kept the link under the guess, and did not dial an address that had answered.

**Fix.** Links that are held back are closed too.

**Test.** `a_laptop_that_dials_a_new_disk_before_…`.

**Cost.** None.
