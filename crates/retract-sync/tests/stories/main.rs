//! Short stories between named peers, each on the real node and the real store.

mod catching_up;
mod claims;
mod cluster;
mod damage;
mod identity;
mod lapses;
mod laptops;
mod later_release;
mod line;
mod lists;
mod losses;
mod membership;
mod memory;
mod offices;
mod old_copies;
mod panics;
mod provenance;
mod pulling;
mod regressions;
mod returning;
mod reverting;
mod saving;
mod sharing;
mod sick_disks;
mod slow_links;
mod waits;
