//! What a neighbour makes of a restart at one end of a visit, while the other end is silent or has been given up.
//!
//! Either disk may have been put back to a copy, which leaves the other with the only copy of what the two had saved.

use std::collections::BTreeMap;

use crate::{Life, Member, Node, PeerId};

/// A visit as it was when last looked at.
struct Seen {
    laptop_life: Life,
    /// The laptop has been given up, and the host has yet to have its copies confirmed.
    is_order_open: bool,
}

/// By host and laptop.
#[derive(Default)]
pub(super) struct Restarts(BTreeMap<(PeerId, PeerId), Seen>);

impl Node {
    /// Call it before any visitor is struck from its list.
    pub(super) fn notice_restarts_in_visits(&mut self) {
        let (mut seen, mut hosts, mut laptops) = (BTreeMap::new(), Vec::new(), Vec::new());
        for (&host, visitors) in &self.roster.visitors {
            let Some(entry) = self.member(host) else { continue };
            for laptop in visitors.laptops.iter().filter_map(|laptop| self.member(*laptop)) {
                if let Some(before) = self.knowledge.losses.restarts.0.get(&(host, laptop.id())) {
                    hosts.extend((before.laptop_life != laptop.life && self.has_pins_of(laptop.id())).then_some(host));
                    laptops.extend((before.is_order_open && entry.life != visitors.life).then_some(laptop.id()));
                }
                let is_order_open = laptop.is_provisionally_given_up() && entry.marks.shown < laptop.marks.lost;
                seen.insert((host, laptop.id()), Seen { laptop_life: laptop.life, is_order_open });
            }
        }
        self.knowledge.losses.restarts.0 = seen;
        if hosts.is_empty() && laptops.is_empty() {
            return;
        }
        let is_void = |it: &&Member| hosts.contains(&it.id()) || laptops.contains(&it.id());
        self.void_orders(self.provisionally_given_up().filter(is_void).cloned().collect());
        self.roster.unmet.extend(hosts);
        self.gossip.store_in_time();
    }
}
