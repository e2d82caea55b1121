//! What the attempts at a keyed write have shown. That outlasts a call, since its caller may send the key again.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Mutex};

use retract_api as api;

use crate::Error;

const MOST_KEYS: usize = 10_000;

#[derive(Clone, Default)]
pub(crate) struct Tried {
    /// A peer may have taken it.
    pub in_doubt: bool,
    /// The first peer that answered `cut_off`, and those that were tried since.
    pub cut_off: Vec<String>,
    /// That first peer's ID, since several may share its URL.
    pub peer: Option<String>,
    /// It would make the write at the heal, so another's refusal does not end the call.
    pub is_pending: bool,
    /// It is to write without the others, so no other may get the key again.
    pub alone: bool,
    /// The `base` of an edit, or its lack of one, while that may stand unsaved. Another would make a second change.
    pub base: Option<Option<String>>,
}

impl Tried {
    pub fn tries(&self) -> api::Tries {
        api::Tries { resent: !self.alone && (self.in_doubt || !self.cut_off.is_empty()), alone: self.alone }
    }

    /// Says whether an `alone` has reached another peer than it was for.
    pub fn note(&mut self, error: &Error) -> bool {
        match error {
            Error::Peer(error) if error.code == api::Code::CutOff => {
                if self.cut_off.is_empty() {
                    (self.peer, self.is_pending) = (error.peer.clone(), error.pending == Some(true));
                }
            }
            Error::Peer(error) if error.peer.is_some() => {
                self.alone &= self.in_doubt;
                return true;
            }
            error => self.in_doubt |= error.is_uncertain(),
        }
        false
    }
}

/// The latest keys, each after its request's path.
#[derive(Default)]
pub(crate) struct Keys {
    tried: HashMap<String, Arc<Mutex<Tried>>>,
    order: VecDeque<String>,
}

impl Keys {
    pub fn of(&mut self, name: String) -> Arc<Mutex<Tried>> {
        if !self.tried.contains_key(&name) {
            self.order.push_back(name.clone());
            self.order.drain(..self.order.len().saturating_sub(MOST_KEYS)).for_each(|it| _ = self.tried.remove(&it));
        }
        self.tried.entry(name).or_default().clone()
    }
}
