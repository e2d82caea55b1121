//! Changes on their way to the log, packed as it stores them, so that none costs an allocation.

use retract_text::{Change, Head};

use crate::record;
use crate::{DocKey, Ticket};

/// Any number of appends, in order. Each is a row of one document's changes, which is stored whole or not at all.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Appends {
    bodies: Vec<u8>,
    rows: Vec<Row>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Row {
    pub doc: DocKey,
    /// That of its last change.
    pub ticket: Ticket,
    len: usize,
    /// The name of its change, if it has just one and that was given. The witness need not work it out then.
    pub only: Option<Head>,
}

impl Appends {
    /// One append.
    pub fn of(doc: DocKey, changes: impl IntoIterator<Item = impl AsRef<[u8]>>, ticket: Ticket) -> Self {
        let mut appends = Self { bodies: Vec::new(), rows: vec![Row { doc, ticket, len: 0, only: None }] };
        changes.into_iter().for_each(|change| appends.push_bytes(doc, change.as_ref(), None, ticket));
        appends
    }

    /// Joins the last append if that is the same document's. So a snapshot must not name the ticket of an append
    /// that can still grow.
    pub fn push(&mut self, doc: DocKey, change: &Change, ticket: Ticket) {
        self.push_bytes(doc, change.bytes(), Some(change.id().head()), ticket);
    }

    fn push_bytes(&mut self, doc: DocKey, change: &[u8], only: Option<Head>, ticket: Ticket) {
        let start = self.bodies.len();
        record::put_change(&mut self.bodies, change);
        let len = self.bodies.len() - start;
        match self.rows.last_mut() {
            Some(row) if row.doc == doc => (row.ticket, row.len, row.only) = (ticket, row.len + len, None),
            _ => self.rows.push(Row { doc, ticket, len, only }),
        }
    }

    /// Hands over a copy of just the right size, and keeps the room for the next ones, up to `kept_bytes`.
    pub fn take(&mut self, kept_bytes: usize) -> Option<Self> {
        if self.bodies.capacity() > kept_bytes {
            return Some(std::mem::take(self));
        }
        let taken = (!self.rows.is_empty()).then(|| self.clone());
        self.bodies.clear();
        self.rows.clear();
        taken
    }

    /// Each append's document and changes.
    pub fn changes(&self) -> impl Iterator<Item = (DocKey, Vec<Vec<u8>>)> {
        self.rows().map(|(row, body)| (row.doc, record::parse_changes(body).expect("it was packed here")))
    }

    /// Each append, with the body of its record.
    pub(crate) fn rows(&self) -> impl Iterator<Item = (&Row, &[u8])> {
        let mut rest = &self.bodies[..];
        self.rows.iter().map(move |row| (row, rest.split_off(..row.len).expect("the lengths add up")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_neighbouring_changes_of_one_document_share_an_append() {
        let (a, b, mut appends) = ([1; 16], [2; 16], Appends::default());
        let head = |tag| Head { run: retract_text::RunId(1), seq: 0, tag };
        for (ticket, doc) in (1..).zip([a, a, b, a]) {
            appends.push_bytes(doc, &[ticket as u8], Some(head(ticket)), ticket);
        }
        let taken = appends.take(1 << 10).unwrap();
        let changes = [(a, vec![vec![1], vec![2]]), (b, vec![vec![3]]), (a, vec![vec![4]])];
        assert_eq!(taken.changes().collect::<Vec<_>>(), changes);
        assert_eq!(taken.rows().map(|(row, _)| row.ticket).collect::<Vec<_>>(), [2, 3, 4]);
        assert_eq!(taken.rows().map(|(row, _)| row.only).collect::<Vec<_>>(), [None, Some(head(3)), Some(head(4))]);
        assert_eq!(appends.take(1 << 10), None);
    }
}
