//! A server's thread. It owns some documents, their clients, and links to the same thread of the other servers.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, VecDeque};
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use mio::Waker;

use super::Options;
use super::conn::{Conn, Hello, Keys};
use super::format::{Edit, RECORD_BYTES, u32_at, write_saved};
use super::io::{Reader, Writer};
use super::log::Log;
use super::plan::Document;

/// Writes to clients, and to other servers.
pub static COUNTS: [AtomicU64; 2] = [const { AtomicU64::new(0) }; 2];

#[derive(Default)]
struct Room {
    clients: Vec<usize>,
    links: Vec<usize>,
    /// Encoded once, for all clients.
    notices: Vec<u8>,
    /// The client that wrote all of those, if one did. It hears of them with its `saved`.
    writer: Option<usize>,
    held_until: Option<Instant>,
}

/// Positions count the edits of the server that they came from.
#[derive(Clone, Default)]
struct Link {
    conn: usize,
    pushes: Vec<u8>,
    received: u32,
    durable: u32,
    told: u32,
    /// How much of this server's edits the other one has on its disk.
    confirmed: u32,
}

#[derive(Clone, Copy)]
enum Party {
    Client { room: usize },
    Server(usize),
}

struct Unsaved {
    position: u32,
    client: usize,
    room: usize,
    n: u32,
}

struct State<'a> {
    options: &'a Options,
    me: usize,
    rooms: Vec<Room>,
    /// By server. This server's own entry only counts.
    links: Vec<Link>,
    to_log: Vec<u8>,
    /// A batch of the log, and up to where it holds one server's edits.
    logging: VecDeque<(u64, usize, u32)>,
    unsaved: Vec<Unsaved>,
    due: BinaryHeap<Reverse<(Instant, usize)>>,
    now: Instant,
}

impl State<'_> {
    fn take(&mut self, conn: usize, party: Party, frame: &[u8]) {
        match party {
            Party::Client { room } => {
                let edit = Edit::from_request(frame);
                self.links[self.me].received += 1;
                let (position, mut record) = (self.links[self.me].received, [0; RECORD_BYTES]);
                record[..16].copy_from_slice(&edit.to_binary());
                record[16..20].copy_from_slice(&position.to_le_bytes());
                record[20..24].copy_from_slice(&(room as u32).to_le_bytes());
                self.rooms[room].links.iter().for_each(|&link| self.links[link].pushes.extend_from_slice(&record));
                self.unsaved.push(Unsaved { position, client: conn, room, n: edit.n });
                self.apply(&record, Some(conn));
            }
            Party::Server(server) => {
                let (records, confirmed) = frame.split_last_chunk().unwrap();
                self.links[server].confirmed = u32::from_le_bytes(*confirmed);
                for record in records.chunks(RECORD_BYTES) {
                    self.links[server].received = u32_at(record, 16);
                    self.apply(record, None);
                }
            }
        }
    }

    fn apply(&mut self, record: &[u8], writer: Option<usize>) {
        if self.options.work_ns > 0 {
            let until = Instant::now() + Duration::from_nanos(self.options.work_ns);
            while Instant::now() < until {}
        }
        self.to_log.extend_from_slice(record);
        let index = u32_at(record, 20) as usize;
        let room = &mut self.rooms[index];
        if room.notices.is_empty() {
            self.due.push(Reverse((room.held_until.unwrap_or(self.now), index)));
            room.writer = writer;
        } else if room.writer != writer {
            room.writer = None;
        }
        Edit::from_binary(record).write_notice(&mut room.notices);
    }

    fn commit(&mut self, log: &Log, bell: Option<&Arc<Waker>>) {
        if !self.to_log.is_empty() {
            let batch = log.append(&self.to_log, bell);
            self.to_log.clear();
            let behind = self.links.iter().enumerate().filter(|(_, link)| link.received > link.durable);
            self.logging.extend(behind.map(|(server, link)| (batch, server, link.received)));
        }
        let durable = log.durable.load(Ordering::Acquire);
        while let Some((_, server, position)) = self.logging.pop_front_if(|(batch, ..)| *batch < durable) {
            self.links[server].durable = position;
        }
    }

    fn tell_servers(&mut self, mut send: impl FnMut(usize, &[u8])) {
        for (server, link) in self.links.iter_mut().enumerate() {
            if server != self.me && (!link.pushes.is_empty() || link.told < link.durable) {
                link.told = link.durable;
                link.pushes.extend(link.told.to_le_bytes());
                send(link.conn, &link.pushes);
                link.pushes.clear();
            }
        }
    }

    fn tell_clients(&mut self, scratch: &mut Vec<u8>, mut send: impl FnMut(usize, &[u8])) {
        self.unsaved.retain(|edit| {
            let elsewhere = self.rooms[edit.room].links.iter().any(|&link| self.links[link].confirmed >= edit.position);
            let saved = elsewhere && self.links[self.me].durable >= edit.position;
            if saved {
                scratch.clear();
                write_saved(edit.n, scratch);
                send(edit.client, scratch);
            }
            !saved
        });
        self.now = Instant::now();
        while let Some(&Reverse((_, index))) = self.due.peek().filter(|next| next.0.0 <= self.now) {
            self.due.pop();
            let room = &mut self.rooms[index];
            room.clients.iter().filter(|&&it| Some(it) != room.writer).for_each(|&it| send(it, &room.notices));
            room.notices.clear();
            room.held_until = Some(self.now + Duration::from_micros(self.options.hold_us));
        }
    }
}

