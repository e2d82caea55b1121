//! How many questions the cluster takes on.
//!
//! Every server answers every question, so each sees what all are asking, and holds its own back when that is too much. Two
//! limits apply. A *rate* leaves most of each event loop to typing. A *window* shrinks when answers are slow, as on machines that
//! have less time than the rate supposes. See journal/floods-of-questions.md.

use crate::wire::Question;

/// Prices are in microseconds, and the cluster may spend one for each that passes. They are about four times the work.
const QUESTION_US: u64 = 600;
const LISTED_US: u64 = 4;
pub(super) const ROLL_CALL_US_PER_HOME: u64 = 40;
pub(super) const SEARCH_SLICE_US: u64 = 3_000;
/// What may be spent at once.
const BURST_US: u64 = 250_000;
/// A peer's share is never further in debt, nor does work that turns out dearer than its price add any beyond this.
const FORGIVEN_AFTER_US: u64 = 1_000_000;
/// Peers that keep to the budget do not get this far into debt. Past it, questions are not passed on.
const CEILING_US: u64 = 3_000_000;

/// How many questions may await most of their answers, in the whole cluster and on one peer.
const CLUSTER_WINDOW: usize = 1_024;
const LEAST_WINDOW: usize = 4;
const MOST_WINDOW: usize = 64;

#[derive(Default)]
pub(super) struct Budget {
    /// When all the questions that came by will have been paid for.
    all_paid_us: u64,
    /// The same for this peer's own, at the price of its share. So a flood elsewhere does not shut its clients out.
    own_paid_us: u64,
    /// By how much the window is short of the widest.
    narrowed: usize,
    /// Places in the window that are taken.
    pub taken: usize,
}

pub(super) fn price_us(question: &Question, documents: usize) -> u64 {
    let listed = if let Question::List(wanted) = question { wanted.filter.page_size().min(documents) } else { 0 };
    QUESTION_US + LISTED_US * listed as u64
}

fn widest_window(servers: usize) -> usize {
    (CLUSTER_WINDOW / servers.max(1)).clamp(LEAST_WINDOW, MOST_WINDOW)
}

fn debt_us(paid_us: u64, now_ms: u64) -> u64 {
    paid_us.saturating_sub(now_ms * 1_000)
}

fn add(paid_us: &mut u64, now_ms: u64, price_us: u64) {
    *paid_us = (now_ms * 1_000).max(*paid_us) + price_us;
}

fn add_within_reason(paid_us: &mut u64, now_ms: u64, price_us: u64) {
    add(paid_us, now_ms, price_us.min(FORGIVEN_AFTER_US.saturating_sub(debt_us(*paid_us, now_ms))));
}

impl Budget {
    pub fn may_ask(&self, now_ms: u64) -> bool {
        debt_us(self.all_paid_us.min(self.own_paid_us), now_ms) < BURST_US
    }

    pub fn may_begin(&self, now_ms: u64, servers: usize) -> bool {
        self.may_ask(now_ms) && self.taken < self.window(servers)
    }

    pub fn pay_for_own(&mut self, now_ms: u64, price_us: u64, servers: usize) {
        add(&mut self.all_paid_us, now_ms, price_us);
        self.pay_from_share(now_ms, price_us, servers);
    }

    /// The shares add up to half of the budget, so a debt shrinks even while all are used.
    pub fn pay_from_share(&mut self, now_ms: u64, price_us: u64, servers: usize) {
        add_within_reason(&mut self.own_paid_us, now_ms, 2 * price_us * servers as u64);
    }

    /// Says whether to take the question up.
    #[must_use]
    pub fn pay_for_another(&mut self, now_ms: u64, price_us: u64) -> bool {
        let has_room = debt_us(self.all_paid_us, now_ms) < CEILING_US;
        add(&mut self.all_paid_us, now_ms, if has_room { price_us } else { 0 });
        has_room
    }

    /// For a roll call or a search.
    pub fn pay_extra(&mut self, now_ms: u64, price_us: u64) {
        add_within_reason(&mut self.all_paid_us, now_ms, price_us);
    }

    fn window(&self, servers: usize) -> usize {
        widest_window(servers).saturating_sub(self.narrowed).max(LEAST_WINDOW)
    }

    /// A question gives up its place in the window. One that is withdrawn early cannot say whether it `was_slow`.
    pub fn leave(&mut self, was_slow: Option<bool>, servers: usize) {
        let window = self.window(servers);
        let window = was_slow.map_or(window, |was_slow| if was_slow { window / 2 } else { window + 1 });
        self.narrowed = widest_window(servers).saturating_sub(window);
        self.taken -= 1;
    }
}
