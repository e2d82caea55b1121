//! Where a document is filed.
//!
//! The attribute's value is a number and the matters. That of a move goes on with `@`, the cluster's time then, and the
//! matters that it left. After `#` come the entries that let its author do that.

use std::collections::BTreeSet;
use std::str::FromStr;

use retract_text::{AttributeWrite, ChangeId, Document};
use serde::{Deserialize, Serialize};

use super::{EntryId, MatterId};
use crate::{DocId, attribute};

const MOVED: &str = " @";
const GROUND: &str = " #";

/// Boxed, since a server keeps one in memory for each document.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Filing(Option<Box<Filed>>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Filed {
    /// In order. There are several only after filings have raced, and then each must admit a caller.
    pub matters: Vec<MatterId>,
    /// Higher than that of any filing which these had seen. A copy that lacks the change can still be told which is later.
    number: u32,
    pub is_trashed: bool,
}

static UNFILED: Filed = Filed { matters: Vec::new(), number: 0, is_trashed: false };

impl std::ops::Deref for Filing {
    type Target = Filed;

    fn deref(&self) -> &Filed {
        self.0.as_deref().unwrap_or(&UNFILED)
    }
}

fn standing<'a>(document: &'a Document, name: &str) -> Vec<AttributeWrite<'a>> {
    document.standing(document.writes_of(name))
}

/// A number, and at least one matter.
fn parse_list<N: FromStr>(text: &str) -> Option<(N, Vec<MatterId>)> {
    let (number, matters) = text.split_once(' ')?;
    Some((number.parse().ok()?, matters.split(' ').map(str::parse).collect::<Result<_, _>>().ok()?))
}

fn print_list<'a>(number: u64, matters: impl IntoIterator<Item = &'a MatterId>) -> String {
    matters.into_iter().fold(number.to_string(), |text, matter| format!("{text} {matter}"))
}

fn parse(write: &AttributeWrite) -> Option<(u32, Vec<MatterId>)> {
    parse_list(write.value.split(MOVED).next()?)
}

/// A filing that took the document out of matters.
pub(crate) struct Move {
    pub at_ms: u64,
    pub left: Vec<MatterId>,
    /// As an [entry's](super::Entry::grounds).
    pub grounds: Vec<EntryId>,
}

impl Move {
    pub fn parse(write: &AttributeWrite) -> Option<Self> {
        let mut parts = write.value.split_once(MOVED)?.1.split(GROUND);
        let (at_ms, left) = parse_list(parts.next()?)?;
        Some(Self { at_ms, left, grounds: parts.filter_map(|id| id.parse().ok()).collect() })
    }

    /// Under which its server may give it a better date.
    pub fn id(&self, doc: DocId) -> EntryId {
        EntryId::for_key(&doc.to_string(), &print_list(self.at_ms, &self.left))
    }
}

/// Each after those that it has seen. No write that fails to parse takes a document out of its matter.
pub(crate) fn filings(document: &Document) -> Vec<AttributeWrite<'_>> {
    let mut filings = document.writes_of(attribute::MATTER);
    filings.retain(|write| parse(write).is_some());
    filings
}

pub(crate) fn matters_in(filings: &[AttributeWrite]) -> BTreeSet<MatterId> {
    filings.iter().filter_map(parse).flat_map(|(_, matters)| matters).collect()
}

impl Filing {
    pub fn of(document: &Document) -> Self {
        let (filings, trashings) = (document.standing(filings(document)), standing(document, attribute::TRASHED));
        let filed = Filed {
            matters: Vec::from_iter(matters_in(&filings)),
            number: filings.iter().filter_map(parse).map(|(number, _)| number).max().unwrap_or(0),
            is_trashed: !trashings.is_empty() && trashings.iter().all(|write| !write.value.is_empty()),
        };
        Self((filed != UNFILED).then(|| filed.into()))
    }

    /// The change that put the document in one of its matters.
    pub(crate) fn change_for(document: &Document, matter: MatterId) -> Option<ChangeId> {
        let mut writes = standing(document, attribute::MATTER).into_iter();
        let run = writes.rfind(|write| parse(write).is_some_and(|(_, named)| named.contains(&matter)))?.run;
        document.copies_of(run).into_iter().find(|copy| copy.run == run)
    }

    /// True for `None`, which sets no condition.
    pub fn is_in(&self, matter: Option<MatterId>) -> bool {
        matter.is_none_or(|matter| self.matters.contains(&matter))
    }

    /// The value of [`attribute::MATTER`] that files the document anew.
    pub(crate) fn value_for<'a>(&self, matters: impl IntoIterator<Item = &'a MatterId>) -> String {
        print_list(self.number.saturating_add(1).into(), matters)
    }

    /// The same at a caller's request.
    pub(super) fn value_for_move(&self, matter: MatterId, Move { at_ms, left, grounds }: &Move) -> String {
        let value = self.value_for([&matter]) + MOVED + &print_list(*at_ms, left);
        grounds.iter().fold(value, |value, ground| format!("{value}{GROUND}{ground}"))
    }

    pub(crate) fn has_moved(&self) -> bool {
        self.number > 1
    }

    /// Takes in a later filing that a server has told of. That may turn out void, so until it is here it only shuts out.
    pub(super) fn expect(&mut self, other: &Self) -> bool {
        let matters = Vec::from_iter(BTreeSet::from_iter(self.matters.iter().chain(&other.matters).copied()));
        self.heed(&Self(Some(Filed { matters, ..Filed::clone(other) }.into())))
    }

    /// Goes by a filing that the copy has lost, or has only been told of, if that is later. Says whether it was.
    pub(crate) fn heed(&mut self, other: &Self) -> bool {
        let is_later = other.number > self.number;
        if is_later {
            self.0 = Some(Filed { is_trashed: self.is_trashed, ..Filed::clone(other) }.into());
        }
        is_later
    }
}