pub struct Shard<'a> {
    pub options: &'a Options,
    pub documents: &'a [Document],
    pub keys: &'a Keys,
    pub log: &'a Log,
    pub server: usize,
    pub index: usize,
}

impl Shard<'_> {
    /// Dials the servers before this one, and accepts the rest and all clients.
    fn connect(&self, listener: TcpListener, ports: &[u16], state: &mut State) -> (Vec<Conn>, Vec<Party>) {
        let (mut others, mut clients) = (BTreeSet::new(), 0);
        for (document, room) in self.documents.iter().zip(&mut state.rooms) {
            if document.shard == self.index && document.replicas.contains(&self.server) {
                room.links = document.replicas.iter().copied().filter(|&it| it != self.server).collect();
                others.extend(room.links.iter().copied());
                clients += (0..document.seats.len()).filter(|&seat| document.server_of(seat) == self.server).count();
            }
        }
        let hello = Hello { link: true, tls: true, id: self.server };
        let dial =
            |&it| (Conn::dial(ports[it * self.options.threads + self.index], hello, self.keys), Party::Server(it));
        let mut all: Vec<_> = others.range(..self.server).map(dial).collect();
        while all.len() < others.len() + clients {
            let (conn, hello) = Conn::accept(listener.accept().unwrap().0, self.keys);
            all.push((conn, if hello.link { Party::Server(hello.id) } else { Party::Client { room: hello.id } }));
        }
        for (index, (_, party)) in all.iter().enumerate() {
            match *party {
                Party::Client { room } => state.rooms[room].clients.push(index),
                Party::Server(server) => state.links[server].conn = index,
            }
        }
        all.into_iter().unzip()
    }

    pub fn serve(self, listener: TcpListener, ports: &[u16]) {
        let options = self.options;
        let mut state = State {
            options,
            me: self.server,
            rooms: self.documents.iter().map(|_| Room::default()).collect(),
            links: vec![Link::default(); options.servers],
            to_log: Vec::new(),
            logging: VecDeque::new(),
            unsaved: Vec::new(),
            due: BinaryHeap::new(),
            now: Instant::now(),
        };
        let (mut conns, parties) = self.connect(listener, ports, &mut state);
        let (mut reader, tick) = (Reader::new(&conns), Duration::from_micros(options.tick_us));
        let bell = tick.is_zero().then(|| Arc::new(reader.bell()));
        let (mut writer, mut scratch, mut began) = (Writer::default(), Vec::new(), Instant::now());
        loop {
            std::thread::sleep(tick.saturating_sub(began.elapsed()));
            began = Instant::now();
            let idle = Duration::from_millis(if writer.is_stuck() { 1 } else { 100 });
            let idle = state.due.peek().map_or(idle, |next| next.0.0.saturating_duration_since(began).min(idle));
            let patience = if tick.is_zero() { idle } else { Duration::ZERO };
            reader.read(&mut conns, patience, |index, frame| state.take(index, parties[index], frame));
            state.commit(self.log, bell.as_ref());
            state.tell_servers(|index, payload| writer.queue(&mut conns, index, payload, false));
            COUNTS[1].fetch_add(writer.flush(&mut conns), Ordering::Relaxed);
            state.tell_clients(&mut scratch, |index, payload| writer.queue(&mut conns, index, payload, false));
            COUNTS[0].fetch_add(writer.flush(&mut conns), Ordering::Relaxed);
        }
    }
}
