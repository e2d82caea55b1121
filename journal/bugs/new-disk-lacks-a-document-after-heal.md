# Simulated servers that took too long to heal or to save

Open, and not traced. Each was seen in the simulator only, with no saved edit lost.

**Seed 1060107459,** found by the author of a fix to sweeps. Five seconds after the last fault, a server with a new disk holds 11 of the 12 documents. The twelfth had its access changed during the heal.
`a_new_disk_has_every_document_five_seconds_after_a_heal` plays it, marked as expected to fail.

The checker of the promises found two more at ff927d5. Neither seed fails at 6cc476f, which proves nothing, since seeds play out differently after a change. So they have no test.

- **1700007182.** Four servers lose power half a second after their first start, and one then dies. The other three save nothing for 290 s. They probably await the dead one to become known.
- **1700000618.** With room for 2,000 bytes before the disk, one request waits 1,061 ms just after a machine dies, and gets `overloaded`. The judge retries that only for a second.
