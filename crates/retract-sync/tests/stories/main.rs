//! Short stories between named peers, each on the real node and the real store.

mod catching_up;
mod claims;
mod cluster;
mod identity;
mod laptops;
mod later_release;
mod line;
mod lists;
mod losses;
mod membership;
mod memory;
mod offices;
mod provenance;
mod pulling;
mod regressions;
mod returning;
mod reverting;
mod saving;
mod sharing;
mod slow_links;
