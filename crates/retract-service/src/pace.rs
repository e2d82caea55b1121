//! Keeps one author from taking a peer's time or memory from the others.
//!
//! Counting requests is not enough, since one can cost a thousand times another. So each author pays for the time that
//! their requests keep the event loop busy, and one who is over their share is first slowed and then refused.
//! What all authors do together is for the `schedule` to weigh.

use std::collections::HashMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::ready;
use std::time::Duration;

use retract_api::{Code, limits};

use super::extract::Caller;
use super::failure::{Failure, Result};
use crate::access::Kind;
use crate::{Clock, Party, Rank};

/// Paid in advance for each request or live frame, which allows 10,000 a second.
const ENTRY_COST: Duration = Duration::from_micros(100);
/// What an idle author may spend at once.
const BURST: Duration = Duration::from_secs(4);
/// The most that one request is charged, so that a large import or a stall of the machine does not lock anyone out.
const MAX_CHARGE: Duration = Duration::from_secs(1);
/// A request that would have to wait longer is refused.
const MAX_DELAY: Duration = Duration::from_millis(250);
/// A request that keeps the loop for longer is a stall.
const STINT: Duration = Duration::from_millis(2);
/// A slice cannot be interrupted, so ranks do not help against large ones. While people type, an agent pays this
/// price for what such a request keeps the loop beyond a [`STINT`], and so holds up about one keystroke in a hundred.
const STALL_PRICE: u32 = 100;
/// Smaller requests never pay it: if one takes long, the machine has stalled.
const LARGE_BYTES: usize = 16 << 10;
/// For this long after a person's live request, people count as typing.
const TYPING: Duration = Duration::from_secs(2);
/// What a request is taken to hold besides its body.
const REQUEST_OVERHEAD_BYTES: usize = 32 << 10;
/// What holds less is never refused for what other authors hold.
const SMALL_HOLD_BYTES: usize = 1 << 20;
/// Idle accounts are forgotten whenever their number has doubled, and not before this many.
const MIN_SWEEP_AT: usize = 1_024;

/// A moment, as the time that the [`Clock`] has run.
type Instant = Duration;

pub struct Pace {
    clock: Arc<dyn Clock>,
    accounts: Mutex<Accounts>,
    everyone: Arc<Everyone>,
    strangers: Arc<Account>,
}

/// What all accounts share.
#[derive(Default)]
struct Everyone {
    /// When a person last sent a live request to this peer.
    typed: Mutex<Option<Instant>>,
    bytes_held: AtomicUsize,
}

#[derive(Default)]
struct Accounts {
    by_author: HashMap<String, Arc<Account>>,
    sweep_at: usize,
    opened: u64,
}

impl Pace {
    pub fn new(clock: &Arc<dyn Clock>) -> Self {
        let strangers = Arc::new(Account::new(Kind::Agent, clock));
        Self { clock: clock.clone(), accounts: Mutex::default(), everyone: Arc::default(), strangers }
    }

    /// For all who have shown no token yet. What they hold takes nothing from the authors' share.
    pub fn strangers(&self) -> Arc<Account> {
        self.strangers.clone()
    }

    pub fn account(&self, caller: &Caller) -> Arc<Account> {
        let mut accounts = self.accounts.lock().expect("no holder of the lock panics");
        if let Some(account) = accounts.by_author.get(caller.author()) {
            return account.clone();
        }
        let (clock, everyone) = (&self.clock, self.everyone.clone());
        let now = clock.elapsed();
        if accounts.by_author.len() >= accounts.sweep_at {
            accounts.by_author.retain(|_, account| Arc::strong_count(account) > 1 || account.state().paid_until > now);
            accounts.sweep_at = MIN_SWEEP_AT.max(2 * accounts.by_author.len());
        }
        accounts.opened += 1;
        let account =
            Arc::new(Account { everyone, number: Party::PEER + accounts.opened, ..Account::new(caller.0.kind, clock) });
        accounts.by_author.insert(caller.author().to_owned(), account.clone());
        account
    }
}

/// What one author has used of this peer.
pub struct Account {
    /// What a moment of the event loop costs: an agent may have a quarter of its time, and a person half.
    price: u32,
    is_agent: bool,
    number: u64,
    clock: Arc<dyn Clock>,
    everyone: Arc<Everyone>,
    state: Mutex<AccountState>,
}

struct AccountState {
    /// When the author's debt will have run out.
    paid_until: Instant,
    bytes_held: usize,
}

