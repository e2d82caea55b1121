use std::cell::RefCell;
use std::rc::Rc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures_util::StreamExt;
use futures_util::future::LocalBoxFuture;
use futures_util::stream::FuturesUnordered;
use retract_sync::Time;

use super::*;

const MS: Duration = Duration::from_millis(1);

/// Moves only when it is told to.
#[derive(Clone, Default)]
struct Watch(Arc<(AtomicU64, Mutex<Vec<Waker>>)>);

impl Watch {
    fn pass(&self, time: Duration) {
        self.0.0.fetch_add(time.as_micros() as u64, Ordering::Relaxed);
    }
}

impl Clock for Watch {
    fn now(&self) -> Time {
        Time::default()
    }

    fn elapsed(&self) -> Duration {
        Duration::from_micros(self.0.0.load(Ordering::Relaxed))
    }

    fn sleep_until(&self, elapsed: Duration) -> Task {
        let watch = self.clone();
        Box::pin(poll_fn(move |context| {
            watch.0.1.lock().unwrap().push(context.waker().clone());
            if watch.elapsed() >= elapsed { Poll::Ready(()) } else { Poll::Pending }
        }))
    }
}

/// When a request ended, whose it was, and the time that its refusal named.
type Ending = (Duration, Party, Option<u32>);

struct Loop {
    watch: Watch,
    schedule: Schedule,
    tasks: FuturesUnordered<LocalBoxFuture<'static, ()>>,
    ended: Rc<RefCell<Vec<Ending>>>,
}

impl Loop {
    fn new() -> Self {
        let watch = Watch::default();
        let schedule = Schedule::new(Arc::new(watch.clone()), 2, 2 << 30);
        Self { watch, schedule, tasks: FuturesUnordered::new(), ended: Rc::default() }
    }

    fn ask(&mut self, rank: Rank, author: u64, cost: Duration) {
        let (watch, schedule, ended) = (self.watch.clone(), self.schedule.clone(), self.ended.clone());
        self.tasks.push(Box::pin(async move {
            let (party, work) = (Party { rank, author }, async { watch.pass(cost) }.map(Ok));
            let refusal = schedule.run_or_refuse(party, pin!(work)).await.err();
            ended.borrow_mut().push((watch.elapsed(), party, refusal.map(|it| it.0.retry_after_ms.unwrap())));
        }));
        self.poll();
    }

    fn poll(&mut self) {
        while let Some(Some(())) = self.tasks.next().now_or_never() {}
    }

    fn round(&mut self) {
        self.watch.pass(MS);
        std::mem::take(&mut *self.watch.0.1.lock().unwrap()).into_iter().for_each(Waker::wake);
        self.poll();
        self.schedule.state().rounds.begin();
        self.poll();
    }

    fn finish(mut self) -> Vec<Ending> {
        while !self.tasks.is_empty() {
            self.round();
        }
        assert_eq!(self.schedule.pressure().waiting_for_loop, 0);
        self.ended.take()
    }
}

#[test]
fn a_passing_revert_ends_the_round_however_long_strain_has_made_it() {
    for (is_hurried, served) in [(false, 10), (true, 1)] {
        let mut peer = Loop::new();
        peer.schedule.follow_ticks(true, 9 * MS);
        peer.ask(Rank::Person, 1, MS);
        is_hurried.then(|| peer.schedule.hurry());
        (2..=10).for_each(|author| peer.ask(Rank::Person, author, MS));
        assert_eq!(peer.ended.borrow().len(), served);
        assert_eq!(peer.finish().len(), 10);
    }
}

#[test]
fn a_backlog_is_served_in_short_rounds_however_long_strain_has_made_the_ticks() {
    let mut peer = Loop::new();
    peer.schedule.follow_ticks(true, 9 * MS);
    (0..100).for_each(|author| peer.ask(Rank::Person, author, MS));
    while peer.schedule.has_backlog() {
        peer.ended.take();
        peer.round();
        assert!((1..=4).contains(&peer.ended.borrow().len()), "{}", peer.ended.borrow().len());
    }
}

#[test]
fn whatever_waits_a_revert_is_served_in_the_next_round_and_every_request_is_answered() {
    for seed in 0..50 {
        let (mut rng, mut peer, mut asked) = (fastrand::Rng::with_seed(seed), Loop::new(), 0);
        for _ in 0..40 {
            for _ in 0..rng.usize(..12) {
                let cost = Duration::from_micros(1 << rng.u32(..13));
                peer.ask(Rank::ALL[rng.usize(1..Rank::ALL.len())], rng.u64(1..9), cost);
                asked += 1;
            }
            peer.ask(Rank::Revert, asked, MS);
            peer.round();
            let is_served = |(_, party, _): &Ending| (party.rank, party.author) == (Rank::Revert, asked);
            assert!(peer.ended.borrow().iter().any(is_served), "seed {seed}");
            asked += 1;
        }
        assert_eq!(peer.finish().len() as u64, asked, "seed {seed}");
    }
}

