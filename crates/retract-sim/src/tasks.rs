//! Clients and faults are `async` functions, so that each reads as its story. This runs them on simulated time.

use std::cell::{Cell, RefCell, RefMut};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::ops::Range;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};

use futures_channel::oneshot;
use futures_util::future::{Either, select};

use crate::peer::Input;
use crate::world::{Event, World};

type Task = Pin<Box<dyn Future<Output = ()>>>;

/// A task that the world has asked for, having no way to start one itself.
pub(crate) type Launch = Box<dyn FnOnce(Sim) -> Task>;

#[derive(Clone, Copy)]
pub(crate) enum Runnable {
    Task(usize),
    /// The tasks of its service.
    Peer(usize),
}

#[derive(Clone, Default)]
pub(crate) struct RunQueue(Arc<Mutex<VecDeque<Runnable>>>);

struct Wakeup(RunQueue, Runnable);

impl Wake for Wakeup {
    fn wake(self: Arc<Self>) {
        self.0.0.lock().expect("there is one thread").push_back(self.1);
    }
}

impl RunQueue {
    pub fn waker(&self, runnable: Runnable) -> Waker {
        Arc::new(Wakeup(self.clone(), runnable)).into()
    }

    fn pop(&self) -> Option<Runnable> {
        self.0.lock().expect("there is one thread").pop_front()
    }
}

impl World {
    pub fn launch<F: Future<Output = ()> + 'static>(&mut self, task: impl FnOnce(Sim) -> F + 'static) {
        self.launches.push(Box::new(|sim| Box::pin(task(sim))));
    }
}

/// A task's way to the world.
#[derive(Clone)]
pub(crate) struct Sim(Rc<Shared>);

struct Shared {
    world: RefCell<World>,
    /// Empty while a task is being polled, and once it has ended.
    tasks: RefCell<Vec<Option<(Task, Waker)>>>,
    running: Cell<usize>,
}

impl Sim {
    /// Runs until `main` ends, an invariant breaks or the time is up, and gives the world back.
    pub fn run<F: Future<Output = ()> + 'static>(world: World, limit: u64, main: impl FnOnce(Sim) -> F) -> World {
        let sim = Sim(Rc::new(Shared { world: world.into(), tasks: RefCell::default(), running: Cell::new(0) }));
        sim.spawn(main(sim.clone()));
        while sim.0.tasks.borrow()[0].is_some() && sim.world().failure.is_none() {
            let launches = std::mem::take(&mut sim.world().launches);
            launches.into_iter().for_each(|launch| sim.spawn(launch(sim.clone())));
            let next = sim.world().runnable.pop();
            match next {
                Some(Runnable::Task(task)) => sim.poll(task),
                Some(Runnable::Peer(peer)) => sim.world().deliver(peer, Input::PollTasks),
                None if sim.now() > limit => sim.world().fail("the run did not end".into()),
                None => sim.world().step(),
            }
        }
        drop(sim.0.tasks.take());
        Rc::into_inner(sim.0).expect("only tasks hold the world").world.into_inner()
    }

    fn poll(&self, id: usize) {
        let Some((mut task, waker)) = self.0.tasks.borrow_mut()[id].take() else { return };
        match task.as_mut().poll(&mut Context::from_waker(&waker)) {
            Poll::Pending => self.0.tasks.borrow_mut()[id] = Some((task, waker)),
            Poll::Ready(()) => self.0.running.update(|running| running - 1),
        }
    }

    /// Must not be held across an `await`.
    pub fn world(&self) -> RefMut<'_, World> {
        self.0.world.borrow_mut()
    }

    pub fn now(&self) -> u64 {
        self.world().now
    }

    pub fn chance(&self, probability: f64) -> bool {
        self.world().chance(probability)
    }

    pub fn draw(&self, range: Range<u64>) -> u64 {
        self.world().rng.u64(range)
    }

    pub fn pick<T>(&self, items: impl IntoIterator<Item = T>) -> Option<T> {
        let items: Vec<T> = items.into_iter().collect();
        self.world().pick(items)
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + 'static) {
        let mut tasks = self.0.tasks.borrow_mut();
        let waker = self.world().runnable.waker(Runnable::Task(tasks.len()));
        waker.wake_by_ref();
        tasks.push(Some((Box::pin(task), waker)));
        self.0.running.update(|running| running + 1);
    }

    /// Whether any client, fault or request on its way is left beside the caller.
    pub fn has_other_tasks(&self) -> bool {
        self.0.running.get() > 1
    }

    pub async fn sleep_until(&self, at: u64) {
        let mut is_set = false;
        poll_fn(|context| {
            if self.now() >= at {
                return Poll::Ready(());
            }
            if !std::mem::replace(&mut is_set, true) {
                self.world().schedule(at, Event::Wake(context.waker().clone()));
            }
            Poll::Pending
        })
        .await;
    }

    pub async fn sleep(&self, delay: Range<u64>) {
        self.sleep_until(self.now() + self.draw(delay)).await;
    }

    /// Looks every `step` until `done` says so or the deadline has passed, and says which.
    pub async fn wait_for(&self, deadline: u64, step: u64, mut done: impl FnMut(&mut World) -> bool) -> bool {
        while !done(&mut self.world()) {
            if self.now() >= deadline {
                return false;
            }
            self.sleep_until(self.now() + step).await;
        }
        true
    }

    /// Drops `work` at the deadline.
    pub async fn until<T>(&self, deadline: u64, work: impl Future<Output = T>) -> Option<T> {
        match select(pin!(work), pin!(self.sleep_until(deadline))).await {
            Either::Left((value, _)) => Some(value),
            Either::Right(_) => None,
        }
    }

    /// Waits for `work` up to a timeout. Work that is given up on carries on.
    pub async fn within<T: 'static>(&self, timeout: u64, work: impl Future<Output = T> + 'static) -> Option<T> {
        let (done, value) = oneshot::channel();
        self.spawn(async move { drop(done.send(work.await)) });
        self.until(self.now() + timeout, value).await?.ok()
    }
}
