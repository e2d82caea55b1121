//! Large messages take a link's second channel, so that keystrokes and heartbeats get past them.
//!
//! The receiver reports how they are getting on. Until an answer has arrived or stopped moving, its sender ignores
//! repeats of the question: on a thin link each would queue another copy, and the queue would never empty. A push is
//! no answer, so it silences no question. The answer leaves out its changes, and follows it.

use std::collections::BTreeMap;

use retract_text::Head;

use crate::DocId;
use crate::wire::{self, DocMessage, Message};

/// How often a receiver says that a frame is still arriving.
const RECEIPT_EVERY_MS: u64 = 250;
/// Within this time, only one large message's worth of answers takes the prompt channel.
const RATION_MS: u64 = 500;
/// An answer this short costs the prompt channel little more than its question did.
const TRIFLE_BYTES: usize = 512;

/// What a large message is about.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Subject {
    /// An answer to a pull.
    Changes(DocId),
    Pushes(DocId),
    Plans(DocId),
    Listing,
}

impl Subject {
    /// The subject of a question that may have a large answer.
    pub fn asked_by(message: &Message) -> Option<Self> {
        match message {
            Message::Doc(doc, DocMessage::Pull { .. }) => Some(Self::Changes(*doc)),
            Message::Compare { .. } => Some(Self::Listing),
            _ => None,
        }
    }

    /// The subject of a message that may be large.
    fn carried_by(message: &Message) -> Option<Self> {
        use DocMessage::{Part, Sealed, Slice};
        match message {
            Message::Doc(doc, _) if pushed(message).is_some() => Some(Self::Pushes(*doc)),
            Message::Doc(doc, Slice(_) | Part { .. }) => Some(Self::Changes(*doc)),
            Message::Doc(_, Sealed { message, .. }) => Self::carried_by(&wire::take(message).ok()?.0?),
            Message::Doc(doc, DocMessage::Key(_, message)) if message.plan().is_some() => Some(Self::Plans(*doc)),
            Message::Listing(_) => Some(Self::Listing),
            _ => None,
        }
    }
}

/// The changes of a push.
fn pushed<'a>(message: &Message<'a>) -> Option<&'a [u8]> {
    match message {
        Message::Doc(_, DocMessage::Push { changes, .. }) => Some(changes),
        Message::Doc(_, DocMessage::Sealed { message, .. }) => pushed(&wire::take(message).ok()?.0?),
        _ => None,
    }
}

/// One link's bulk channel, both ways. Frames are numbered from 0.
#[derive(Default)]
pub(crate) struct Bulk {
    sent: u32,
    /// The last frame about each subject, while the far end has not reported it.
    underway: BTreeMap<Subject, u32>,
    /// The frame of each pushed change among those.
    pushed: BTreeMap<(DocId, Head), u32>,
    /// When the far end last reported progress, or the wait for that began.
    taken_ms: u64,
    /// When the present ration began, and how much of it is used.
    ration: (u64, usize),

    /// The frame after the last one that came.
    expected: u32,
    arrived_ms: u64,
    reported_ms: u64,
}

impl Bulk {
    /// The number of the bulk frame that a message of this size should travel in, if it should.
    pub fn claim(&mut self, message: &Message, bytes: usize, large_bytes: usize, now_ms: u64) -> Option<u32> {
        let subject = Subject::carried_by(message)?;
        // The pieces of an answer must stay in order, and behind the pushes that they leave out.
        let follows = self.is_underway(subject)
            || matches!(subject, Subject::Changes(doc) if self.is_underway(Subject::Pushes(doc)));
        let is_prompt = bytes <= large_bytes
            && ((bytes <= TRIFLE_BYTES && !follows)
                || matches!(subject, Subject::Pushes(_) | Subject::Plans(_))
                || (!follows && self.fits_ration(bytes, large_bytes, now_ms)));
        if is_prompt {
            return None;
        }
        if self.underway.is_empty() {
            self.taken_ms = now_ms;
        }
        let number = self.sent;
        self.sent = number.wrapping_add(1);
        self.underway.insert(subject, number);
        if let (Subject::Pushes(doc), Some(changes)) = (subject, pushed(message)) {
            self.pushed.extend(wire::heads_in(changes).into_iter().map(|head| ((doc, head), number)));
        }
        Some(number)
    }

    /// A long repair is made of short answers too, which together would fill a thin link.
    fn fits_ration(&mut self, bytes: usize, most_bytes: usize, now_ms: u64) -> bool {
        if now_ms - self.ration.0 >= RATION_MS {
            self.ration = (now_ms, 0);
        }
        let fits = self.ration.1 + bytes <= most_bytes;
        self.ration.1 += if fits { bytes } else { 0 };
        fits
    }

    pub fn is_underway(&self, subject: Subject) -> bool {
        self.underway.contains_key(&subject)
    }

    pub fn is_pushing(&self, doc: DocId, change: Head) -> bool {
        self.pushed.contains_key(&(doc, change))
    }

    /// Takes all that is under way for lost, if the far end has reported nothing for so long.
    pub fn give_up_after(&mut self, patience_ms: u64, now_ms: u64) {
        if now_ms - self.taken_ms >= patience_ms {
            self.underway.clear();
            self.pushed.clear();
        }
    }

    /// The far end has had, or missed, every frame before `expected`, and was still getting bytes.
    pub fn on_receipt(&mut self, expected: u32, now_ms: u64) {
        self.taken_ms = now_ms;
        self.underway.retain(|_, number| !is_before(*number, expected));
        self.pushed.retain(|_, number| !is_before(*number, expected));
    }

    /// Bytes have arrived, which end the frame `whole` if there is one. Gives a receipt if one is due.
    pub fn note_arrival(&mut self, whole: Option<u32>, now_ms: u64) -> Option<Message<'static>> {
        if let Some(number) = whole.filter(|number| !is_before(*number, self.expected)) {
            self.expected = number.wrapping_add(1);
        }
        self.arrived_ms = now_ms;
        (whole.is_some() || now_ms - self.reported_ms >= RECEIPT_EVERY_MS).then(|| {
            self.reported_ms = now_ms;
            Message::BulkReceipt { expected: self.expected }
        })
    }

    /// When bulk was last seen to move, either way.
    pub fn moved_ms(&self) -> u64 {
        self.arrived_ms.max(self.taken_ms)
    }
}

fn is_before(number: u32, other: u32) -> bool {
    (number.wrapping_sub(other) as i32) < 0
}
