//! How many requests a session may send ahead of the answers, once an overloaded peer has asked it to slow down.

use retract_api::live::Slow;

/// A window that has grown so large is given up.
const OPEN: u32 = 1_024;

#[derive(Default)]
pub(super) struct Window {
    /// The numbers of the last request that went out on this connection, and of the last that was answered there.
    pub sent: u64,
    answered: u64,
    burst: Option<Burst>,
}

struct Burst {
    size: u32,
    left: u32,
    /// The peer has set the next one's size.
    is_set: bool,
}

impl Window {
    pub fn slow_down(&mut self, Slow { window }: Slow) {
        self.burst = Some(Burst { size: window.max(1), left: 0, is_set: true });
    }

    /// All requests are to be sent again.
    pub fn reconnect(&mut self) {
        (self.sent, self.answered) = (0, 0);
    }

    pub fn note_answer(&mut self, n: Option<u64>) {
        self.answered = self.answered.max(n.unwrap_or(0));
    }

    pub fn has_room(&self) -> bool {
        self.answered >= self.sent || self.burst.as_ref().is_none_or(|burst| burst.left > 0)
    }

    /// Call it only if there is room.
    pub fn note_request(&mut self, n: u64) {
        self.sent = n;
        let Some(burst) = &mut self.burst else { return };
        if burst.left == 0 {
            burst.size = burst.size.saturating_mul(if std::mem::take(&mut burst.is_set) { 1 } else { 2 });
            burst.left = burst.size;
        }
        burst.left -= 1;
        self.burst.take_if(|burst| burst.size >= OPEN);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends what fits, and has it answered.
    fn burst(window: &mut Window) -> u64 {
        let first = window.sent;
        while window.has_room() && window.sent < first + 5_000 {
            window.note_request(window.sent + 1);
        }
        window.note_answer(Some(window.sent));
        window.sent - first
    }

    #[test]
    fn bursts_begin_at_what_the_peer_says_and_double_until_it_speaks_again() {
        let mut window = Window::default();
        window.note_request(1);
        window.slow_down(Slow { window: 3 });
        assert_eq!([(); 4].map(|()| burst(&mut window)), [0, 3, 6, 12]);
        window.slow_down(Slow { window: 200 });
        assert_eq!([(); 4].map(|()| burst(&mut window)), [200, 400, 800, 5_000]);
    }
}
