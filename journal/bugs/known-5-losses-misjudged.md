# known-5, the rest: losses that are missed, and one that is imagined

Open.

Each has a story in `losses.rs` that is expected to fail. Failing seeds are no tests, since any change of the protocol makes them play differently.

| What happens | Story | A fix would need |
| --- | --- | --- |
| A disk is put back to a copy from its peer's present run. Safe is said without an offline laptop's edit. | `a_disk_that_is_put_back_…` | A count of confirmations that others store, or doubt after every restart |
| A server joins through one machine while the rest are off, and saves with it. That machine loses its disk, and the rest never learn of the newcomer. Safe and `complete` are false until it dials in. This seems to be seed 7003390 at 9b6d990. | `a_newcomer_that_only_a_lost_disk_knew_of_…` | That a newcomer confirms nothing until two other machines have stored its entry. It could then not stand in during an outage. |
| A start ends before its roster is stored, but after others heard of it. The next start takes its disk for an old one, and Safe waits for offline laptops. This seems to be seed 7002882. | `a_start_that_ends_before_…` | That a start is stored before it is announced |
