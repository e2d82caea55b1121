//! A generator's thread. It holds all clients of some documents and sends each edit when it is due, whatever has been
//! answered. An edit is timed from then until it is saved and every other client has it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::{Barrier, OnceLock};
use std::time::{Duration, Instant};

use super::Options;
use super::conn::{Conn, Hello, Keys};
use super::format::{self, Edit};
use super::io::{Reader, Writer};
use super::plan::Document;

pub const WARM_UP: Duration = Duration::from_secs(2);
const GRACE: Duration = Duration::from_secs(1);

struct Client {
    rate: f64,
    /// How many its document has, itself included.
    seats: u8,
}

struct Sent {
    due: Instant,
    author: u32,
    awaited: u8,
}

pub struct Start {
    connected: Barrier,
    at: OnceLock<Instant>,
}

impl Start {
    pub fn new(parties: usize) -> Self {
        Self { connected: Barrier::new(parties), at: OnceLock::new() }
    }

    pub fn wait(&self) -> Instant {
        self.connected.wait();
        *self.at.get_or_init(|| Instant::now() + Duration::from_millis(200))
    }
}

/// Gives the microseconds that each measured edit took, `u32::MAX` if it never finished.
pub fn generate(
    options: &Options,
    documents: &[(usize, &Document)],
    ports: &[u16],
    keys: &Keys,
    start: &Start,
) -> Vec<u32> {
    let (mut conns, mut clients) = (Vec::new(), Vec::new());
    for &(id, document) in documents {
        for (seat, &rate) in document.seats.iter().enumerate() {
            let port = ports[document.server_of(seat) * options.threads + document.shard];
            conns.push(Conn::dial(port, Hello { link: false, tls: options.tls, id }, keys));
            clients.push(Client { rate, seats: document.seats.len() as u8 });
        }
    }
    let (mut reader, mut writer, mut scratch) = (Reader::new(&conns), Writer::default(), Vec::new());
    let began = start.wait();
    let measured = began + WARM_UP..began + WARM_UP + Duration::from_secs(options.seconds);
    let gap = |client: &Client, share: f64| Duration::from_secs_f64(share / client.rate);
    let authors = clients.iter().enumerate().filter(|(_, client)| client.rate > 0.0);
    let mut next: BinaryHeap<_> = authors.map(|(at, it)| Reverse((began + gap(it, fastrand::f64()), at))).collect();
    let (mut waits, mut sent, mut unfinished) = (Vec::new(), Vec::<Sent>::new(), 0);
    loop {
        let now = Instant::now();
        if now > measured.end + GRACE || now > measured.end && unfinished == 0 && next.is_empty() {
            waits.resize(waits.len() + unfinished, u32::MAX);
            return waits;
        }
        while let Some(&Reverse((due, index))) = next.peek().filter(|next| next.0.0 <= now) {
            let client = &clients[index];
            next.pop();
            let again = due + gap(client, 0.25 + 1.5 * fastrand::f64());
            next.extend((again < measured.end).then_some(Reverse((again, index))));
            scratch.clear();
            let key = fastrand::lowercase() as u8;
            Edit { n: sent.len() as u32, at: fastrand::u32(..50_000), key }.write_request(&mut scratch);
            writer.queue(&mut conns, index, &scratch, true);
            sent.push(Sent { due, author: index as u32, awaited: client.seats });
            unfinished += measured.contains(&due) as usize;
        }
        writer.flush(&mut conns);
        let until = next.peek().map_or(now, |next| next.0.0);
        reader.read(&mut conns, until.saturating_duration_since(Instant::now()), |index, frame| {
            let now = Instant::now();
            for n in format::names(frame) {
                let edit = &mut sent[n as usize];
                if measured.contains(&edit.due) && (format::is_saved(frame) || edit.author != index as u32) {
                    edit.awaited = edit.awaited.checked_sub(1).expect("nothing arrives twice");
                    if edit.awaited == 0 {
                        waits.push((now - edit.due).as_micros() as u32);
                        unfinished -= 1;
                    }
                }
            }
        });
    }
}
