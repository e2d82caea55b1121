//! The lanes of this process, and which of them answers a client's request.
//!
//! A document's calls go to its lane, and new documents to each lane in turn. The first lane answers all else, so a client
//! meets one peer there too.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Mutex, MutexGuard, OnceLock};

use axum::Router;
use axum::http::Method;
use futures_util::FutureExt;
use retract_api::Code;
use retract_service::{Detour, Failure, Forwarded, IntoResponse, Request, Response, Service, payload};
use retract_sync::{Hindrance, MAX_LANES};
use tokio::runtime::Handle;

use crate::Shell;
use crate::net::roaming::{self, current_lane};

/// One whole peer, with its own thread. Only that thread may use its node.
pub struct Lane {
    pub number: usize,
    pub shell: Shell,
    pub service: Service,
    /// Answers what other peers pass on to it.
    pub relayed: Router,
    pub runtime: Handle,
    pub thread: std::thread::Thread,
}

impl Lane {
    /// Takes the calling task there. It must [roam](roaming::roam).
    pub async fn enter(&self) {
        roaming::move_to(self.number, &self.runtime, &self.thread).await;
    }

    /// Has the lane do `work`, which ends if the result is dropped. `None` if the lane has stopped.
    pub async fn run<T: Send + 'static>(&self, work: impl Future<Output = T> + Send + 'static) -> Option<T> {
        let (done, result) = tokio::sync::oneshot::channel();
        self.runtime.spawn(async move {
            let mut done = done;
            if let Some(value) = tokio::select! { value = work => Some(value), () = done.closed() => None } {
                done.send(value).ok();
            }
        });
        result.await.ok()
    }

    async fn answer(&self, request: Request) -> Response {
        if self.number == current_lane() {
            return self.service.answer(request).await;
        }
        let service = self.service.clone();
        let answered = self.run(async move { service.answer(request).await }.boxed()).await;
        answered.unwrap_or_else(|| Failure::new(Code::Unavailable, "this peer is stopping").into_response())
    }
}

pub struct Lanes {
    /// How many the process wants. Any beyond those are on their way out.
    pub cores: usize,
    running: [OnceLock<Lane>; MAX_LANES],
    /// What each lane has last said of itself.
    hindrances: Mutex<[Option<Hindrance>; MAX_LANES]>,
    /// What each lane's documents take in memory.
    memory_bytes: [AtomicUsize; MAX_LANES],
    connections: AtomicUsize,
    creates: AtomicUsize,
}

/// An extension on a request whose lane has been chosen.
#[derive(Clone, Copy)]
struct Chosen(usize);

impl Lanes {
    pub fn new(cores: usize) -> Self {
        let hindrances = Mutex::new([Some(Hindrance::Joining); MAX_LANES]);
        let (running, memory_bytes, connections, creates) = Default::default();
        Self { cores, running, hindrances, memory_bytes, connections, creates }
    }

    pub fn add(&self, lane: Lane) -> &Lane {
        self.running[lane.number].get_or_init(|| lane)
    }

    pub fn get(&self, number: usize) -> Option<&Lane> {
        self.running.get(number)?.get()
    }

    pub fn first(&self) -> &Lane {
        self.get(0).expect("the first lane starts before all else")
    }

    pub fn iter(&self) -> impl Iterator<Item = &Lane> {
        self.running.iter().filter_map(OnceLock::get)
    }

    pub fn report(&self, lane: usize, hindrance: Option<Hindrance>) {
        self.hindrances()[lane] = hindrance;
    }

    /// Notes what a lane's documents take, and gives what it may take beyond its even share of the budget. Once all is
    /// taken, it is those over their share that make room.
    pub fn share_memory(&self, lane: usize, bytes: usize, budget_bytes: usize) -> usize {
        self.memory_bytes[lane].store(bytes, Ordering::Relaxed);
        let all: usize = self.memory_bytes.iter().map(|it| it.load(Ordering::Relaxed)).sum();
        budget_bytes.saturating_sub(all - bytes + budget_bytes / self.cores)
    }

    /// What keeps a lane from its work, if it is wanted.
    pub fn hindrance(&self, lane: usize) -> Option<Hindrance> {
        *self.hindrances()[..self.cores].get(lane)?
    }

    fn hindrances(&self) -> MutexGuard<'_, [Option<Hindrance>; MAX_LANES]> {
        self.hindrances.lock().expect("no holder of the lock panics")
    }

    /// One that has yet to join would not know where documents belong.
    fn next_in(&self, turns: &AtomicUsize) -> &Lane {
        let number = turns.fetch_add(1, Ordering::Relaxed) % self.cores;
        let has_joined = self.hindrances()[number] != Some(Hindrance::Joining);
        self.get(number).filter(|_| has_joined).unwrap_or_else(|| self.first())
    }

    pub fn with_failed_disk(&self) -> Option<&Lane> {
        self.iter().find(|lane| self.hindrance(lane.number) == Some(Hindrance::DiskFailed))
    }

    /// A lane that cannot write passes new documents to other machines. Its fellows may not have noticed yet.
    fn for_create(&self) -> &Lane {
        self.with_failed_disk().unwrap_or_else(|| self.next_in(&self.creates))
    }

    /// Where a new connection shakes hands.
    pub fn for_newcomer(&self) -> &Lane {
        self.next_in(&self.connections)
    }

    /// Call it on a lane's thread. The choice holds for the request from then on.
    pub fn choose<B>(&self, request: &mut axum::http::Request<B>) -> &Lane {
        let number = match request.extensions().get() {
            Some(Chosen(number)) => *number,
            None if is_create(request) => self.for_create().number,
            None => match (retract_service::doc_in(request.uri().path()), self.get(current_lane())) {
                (Some(doc), Some(here)) => here.shell.peek(|node| node.lane_for(doc)),
                _ => 0,
            },
        };
        request.extensions_mut().insert(Chosen(number));
        self.get(number).unwrap_or_else(|| self.first())
    }

    /// Answers a client's call of the API.
    pub async fn answer(&self, mut request: Request) -> Response {
        let lane = self.choose(&mut request);
        if !is_create(&request) {
            return lane.answer(request).await;
        }
        let (mut head, body) = request.into_parts();
        let mut response = lane.answer(Request::from_parts(head.clone(), body)).await;
        let Some(Detour { lane, body }) = response.extensions_mut().remove() else { return response };
        head.extensions.insert(Forwarded);
        self.get(lane).unwrap_or_else(|| self.first()).answer(Request::from_parts(head, payload(body))).await
    }
}

fn is_create<B>(request: &axum::http::Request<B>) -> bool {
    request.method() == Method::POST && request.uri().path() == "/v1/docs"
}

#[test]
fn a_lane_borrows_the_memory_that_the_others_leave_until_they_need_it() {
    let lanes = Lanes::new(3);
    assert_eq!(lanes.share_memory(1, 10, 300), 200);
    assert_eq!(lanes.share_memory(0, 290, 300), 190);
    assert_eq!(lanes.share_memory(1, 100, 300), 0);
    assert_eq!(lanes.share_memory(2, 100, 300), 0);
    assert_eq!(lanes.share_memory(0, 290, 300), 0);
}