#[test]
fn a_lower_rank_gets_about_a_tenth_of_a_full_loop() {
    let mut peer = Loop::new();
    (0..1_000).for_each(|_| peer.ask(Rank::Person, 1, MS / 10));
    (0..1_000).for_each(|_| peer.ask(Rank::Background, 2, MS / 10));
    let served = peer.finish()[..1_000].iter().filter(|(_, party, _)| party.rank == Rank::Background).count();
    assert!((80..120).contains(&served), "{served}");
}

#[test]
fn agents_and_returning_clients_keep_up_beside_people_who_fill_the_loop() {
    for rank in [Rank::CatchUp, Rank::Agent] {
        let mut peer = Loop::new();
        (0..500).for_each(|_| peer.ask(Rank::Person, 1, MS / 10));
        (0..60).for_each(|_| peer.ask(rank, 2, MS / 10));
        let last = peer.finish().iter().rposition(|(_, party, _)| party.rank == rank).unwrap();
        assert!((120..220).contains(&last), "{rank:?}: {last}");
    }
}

#[test]
fn a_persons_long_look_fades_beside_a_busy_loop_and_their_write_does_not() {
    let Loop { schedule, .. } = Loop::new();
    let share = |rank, is_look| {
        let worker = schedule.worker(Party { rank, author: 1 }, Demand { is_look, ..Demand::default() });
        worker.now_or_never().unwrap().share()
    };
    assert_eq!(share(Rank::Revert, true), Share::Equal);
    schedule.follow_ticks(true, Duration::ZERO);
    let shares = [share(Rank::Revert, true), share(Rank::Revert, false), share(Rank::Agent, true)];
    assert_eq!(shares, [Share::Fading, Share::Equal, Share::Tenth]);
}

#[test]
fn one_agents_flood_is_refused_at_a_pace_and_the_other_agents_are_served() {
    let mut peer = Loop::new();
    (0..500).for_each(|_| peer.ask(Rank::Agent, 1, MS));
    (2..30).for_each(|author| peer.ask(Rank::Agent, author, MS));
    let mut refused = peer.finish();
    refused.retain(|(.., retry_after)| retry_after.is_some());
    assert!(refused.iter().all(|(at, party, _)| party.author == 1 && (100..800).contains(&at.as_millis())));
    let ((first_at, _, first_retry), (last_at, _, last_retry)) = (refused[0], refused[refused.len() - 1]);
    assert!(last_at - first_at > 400 * MS && last_retry > first_retry, "{refused:?}");
}

#[test]
fn a_stall_with_few_waiting_refuses_nobody() {
    let mut peer = Loop::new();
    (0..CROWD as u64).for_each(|author| peer.ask(Rank::Agent, author, 300 * MS));
    assert!(peer.finish().iter().all(|(.., retry_after)| retry_after.is_none()));
}

#[test]
fn one_agents_batch_on_a_slow_machine_is_not_refused() {
    let mut peer = Loop::new();
    (0..FLOOD).for_each(|_| peer.ask(Rank::Agent, 1, 50 * MS));
    assert!(peer.finish().iter().all(|(.., retry_after)| retry_after.is_none()));
}

#[test]
fn a_long_job_gives_up_its_worker_and_a_person_needs_none_of_the_agents() {
    let Loop { watch, schedule, .. } = Loop::new();
    let worker = |rank, author| Box::pin(schedule.worker(Party { rank, author }, 0));
    let [first, _second] = [1, 2].map(|author| worker(Rank::Agent, author).now_or_never().unwrap());
    let [mut again, mut left, mut third] = [1, 3, 4].map(|author| worker(Rank::Agent, author));
    assert!([&mut again, &mut left, &mut third].into_iter().all(|it| it.now_or_never().is_none()));
    assert!(worker(Rank::Person, 5).now_or_never().is_some());
    drop(left);

    let thread = RefCell::new(None);
    let start = |_, work| -> Task {
        thread.replace(Some(work));
        Box::pin(std::future::pending())
    };
    let mut job = pin!(first.run(start, || ()));
    assert!((&mut job).now_or_never().is_none() && (&mut third).now_or_never().is_none());
    watch.pass(LONG_JOB);
    assert!((&mut job).now_or_never().is_none() && third.now_or_never().is_some());
    assert!((&mut again).now_or_never().is_none(), "an agent has one job at a time");
    thread.take().unwrap()();
    assert!(again.now_or_never().is_some());
    assert_eq!(schedule.pressure(), Pressure::default());
}

