//! Who types where: the seating of the load, in which those who roam stay where they are. Every process works out the same.

use super::Options;
use crate::load::{seating, usual_replicas};

pub struct Document {
    pub replicas: Vec<usize>,
    pub shard: usize,
    /// Each client's edits a second. Seat `i` is on replica `i % replicas`, and a seat with no rate only watches.
    pub seats: Vec<f64>,
}

impl Document {
    pub fn server_of(&self, seat: usize) -> usize {
        self.replicas[seat % self.replicas.len()]
    }

    /// About how many frames a second it causes.
    pub fn weight(&self) -> f64 {
        let rate: f64 = self.seats.iter().sum();
        rate * 3.0 + self.seats.len() as f64 * rate.min(300.0)
    }
}

pub fn documents(options: &Options) -> Vec<Document> {
    let (busy, roamers) = seating(options.rate, options.authors, 0.3, options.documents);
    let rooms = busy.iter().map(Vec::as_slice).filter(|paces| !paces.is_empty()).chain(roamers.chunks(1));
    let mut rng = fastrand::Rng::with_seed(1);
    let place = |(index, mut seats): (usize, Vec<f64>)| {
        let (copies, first) = (usual_replicas(&mut rng).into(), rng.usize(..options.servers));
        let mut replicas: Vec<_> = (0..options.servers.min(copies)).map(|it| (first + it) % options.servers).collect();
        rng.shuffle(&mut replicas);
        seats.resize(seats.len().max(replicas.len()), 0.0);
        Document { replicas, shard: index % options.threads, seats }
    };
    rooms.map(|paces| paces.iter().map(|pace| pace.rate).collect()).enumerate().map(place).collect()
}
