//! Going to another replica when the peer asks. The old connection works on until the new one is welcomed.

use std::time::Duration;

use retract_api::live::{Elsewhere, Hello, PeerMessage, Welcome};
use tokio::task::JoinHandle;
use tokio::time::timeout;

use super::socket::urls_of;
use super::{Receiver, Sender};
use crate::progress::Progress;
use crate::transport::Movable;
use crate::{Doc, Result};

/// For each of the two steps, besides the round trips. A peer that is leaving gives its clients a second.
const STEP: Duration = Duration::from_millis(400);
const ROUND_TRIPS: u32 = 4;

/// Why a peer asks its client to go to those that it names.
#[derive(Clone)]
pub(super) enum Plea {
    Leaving(Elsewhere),
    Sick(Elsewhere),
}

#[derive(Default)]
pub(super) enum Successor {
    #[default]
    None,
    Dialling(Plea, JoinHandle<Option<Box<(Sender, Receiver)>>>),
    Open(Box<(Sender, Receiver)>),
}

impl Receiver {
    /// The next message. Any error ends the connection. Safe to cancel.
    pub async fn next(&mut self) -> Result<PeerMessage> {
        if let Successor::Dialling(plea, dial) = &mut self.successor {
            let dialled = tokio::select! {
                biased;
                dialled = dial => dialled.ok().flatten(),
                heard = self.incoming.next() => return heard,
            };
            let again = match plea.clone() {
                Plea::Leaving(fitter) => PeerMessage::Leaving(fitter),
                Plea::Sick(fitter) => PeerMessage::Sick(fitter),
            };
            self.successor = dialled.map_or(Successor::None, Successor::Open);
            if matches!(self.successor, Successor::Open(_)) {
                return Ok(again);
            }
        }
        self.incoming.next().await
    }

    /// Call it for each `leaving` and `sick`. The first opens a socket in the background, and the message comes again when that is
    /// ready. The second greets it, so that no change passes between the hello's version and the welcome.
    pub(super) async fn hand_over(
        &mut self,
        doc: &Doc,
        plea: Plea,
        hello: Hello,
    ) -> Option<(Welcome, Sender, Receiver)> {
        let (patience, only_if_well) = (STEP + ROUND_TRIPS * self.round_trip(), matches!(plea, Plea::Sick(_)));
        if let Successor::Open(socket) = std::mem::take(&mut self.successor) {
            let hello = Hello { only_if_well, ..hello };
            let connection = timeout(patience, doc.greet(*socket, hello, &Movable::default())).await.ok()?.ok()?;
            doc.transport.prefer(connection.2.url());
            return Some(connection);
        }
        let (Plea::Leaving(fitter) | Plea::Sick(fitter)) = &plea;
        let urls = urls_of(fitter);
        // Calls keep to a sick peer until another has proved better.
        if only_if_well {
            doc.transport.learn(urls.iter())
        } else {
            doc.transport.follow(&urls)
        }
        self.successor = Successor::Dialling(plea, tokio::spawn(dial(doc.clone(), urls, patience)));
        None
    }
}

async fn dial(doc: Doc, mut urls: Vec<String>, patience: Duration) -> Option<Box<(Sender, Receiver)>> {
    urls.retain(|url| doc.transport.urls().contains(url));
    for url in urls {
        if let Ok(Ok(socket)) = timeout(patience, doc.upgrade(&url, Progress::default())).await {
            return Some(Box::new(socket));
        }
    }
    None
}