#[test]
fn jobs_that_are_known_to_be_long_take_turns_with_a_sure_share_and_hold_up_no_short_one() {
    let Loop { schedule, .. } = Loop::new();
    let worker = |rank, author, is_long| {
        Box::pin(schedule.worker(Party { rank, author }, Demand { is_long, ..Demand::default() }))
    };
    let first = worker(Rank::Agent, 1, true).now_or_never().unwrap();
    let [mut second, mut third] = [2, 3].map(|author| worker(Rank::Agent, author, true));
    assert!((&mut second).now_or_never().is_none() && (&mut third).now_or_never().is_none());
    let [short, persons] =
        [worker(Rank::Agent, 4, false), worker(Rank::Person, 5, true)].map(|it| it.now_or_never().unwrap());
    assert_eq!([&first, &short, &persons].map(Worker::share), [Share::Half, Share::Tenth, Share::Equal]);

    drop((first, short, persons));
    let second = second.now_or_never().unwrap();
    assert!((&mut third).now_or_never().is_none());
    drop(second);
    assert!(third.now_or_never().is_some());
}

#[test]
fn the_waits_for_the_loop_and_for_a_worker_have_one_limit() {
    let Loop { watch, schedule, .. } = Loop::new();
    let (party, demand) = (|author| Party { rank: Rank::Agent, author }, Demand { is_long: true, ..Demand::default() });
    let _running = schedule.worker(party(1), demand).now_or_never().unwrap();
    let mut second = pin!(schedule.worker_or_refuse(party(2), demand, LONGEST_WAIT - 1_000 * MS));
    while (&mut second).now_or_never().is_none() {
        watch.pass(MS);
    }
    assert_eq!((watch.elapsed().as_secs(), schedule.pressure().refused), (1, 1));
}

#[test]
fn large_jobs_take_turns_and_hold_up_neither_small_ones_nor_a_persons_revert() {
    let Loop { schedule, .. } = Loop::new();
    let worker = |rank, author, bytes| Box::pin(schedule.worker(Party { rank, author }, bytes));
    let first = worker(Rank::Agent, 1, 1 << 30).now_or_never().unwrap();
    let mut second = worker(Rank::Person, 2, 1 << 30);
    assert!((&mut second).now_or_never().is_none());
    assert!(worker(Rank::Revert, 3, 1 << 30).now_or_never().is_some());

    let reserving = |bytes| {
        let here = |_, work: Box<dyn FnOnce() + Send>| -> Task { Box::pin(async { work() }) };
        let small = worker(Rank::Person, 2, 1 << 20).now_or_never().unwrap();
        let outcome = small.run(here, move || room::or_lack(room::reserve(bytes))).now_or_never().unwrap();
        outcome.map(|result| result.map_err(|failure| failure.code()))
    };
    assert_eq!([1 << 26, 1 << 29, 1 << 31].map(reserving), [Ok(Ok(())), Err(1 << 29), Ok(Err(Code::TooLarge))]);
    drop(first);
    assert!(second.now_or_never().is_some());
    assert_eq!(reserving(1 << 29), Ok(Ok(())));
}

#[test]
fn no_agent_begins_while_many_wait_for_a_worker() {
    let mut peer = Loop::new();
    let schedule = peer.schedule.clone();
    let worker =
        |author| Box::pin(schedule.worker_or_refuse(Party { rank: Rank::Agent, author }, 0.into(), Duration::ZERO));
    let busy = [1, 2].map(|author| worker(author).now_or_never().unwrap());
    let mut waiting = Vec::from_iter((3..3 + CROWD as u64).map(worker));
    assert!(waiting.iter_mut().all(|it| it.now_or_never().is_none()));
    peer.ask(Rank::Agent, 20, MS);
    peer.ask(Rank::Person, 21, MS);
    peer.round();
    assert_eq!(Vec::from_iter(peer.ended.borrow().iter().map(|(_, party, _)| party.author)), [21]);
    drop(busy);
    assert_eq!(
        Vec::from_iter(peer.finish().iter().map(|(_, it, retry)| (it.author, *retry))),
        [(21, None), (20, None)]
    );
}

#[test]
fn a_new_handshake_waits_for_no_backlog_and_that_clears_although_people_fill_the_loop() {
    const COST: Duration = Duration::from_micros(250);
    let mut peer = Loop::new();
    let count = |peer: &Loop, rank| peer.ended.borrow().iter().filter(|it| (it.1.rank, it.2) == (rank, None)).count();
    (0..400).for_each(|author| peer.ask(Rank::Person, author, MS));
    (0..700).for_each(|_| peer.ask(Rank::Handshake, 1, COST));

    let (schedule, party) = (peer.schedule.clone(), Party { rank: Rank::Handshake, author: 1 });
    let mut newest = pin!(schedule.run(party, std::future::ready(())));
    assert!((&mut newest).now_or_never().is_none());
    peer.schedule.state().rounds.begin();
    assert!(newest.now_or_never().is_some());

    (0..100).for_each(|_| peer.round());
    assert_eq!(count(&peer, Rank::Handshake), 700);
    assert!(count(&peer, Rank::Person) >= 200);
}