impl Account {
    fn new(kind: Kind, clock: &Arc<dyn Clock>) -> Self {
        let now = clock.elapsed();
        let (price, is_agent) = if kind == Kind::Agent { (4, true) } else { (2, false) };
        Self {
            price,
            is_agent,
            number: Party::PEER,
            clock: clock.clone(),
            everyone: Arc::default(),
            state: Mutex::new(AccountState { paid_until: now, bytes_held: 0 }),
        }
    }

    pub fn party(&self) -> Party {
        self.party_at(Rank::Person, Rank::Agent)
    }

    /// For work that has the one rank if a person asks for it, and the other if an agent does.
    pub fn party_at(&self, persons: Rank, agents: Rank) -> Party {
        Party { rank: if self.is_agent { agents } else { persons }, author: self.number }
    }

    /// Waits for the author's turn, or refuses if that is too far off.
    pub async fn admit(&self) -> Result<()> {
        let delay = self.book(self.clock.elapsed(), MAX_DELAY).map_err(|delay| {
            let message = "this author is over their share of the peer's time; slow down";
            too_much(message, delay)
        })?;
        self.clock.sleep(delay).await;
        Ok(())
    }

    /// Waits for the author's turn, however long. A live socket is slowed by not being read, which loses nothing.
    pub async fn wait_turn(&self) {
        let now = self.clock.elapsed();
        if !self.is_agent {
            *self.typing() = Some(now);
        }
        let (Ok(delay) | Err(delay)) = self.book(now, Duration::MAX);
        self.clock.sleep(delay).await;
    }

    /// Runs `work`, and charges the time that it spent running as opposed to waiting. `bytes` is its request's size.
    pub async fn meter<T>(&self, bytes: usize, work: impl Future<Output = T>) -> T {
        let (mut work, mut pause) = (pin!(work), None);
        let mut prepaid = ENTRY_COST;
        poll_fn(|context| {
            let start = self.clock.elapsed();
            let is_rationed = self.is_rationed(bytes, start);
            // Rationed requests were let in together, so each also waits for the others' debt.
            let resume = if is_rationed { self.state().paid_until.checked_sub(BURST) } else { None };
            if let Some(resume) = resume.filter(|&resume| resume > start) {
                ready!(pause.insert(self.clock.sleep_until(resume)).as_mut().poll(context));
            }
            let poll = work.as_mut().poll(context);
            let (busy, mut state) = (self.clock.elapsed() - start, self.state());
            let cost = busy * self.price + busy.saturating_sub(STINT) * if is_rationed { STALL_PRICE } else { 0 };
            state.charge(start, cost.saturating_sub(prepaid).min(MAX_CHARGE));
            prepaid = prepaid.saturating_sub(cost);
            poll
        })
        .await
    }

    fn is_rationed(&self, bytes: usize, now: Instant) -> bool {
        self.is_agent && bytes > LARGE_BYTES && self.typing().is_some_and(|typed| now < typed + TYPING)
    }

    fn typing(&self) -> MutexGuard<'_, Option<Instant>> {
        self.everyone.typed.lock().expect("no holder of the lock panics")
    }

    /// Charges for time that a request will cost other peers.
    pub fn pay(&self, cost: Duration) {
        self.state().charge(self.clock.elapsed(), cost.min(MAX_CHARGE));
    }

    /// Counts a request or a socket against the author's memory until the result is dropped.
    pub fn hold(self: &Arc<Self>) -> Result<Held> {
        let mut held = self.hold_nothing();
        held.grow(REQUEST_OVERHEAD_BYTES).map(|()| held)
    }

    pub fn hold_nothing(self: &Arc<Self>) -> Held {
        Held { account: self.clone(), bytes: 0 }
    }

    /// How long a new request must wait. Past `patience` it is not booked, so refusals add no debt.
    fn book(&self, now: Instant, patience: Duration) -> Result<Duration, Duration> {
        let mut state = self.state();
        let delay = state.paid_until.saturating_sub(now + BURST);
        if delay > patience {
            return Err(delay);
        }
        state.charge(now, ENTRY_COST);
        Ok(delay)
    }

    fn state(&self) -> MutexGuard<'_, AccountState> {
        self.state.lock().expect("no holder of the lock panics")
    }
}

impl AccountState {
    fn charge(&mut self, now: Instant, cost: Duration) {
        self.paid_until = self.paid_until.max(now) + cost;
    }
}

