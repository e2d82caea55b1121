//! Prometheus metrics. No label names a document or an author, so their number is fixed and they give nothing away.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use axum::extract::{MatchedPath, Request, State};
use axum::http::{HeaderMap, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures_util::future::join_all;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;
use retract_service::{Pattern, Pressure};
use retract_sync::{Ailment, Counters, Node, Status};

use crate::lanes::Lanes;
use crate::{Shell, now_ms};

/// A peer with the wrong key or version dials several times a second, which would otherwise flood both logs.
const WARN_EVERY_MS: u64 = 10_000;

type RequestLabels = [(&'static str, String); 3];

pub struct Metrics {
    pub commits: Histogram,
    requests: Family<RequestLabels, Histogram, fn() -> Histogram>,
    forwarded: Counter,
    forward_failures: Counter,
    refused_handshakes: Counter,
    warned_ms: AtomicU64,
}

/// From a quarter of a millisecond to 8 s.
fn seconds() -> Histogram {
    Histogram::new(exponential_buckets(0.000_25, 2.0, 16))
}

impl Metrics {
    pub fn new() -> Self {
        Self {
            commits: seconds(),
            requests: Family::new_with_constructor(seconds),
            forwarded: Counter::default(),
            forward_failures: Counter::default(),
            refused_handshakes: Counter::default(),
            warned_ms: AtomicU64::new(0),
        }
    }

    pub fn count_forward(&self, answered: bool) {
        if answered { &self.forwarded } else { &self.forward_failures }.inc();
    }

    /// A peer that is down is everyday news. One that is refused, or refuses this one, needs an operator.
    pub fn note_failed_handshake(&self, address: &str, error: &io::Error) {
        if error.kind() == io::ErrorKind::Unsupported && self.may_warn() {
            return tracing::warn!(address, %error, "no link");
        }
        if error.kind() != io::ErrorKind::InvalidData {
            return tracing::debug!(address, %error, "no link");
        }
        self.refused_handshakes.inc();
        if self.may_warn() {
            tracing::warn!(address, %error, "a link was refused; are both ends peers with the same cluster's key?");
        }
    }

    /// Whether the last warning about a link is long enough ago.
    pub fn may_warn(&self) -> bool {
        let due = |last: u64| (now_ms().abs_diff(last) >= WARN_EVERY_MS).then(now_ms);
        self.warned_ms.fetch_update(Ordering::Relaxed, Ordering::Relaxed, due).is_ok()
    }

    /// `own` is the first lane's node.
    fn render(&self, own: &Node, is_ready: bool, lanes: &[Figures]) -> String {
        let mut registry = Registry::with_prefix("retract");
        registry.register("commit_seconds", "Time to write and sync one batch", self.commits.clone());
        registry.register("http_request_seconds", "Time to answer a request", self.requests.clone());
        registry.register("forwarded_requests", "Requests that another peer answered", self.forwarded.clone());
        registry.register("forward_failures", "Requests that no replica answered", self.forward_failures.clone());
        registry.register("refused_handshakes", "Links that failed authentication", self.refused_handshakes.clone());
        registry.register("release", "What this peer runs", Info::new([("number", own.release().number.clone())]));
        register_standing(&mut registry, own, is_ready, lanes);
        register_gauges(&mut registry, lanes);
        register_counters(&mut registry, lanes);
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry).expect("a string takes any length");
        text
    }
}

/// What one lane has to report.
struct Figures {
    lane: usize,
    status: Status,
    counters: Counters,
    pressure: Pressure,
    connections: usize,
}

impl Figures {
    fn of(shell: &Shell) -> Self {
        let (status, counters) = shell.peek(|node| (node.status(), node.counters()));
        let (pressure, connections) = (shell.schedule().pressure(), shell.rooms().connections());
        Self { lane: shell.profile().lane(), status, counters, pressure, connections }
    }
}

/// A name, its help, and a lane's share of its value.
type Sum = (&'static str, &'static str, fn(&Figures) -> u64);

fn register_standing(registry: &mut Registry, node: &Node, is_ready: bool, lanes: &[Figures]) {
    let outdated = node.members().filter(|member| node.is_outdated(member)).count();
    let unreachable = lanes.iter().flat_map(|lane| &lane.status.unreachable).filter_map(|peer| node.member(*peer));
    let unreachable = BTreeSet::from_iter(unreachable.map(|member| member.profile.process())).len();
    let has_failed = lanes.iter().any(|lane| lane.status.disk_failure.is_some());
    let counts = [
        ("ready", "1 while /v1/health says that this peer is ready", is_ready.into()),
        ("disk_failed", "1 while this peer cannot use its disk", has_failed.into()),
        ("members", "Peers in the roster", node.processes()),
        ("format_level", "The format level by which this peer writes", node.level().0.into()),
        ("listed_format_level", "The highest that it lists", node.release().level.0.into()),
        ("outdated_members", "Members that have no link until they are upgraded", outdated),
        ("fit_neighbours", "Servers that it could hand its clients on to, up to three", node.fit_servers().len()),
        ("unreachable_peers", "Neighbours that cannot be reached", unreachable),
        ("lanes", "Lanes that it runs, each on a core", lanes.len()),
    ];
    for (name, help, value) in counts {
        registry.register(name, help, ConstGauge::new(value as i64));
    }
    let sick = Family::<_, Gauge>::default();
    let causes = [
        ("cut_off", Ailment::CutOff),
        ("busy_processor", Ailment::BusyProcessor),
        ("slow_disk", Ailment::SlowDisk),
        ("bad_link", Ailment::BadLink),
    ];
    for (cause, ailment) in causes {
        sick.get_or_create(&[("cause", cause)]).set(lanes.iter().any(|it| it.status.ailment == Some(ailment)).into());
    }
    registry.register("sick", "1 while this peer keeps its clients waiting for that cause", sick);
}

fn register_gauges(registry: &mut Registry, lanes: &[Figures]) {
    let sums: [Sum; 13] = [
        ("live_connections", "Open WebSockets", |it| it.connections as u64),
        ("waiting_for_loop", "Work that waits for the event loop", |it| it.pressure.waiting_for_loop as u64),
        ("waiting_for_workers", "Work that waits for a worker", |it| it.pressure.waiting_for_workers as u64),
        ("links", "Open links to other peers", |it| it.status.links),
        ("documents", "Documents on this disk", |it| it.status.documents),
        ("loaded_documents", "Documents in memory", |it| it.status.loaded),
        ("loaded_bytes", "Estimated memory of the loaded documents", |it| it.status.memory_bytes),
        ("unsaved_changes", "Changes made here that no second machine has confirmed", |it| it.status.unsaved_changes),
        ("documents_behind", "Documents on which this peer is catching up", |it| it.status.behind),
        ("documents_short_of_copies", "Documents lacking a copy; sums over all peers", |it| it.status.short_of_copies),
        ("documents_handing_off", "Copies kept only until their homes have them", |it| it.status.handing_off),
        ("documents_damaged", "Copies that failed a checksum and await repair", |it| it.status.damaged),
        ("documents_unreadable", "Copies that a later release has written to", |it| it.status.unreadable),
    ];
    for (name, help, of) in sums {
        registry.register(name, help, ConstGauge::new(lanes.iter().map(of).sum::<u64>() as i64));
    }
    let ages: [Sum; 2] = [
        ("oldest_unsaved_seconds", "Age of the oldest unsaved change", |it| it.status.oldest_unsaved_ms),
        ("lag_seconds", "How long this peer has been behind", |it| it.status.lag_ms),
    ];
    for (name, help, age_ms) in ages {
        registry.register(name, help, ConstGauge::new(lanes.iter().map(age_ms).max().unwrap_or(0) as f64 / 1e3));
    }
    let (documents, changes) = (Family::<_, Gauge>::default(), Family::<_, Counter>::default());
    for Figures { lane, status, counters, .. } in lanes {
        documents.get_or_create(&[("lane", *lane)]).set(status.documents as i64);
        changes.get_or_create(&[("lane", *lane)]).inc_by(counters.changes_written + counters.changes_received);
    }
    registry.register("lane_documents", "Documents on each lane", documents);
    registry.register("lane_changes", "Changes that each lane has made or applied", changes);
}

fn register_counters(registry: &mut Registry, lanes: &[Figures]) {
    let sums: [Sum; 11] = [
        ("overload_refusals", "Requests refused for the load", |it| it.pressure.refused),
        ("changes_written", "Changes made on this peer", |it| it.counters.changes_written),
        ("changes_received", "Changes applied from other peers", |it| it.counters.changes_received),
        ("frames_sent", "Frames sent to other peers", |it| it.counters.frames_sent),
        ("sent_bytes", "Bytes of those frames", |it| it.counters.bytes_sent),
        ("bad_frames", "Frames that could not be understood", |it| it.counters.bad_frames),
        ("pulls", "Requests for missing changes", |it| it.counters.pulls),
        ("loads", "Documents read from disk", |it| it.counters.loads),
        ("evictions", "Documents that left memory", |it| it.counters.evictions),
        ("snapshots", "Snapshots written", |it| it.counters.snapshots),
        ("handoffs", "Copies dropped after their homes took them", |it| it.counters.handoffs),
    ];
    for (name, help, of) in sums {
        registry.register(name, help, ConstCounter::new(lanes.iter().map(of).sum::<u64>()));
    }
}

/// `GET /metrics`, for any valid token. It runs on the first lane.
pub async fn scrape(State(lanes): State<Arc<Lanes>>, headers: HeaderMap) -> Response {
    let first = &lanes.first().shell;
    if let Err(failure) = async { first.admit_to_metrics(retract_service::bearer(&headers)?).await }.await {
        return retract_service::IntoResponse::into_response(failure).map(axum::body::Body::new);
    }
    let mut asked = Vec::new();
    for lane in lanes.iter() {
        let shell = lane.shell.clone();
        asked.push(lane.run(async move { Figures::of(&shell) }));
    }
    let all = Vec::from_iter(join_all(asked).await.into_iter().flatten());
    let format = [(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")];
    (format, first.peek(|node| first.0.metrics.render(node, first.hindrance(node).is_none(), &all))).into_response()
}

/// Times and logs each request by its route's pattern. The path and the query may hold a user's text.
pub async fn time_request(State(metrics): State<Arc<Metrics>>, request: Request, next: Next) -> Response {
    let started = Instant::now();
    let page = request.extensions().get::<MatchedPath>().cloned();
    // A client can invent methods, and each would become a series.
    let method =
        ["GET", "POST", "PUT", "DELETE"].into_iter().find(|&known| request.method() == known).unwrap_or("other");
    let response = next.run(request).await;
    let call = response.extensions().get().map(|Pattern(path)| *path);
    let route = call.or(page.as_ref().map(MatchedPath::as_str)).unwrap_or("other").to_owned();
    let (status, elapsed) = (response.status(), started.elapsed());
    tracing::debug!(method, route, status = status.as_u16(), ms = elapsed.as_millis() as u64, "request");
    let labels = [("method", method.to_owned()), ("route", route), ("status", status.as_str().to_owned())];
    metrics.requests.get_or_create(&labels).observe(elapsed.as_secs_f64());
    response
}
