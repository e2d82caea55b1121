//! Prometheus metrics. No label names a document or an author, so their number is fixed and they give nothing away.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use axum::extract::{MatchedPath, Request, State};
use axum::http::{HeaderMap, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;
use retract_service::{Pattern, Pressure};
use retract_sync::{Ailment, Node};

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

    fn render(&self, node: &Node, connections: usize, pressure: Pressure) -> String {
        let mut registry = Registry::with_prefix("retract");
        registry.register("commit_seconds", "Time to write and sync one batch", self.commits.clone());
        registry.register("http_request_seconds", "Time to answer a request", self.requests.clone());
        registry.register("forwarded_requests", "Requests that another peer answered", self.forwarded.clone());
        registry.register("forward_failures", "Requests that no replica answered", self.forward_failures.clone());
        registry.register("refused_handshakes", "Links that failed authentication", self.refused_handshakes.clone());
        registry.register("live_connections", "Open WebSockets", ConstGauge::new(connections as i64));
        registry.register("release", "What this peer runs", Info::new([("number", node.release().number.clone())]));
        register_pressure(&mut registry, pressure);
        register_gauges(&mut registry, node);
        register_counters(&mut registry, node);
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry).expect("a string takes any length");
        text
    }
}

fn register_pressure(registry: &mut Registry, pressure: Pressure) {
    let [for_loop, for_workers] = [pressure.waiting_for_loop, pressure.waiting_for_workers].map(|it| it as i64);
    registry.register("waiting_for_loop", "Work that waits for the event loop", ConstGauge::new(for_loop));
    registry.register("waiting_for_workers", "Work that waits for a worker", ConstGauge::new(for_workers));
    registry.register("overload_refusals", "Requests refused for the load", ConstCounter::new(pressure.refused));
}

fn register_gauges(registry: &mut Registry, node: &Node) {
    let status = node.status();
    let outdated = node.members().filter(|member| node.is_outdated(member)).count();
    let counts = [
        ("ready", "1 while /v1/health says that this peer is ready", node.hindrance().is_none().into()),
        ("disk_failed", "1 while this peer cannot use its disk", status.disk_failure.is_some().into()),
        ("members", "Peers in the roster", node.members().count() as u64),
        ("format_level", "The format level by which this peer writes", node.level().0.into()),
        ("listed_format_level", "The highest that it lists", node.release().level.0.into()),
        ("outdated_members", "Members that have no link until they are upgraded", outdated as u64),
        ("links", "Open links to other peers", status.links),
        (
            "fit_neighbours",
            "Servers that it could hand its clients on to, up to three",
            node.fit_servers().len() as u64,
        ),
        ("unreachable_peers", "Neighbours that cannot be reached", status.unreachable.len() as u64),
        ("documents", "Documents on this disk", status.documents),
        ("loaded_documents", "Documents in memory", status.loaded),
        ("loaded_bytes", "Estimated memory of the loaded documents", status.memory_bytes),
        ("unsaved_changes", "Changes made here that no second machine has confirmed", status.unsaved_changes),
        ("documents_behind", "Documents on which this peer is catching up", status.behind),
        ("documents_short_of_copies", "Documents lacking a copy; sums over all peers", status.short_of_copies),
        ("documents_handing_off", "Copies kept only until their homes have them", status.handing_off),
        ("documents_damaged", "Copies that failed a checksum and await repair", status.damaged),
        ("documents_unreadable", "Copies that a later release has written to", status.unreadable),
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
        sick.get_or_create(&[("cause", cause)]).set((status.ailment == Some(ailment)).into());
    }
    registry.register("sick", "1 while this peer keeps its clients waiting for that cause", sick);
    let ages = [
        ("oldest_unsaved_seconds", "Age of the oldest unsaved change", status.oldest_unsaved_ms),
        ("lag_seconds", "How long this peer has been behind", status.lag_ms),
    ];
    for (name, help, age_ms) in ages {
        registry.register(name, help, ConstGauge::new(age_ms as f64 / 1e3));
    }
}

fn register_counters(registry: &mut Registry, node: &Node) {
    let totals = node.counters();
    let counters = [
        ("changes_written", "Changes made on this peer", totals.changes_written),
        ("changes_received", "Changes applied from other peers", totals.changes_received),
        ("frames_sent", "Frames sent to other peers", totals.frames_sent),
        ("sent_bytes", "Bytes of those frames", totals.bytes_sent),
        ("bad_frames", "Frames that could not be understood", totals.bad_frames),
        ("pulls", "Requests for missing changes", totals.pulls),
        ("loads", "Documents read from disk", totals.loads),
        ("evictions", "Documents that left memory", totals.evictions),
        ("snapshots", "Snapshots written", totals.snapshots),
        ("handoffs", "Copies dropped after their homes took them", totals.handoffs),
    ];
    for (name, help, value) in counters {
        registry.register(name, help, ConstCounter::new(value));
    }
}

/// `GET /metrics`, for any valid token.
pub async fn scrape(State(shell): State<Shell>, headers: HeaderMap) -> Response {
    match async { shell.admit(retract_service::bearer(&headers)?).await }.await {
        Ok(_) => {
            let format = [(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")];
            let (connections, pressure) = (shell.rooms().connections(), shell.schedule().pressure());
            (format, shell.peek(|node| shell.0.metrics.render(node, connections, pressure))).into_response()
        }
        Err(failure) => retract_service::IntoResponse::into_response(failure).map(axum::body::Body::new),
    }
}

/// Times and logs each request by its route's pattern. The path and the query may hold a user's text.
pub async fn time_request(State(shell): State<Shell>, request: Request, next: Next) -> Response {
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
    shell.0.metrics.requests.get_or_create(&labels).observe(elapsed.as_secs_f64());
    response
}
