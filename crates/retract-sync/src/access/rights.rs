//! Which changes of access were made without the right, as it turned out once concurrent ones had arrived.
//!
//! A peer refuses whoever its own copy does not admit. So only what a change had not seen can take its right away.

use super::order::Order;
use super::{AccessAction, AccessChange};

impl AccessChange {
    pub(super) fn admits(&self, name: &String) -> bool {
        self.action == AccessAction::Open || self.added.contains(name)
    }

    pub(super) fn shuts_out(&self, name: &String) -> bool {
        self.removed.contains(name) || (self.action == AccessAction::Restrict && !self.added.contains(name))
    }
}

/// For each change, whether it lets nobody in. Those whom it removes are out all the same.
pub(super) fn void_grants(changes: &[AccessChange], order: &Order) -> Vec<bool> {
    let narrowings = order.by_chain((0..changes.len()).filter(|&at| changes[at].narrows()));
    // For each change, the concurrent ones that took away its author's right.
    let mut voiders: Vec<Vec<usize>> = Vec::with_capacity(changes.len());
    for (at, change) in changes.iter().enumerate() {
        let (author, mut unseen) = (&change.author, Vec::new());
        unseen.extend(order.concurrent(&narrowings, at).filter(|_| !change.by_admin));
        if change.action == AccessAction::Restrict {
            // It lets nobody in, as against those who found the document open for the same reason.
            let is_opening = |&it: &usize| changes[it].action == AccessAction::Open && order.saw(at, it);
            let openings: Vec<usize> =
                if unseen.is_empty() { Vec::new() } else { (0..at).filter(is_opening).collect() };
            unseen.retain(|&other| openings.is_empty() || !openings.iter().all(|&opening| order.saw(other, opening)));
        }
        if unseen.iter().any(|&other| changes[other].shuts_out(author)) {
            unseen.retain(|&other| changes[other].shuts_out(author));
        } else if !unseen.is_empty() {
            let seen = || (0..at).filter(|&earlier| order.saw(at, earlier));
            let mut denials = Vec::new();
            seen().filter(|&it| changes[it].shuts_out(author)).for_each(|it| order.keep_latest(&mut denials, it));
            let is_live = |&grant: &usize| denials.iter().all(|&denial| order.saw(grant, denial));
            // An opening works only if it has seen every narrowing.
            let spoils = |other: usize, grant: usize| {
                voiders[grant].contains(&other)
                    || (changes[grant].action == AccessAction::Open && !order.saw(other, grant))
            };
            let grants: Vec<usize> = seen().filter(|&it| changes[it].admits(author)).filter(is_live).collect();
            let is_spoilt = |&grant: &usize| unseen.iter().any(|&other| spoils(other, grant));
            let has_right = grants.iter().any(|grant| voiders[*grant].is_empty() && !is_spoilt(grant));
            unseen.retain(|&other| !has_right && grants.iter().any(|&grant| spoils(other, grant)));
        }
        voiders.push(unseen);
    }
    voiders.iter().map(|voiders| !voiders.is_empty()).collect()
}
