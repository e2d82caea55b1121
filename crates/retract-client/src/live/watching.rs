//! Noticing that a session's peer has gone silent.
//!
//! A quiet peer is sent a ping. If that goes unanswered the session dials another replica, but listens on until the welcome.
//! So a peer that was only held up keeps its client, and nothing is sent twice.

use std::time::{Duration, Instant};

use retract_api::live::{ClientMessage, PeerMessage};
use tokio::time::{sleep, timeout_at};

use super::{Session, patience};
use crate::transport::PER_BYTE;
use crate::{Error, Result};

/// A peer that owes nothing may be quiet for so many half limits. Each ping costs it about a tenth of an edit.
const IDLE_HALVES: u32 = 5;

impl Session {
    fn half_limit(&self) -> Duration {
        let answered = self.unsaved.partition_point(|edit| edit.version.is_some());
        // Leaving would send every byte again, which on a thin line takes longer than a short stall does.
        let resending = PER_BYTE.mul_f64(self.unsaved.iter().map(|edit| edit.bytes).sum::<usize>() as f64);
        (self.patience.limit_holding(Instant::now(), answered) + resending).min(patience::MOST) / 2
    }

    /// When the peer is to be asked for a sign of life, or doubted if it has been.
    pub(super) fn doubts_at(&self) -> Instant {
        let is_owed = self.pinged.is_some() || !self.unsaved.is_empty();
        let since = self.pinged.unwrap_or(self.quiet_since);
        let since = self.receiver.incoming.read.last().map_or(since, |byte| since.max(byte.into()));
        since + if is_owed { self.half_limit() } else { (self.half_limit() * IDLE_HALVES).min(patience::MOST) }
    }

    /// The next message. Nothing at `until`, or after a move.
    pub(super) async fn hear(&mut self, until: Option<Instant>) -> Result<Option<Result<PeerMessage>>> {
        let began = Instant::now();
        loop {
            let doubts_at = self.doubts_at();
            let wakes_at = until.map_or(doubts_at, |until| until.min(doubts_at));
            if let Ok(heard) = timeout_at(wakes_at.into(), self.receiver.next()).await {
                if let Some(pinged) = self.pinged {
                    // A ping gets only half of the limit.
                    self.patience.heard(Instant::now(), 2 * pinged.max(began).elapsed().min(self.half_limit()));
                }
                return Ok(Some(heard));
            }
            if self.doubts_at() > Instant::now() {
                if until.is_some_and(|until| until <= Instant::now()) {
                    return Ok(None);
                }
            } else if self.pinged.is_some() {
                return Box::pin(self.try_another()).await;
            } else if let Err(error) = self.sender.send([&ClientMessage::Ping {}]).await {
                return Ok(Some(Err(error)));
            } else {
                self.pinged = Some(Instant::now());
            }
        }
    }

    /// Moves, unless the silent peer speaks first.
    async fn try_another(&mut self) -> Result<Option<Result<PeerMessage>>> {
        let (began, half, url) = (Instant::now(), self.half_limit(), self.url().to_owned());
        let (pause, hello, doc) = (self.patience.lost(began), self.mirror.hello(&self.base), self.doc.clone());
        let (order, read) = (doc.transport.urls().clone(), self.receiver.incoming.read.clone());
        self.avoid_its_machine();
        let dial = async {
            sleep(pause).await;
            doc.live(hello).await
        };
        let connection = tokio::select! {
            biased;
            heard = self.receiver.next() => {
                if heard.is_ok() {
                    doc.transport.urls().sort_by_key(|url| order.iter().position(|it| it == url).unwrap_or(usize::MAX));
                    self.patience.heard(Instant::now(), half + began.elapsed());
                }
                return Ok(Some(heard));
            }
            connection = dial => connection,
        };
        if read.has_passed_since(began.into()) {
            return Ok(None);
        }
        let connection = connection.map_err(|error| self.doubt_if_unsaved(error))?;
        Ok(self.resume(connection, Error::silent(&url)).await.err().map(Err))
    }

    /// The peers of one machine share its faults.
    pub(super) fn avoid_its_machine(&self) {
        self.beside.iter().map(String::as_str).chain([self.url()]).for_each(|url| self.doc.avoid(url));
    }
}