pub struct Held {
    account: Arc<Account>,
    bytes: usize,
}

impl Held {
    pub fn grow(&mut self, bytes: usize) -> Result<()> {
        let mut state = self.account.state();
        if state.bytes_held + bytes > limits::BYTES_IN_FLIGHT {
            return Err(too_much("this author has too many requests open on this peer", MAX_DELAY));
        }
        let by_everyone = &self.account.everyone.bytes_held;
        if self.bytes + bytes > SMALL_HOLD_BYTES
            && by_everyone.load(Ordering::Relaxed) + bytes > limits::PEER_BYTES_IN_FLIGHT
        {
            return Err(too_much("this peer has too many large requests open", MAX_DELAY));
        }
        by_everyone.fetch_add(bytes, Ordering::Relaxed);
        state.bytes_held += bytes;
        self.bytes += bytes;
        Ok(())
    }

    pub fn resize(&mut self, bytes: usize) -> Result<()> {
        if bytes > self.bytes {
            return self.grow(bytes - self.bytes);
        }
        self.give_back(self.bytes - bytes);
        Ok(())
    }

    fn give_back(&mut self, bytes: usize) {
        if bytes > 0 {
            self.account.everyone.bytes_held.fetch_sub(bytes, Ordering::Relaxed);
            self.account.state().bytes_held -= bytes;
            self.bytes -= bytes;
        }
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.give_back(self.bytes);
    }
}

fn too_much(message: &str, retry_after: Duration) -> Failure {
    Failure::new(Code::RateLimited, message).with(|error| error.retry_after_ms = Some(retry_after.as_millis() as u32))
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;
    use crate::test_clock::test_clock;

    #[test]
    fn a_flood_is_let_in_then_slowed_then_refused_and_recovers() {
        let (account, now) = (Account::new(Kind::Agent, &test_clock()), Duration::ZERO);
        let delays: Vec<_> = std::iter::from_fn(|| account.book(now, MAX_DELAY).ok()).collect();
        assert_eq!(delays.iter().filter(|delay| delay.is_zero()).count(), 40_001);
        assert_eq!(delays.last(), Some(&MAX_DELAY));
        let refused = account.book(now, MAX_DELAY).unwrap_err();
        assert_eq!(account.book(now, MAX_DELAY), Err(refused), "a refusal adds no debt");
        assert_eq!(account.book(now + refused, MAX_DELAY), Ok(Duration::ZERO));
    }

    #[test]
    fn an_agent_pays_dearly_only_for_large_requests_that_stall_people_who_type() {
        for (bytes, someone_types, is_dear) in [(1 << 20, true, true), (1 << 20, false, false), (100, true, false)] {
            let (clock, busy) = (test_clock(), Duration::from_millis(12));
            let agent = Account::new(Kind::Agent, &clock);
            let person = Account { everyone: agent.everyone.clone(), ..Account::new(Kind::Person, &clock) };
            if someone_types {
                person.wait_turn().now_or_never().unwrap();
            }
            agent.meter(bytes, clock.sleep(busy)).now_or_never().unwrap();
            assert_eq!(agent.state().paid_until > busy * agent.price, is_dear);
        }
    }

    #[test]
    fn many_authors_together_cannot_fill_the_peer_nor_shut_out_small_requests() {
        let (everyone, clock) = (Arc::<Everyone>::default(), test_clock());
        let account = || Arc::new(Account { everyone: everyone.clone(), ..Account::new(Kind::Person, &clock) });
        let large = || account().hold().and_then(|mut held| held.grow(limits::REQUEST_BYTES).map(|()| held)).ok();
        let mut all: Vec<Held> = std::iter::from_fn(large).take(100).collect();
        assert_eq!(all.len(), limits::PEER_BYTES_IN_FLIGHT / limits::REQUEST_BYTES - 1);
        assert!((0..1_000).map(|_| account().hold()).collect::<Result<Vec<_>>>().is_ok());
        all.pop();
        assert!(large().is_some());
    }

    #[test]
    fn memory_comes_back_when_a_request_ends() {
        let account = Arc::new(Account::new(Kind::Agent, &test_clock()));
        let mut first = account.hold().unwrap();
        first.grow(limits::BYTES_IN_FLIGHT - REQUEST_OVERHEAD_BYTES).unwrap();
        assert_eq!(account.hold().err().map(|failure| failure.code()), Some(Code::RateLimited));
        drop(first);
        assert!(account.hold().is_ok());
    }
}
