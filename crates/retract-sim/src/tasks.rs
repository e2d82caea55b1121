//! Clients and faults are `async` functions, so that each reads as its story. This runs them on simulated time.

use std::cell::{Cell, RefCell, RefMut};
use std::future::poll_fn;
use std::ops::Range;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use crate::world::{Event, World};

pub(crate) type TaskId = usize;
type Task = Pin<Box<dyn Future<Output = ()>>>;

/// A task's way to the world.
#[derive(Clone)]
pub(crate) struct Sim(Rc<Shared>);

struct Shared {
    world: RefCell<World>,
    /// Empty while a task is being polled, and once it has ended.
    tasks: RefCell<Vec<Option<Task>>>,
    current: Cell<TaskId>,
}

/// Where one task waits for a value.
pub(crate) struct Reply<T> {
    task: TaskId,
    value: Rc<RefCell<Option<T>>>,
}

impl<T> Reply<T> {
    pub fn send(self, world: &mut World, value: T) {
        *self.value.borrow_mut() = Some(value);
        world.runnable.push_back(self.task);
    }
}

impl Sim {
    /// Runs until `main` ends, an invariant breaks or the time is up, and gives the world back.
    pub fn run<F: Future<Output = ()> + 'static>(world: World, limit: u64, main: impl FnOnce(Sim) -> F) -> World {
        let sim = Sim(Rc::new(Shared { world: world.into(), tasks: RefCell::default(), current: Cell::new(0) }));
        sim.spawn(main(sim.clone()));
        while sim.0.tasks.borrow()[0].is_some() && sim.world().failure.is_none() {
            let next = sim.world().runnable.pop_front();
            match next {
                Some(task) => sim.poll(task),
                None if sim.now() > limit => sim.world().fail("the run did not end".into()),
                None => sim.world().step(),
            }
        }
        drop(sim.0.tasks.take());
        Rc::into_inner(sim.0).expect("only tasks hold the world").world.into_inner()
    }

    fn poll(&self, id: TaskId) {
        let Some(mut task) = self.0.tasks.borrow_mut()[id].take() else { return };
        self.0.current.set(id);
        if task.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending() {
            self.0.tasks.borrow_mut()[id] = Some(task);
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

    pub fn spawn(&self, task: impl Future<Output = ()> + 'static) {
        let mut tasks = self.0.tasks.borrow_mut();
        self.world().runnable.push_back(tasks.len());
        tasks.push(Some(Box::pin(task)));
    }

    /// A place for a value, and the wait for it. The wait gives `None` at the deadline, if there is one.
    pub fn reply<T>(&self, deadline: Option<u64>) -> (Reply<T>, impl Future<Output = Option<T>> + use<T>) {
        let (sim, task, value) = (self.clone(), self.0.current.get(), Rc::new(RefCell::new(None)));
        deadline.into_iter().for_each(|at| self.world().schedule(at, Event::Wake(task)));
        let reply = Reply { task, value: value.clone() };
        let wait = poll_fn(move |_| match value.take() {
            None if deadline.is_none_or(|at| sim.now() < at) => Poll::Pending,
            value => Poll::Ready(value),
        });
        (reply, wait)
    }

    pub async fn sleep_until(&self, at: u64) {
        self.reply::<()>(Some(at)).1.await;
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

    /// Waits for `work` up to a timeout. Work that is given up on carries on, as a request does on a server.
    pub async fn within<T: 'static>(&self, timeout: u64, work: impl Future<Output = T> + 'static) -> Option<T> {
        let ((reply, wait), sim) = (self.reply(Some(self.now() + timeout)), self.clone());
        self.spawn(async move {
            let value = work.await;
            reply.send(&mut sim.world(), value);
        });
        wait.await
    }
}
