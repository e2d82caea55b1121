//! Requests that reach a cut-off peer first must end as if only their saved retries had been made.

use retract_text::{AuthorKind, Edit, Selection, Splice, Step, Unit};

use super::*;
use crate::AuthorWork;

/// Each names one of the bot's two runs, an author, or an earlier step of the story.
#[derive(Clone, Copy, Debug)]
enum Request {
    Run(usize),
    Passage(usize),
    Span(usize),
    Author(&'static str),
    Undo(usize),
}

#[derive(Clone, Copy, Debug)]
enum Event {
    Saved(&'static str, Request),
    /// It is sent to the cut-off peer first.
    Retried(&'static str, Request),
    Cut,
    Heal,
}

use {Event::*, Request::*};

fn signed(author: &str, time_ms: u64, nonce: u64) -> Signature {
    let (author, kind, (label, origin)) = (author.into(), AuthorKind::Person, Default::default());
    Signature { author, kind, label, origin, time_ms, nonce, automatic: false, token: None }
}

#[derive(Clone)]
struct Peer {
    document: Document,
    edits: [ChangeId; 2],
    /// What each step of the story became.
    steps: Vec<Option<RunId>>,
}

impl Peer {
    fn new() -> Self {
        let mut document = Document::new();
        document.create(&signed("import", 0, 0), "Pay within 30 days.\nThe cap is 500 a year.\n", &[], None).unwrap();
        let edits = [(1, "30", "sixty"), (2, "500", "nothing")].map(|(time_ms, old, insert)| {
            let run = document.open_run(&signed("bot", time_ms, 0), None).unwrap().id.run;
            let steps = &[Step::Typed(Splice { at: document.text().find(old).unwrap(), delete: old.len(), insert })];
            let edit = document.edit(&Edit { run, base: None, steps, unit: Unit::Scalar, key: None }).unwrap().id;
            document.close_run(run, time_ms).unwrap();
            edit
        });
        Self { document, edits, steps: Vec::new() }
    }

    /// `None` if it is refused or finds nothing.
    fn take(&mut self, request: Request, signature: &Signature, key: Option<Key>) -> Option<RunId> {
        let (document, edits) = (&mut self.document, self.edits);
        let mut revert = |selection| document.revert(&selection, signature, key);
        let written = match request {
            Run(n) => revert(Selection::Runs(vec![edits[n].run])),
            Span(n) => revert(Selection::Span { first: edits[n], last: edits[n] }),
            Passage(n) => {
                let (run, passages) = (edits[n].run, document.redline(edits[n].run).unwrap());
                let ids = passages.into_iter().map(|passage| passage.id).collect();
                document.revert(&Selection::Passages { run, ids }, signature, key)
            }
            Author(author) => {
                let work = AuthorWork { author: author.into(), since_ms: 0, until_ms: u64::MAX };
                let Some(selection) = work.select(document) else {
                    document.set_attributes(&[], signature, key).unwrap();
                    return None;
                };
                document.revert(&selection, signature, key)
            }
            Undo(step) => undo_request(document, self.steps.get(step).copied()??, signature, key),
        };
        Some(written.ok()?.id.run)
    }

    fn pull(&mut self, from: &Self) {
        let changes = from.document.next_changes(&mut from.document.backlog(&self.document.landmarks()), usize::MAX);
        changes.iter().for_each(|change| _ = self.document.receive(change).unwrap());
        let next = || self.document.reconcile().or_else(|| undo_late_revert(&mut self.document));
        assert!(std::iter::from_fn(next).take(500).count() < 500, "it never ends");
    }
}

/// The first step at which the text differs from that of the same story with no first copies. The clock of the peer
/// that is cut off may be ahead.
fn first_difference(story: &[Event], ahead_ms: u64, salt: u64) -> Option<usize> {
    let [mut alone, mut healthy, mut stranded] = [(); 3].map(|()| Peer::new());
    story.iter().enumerate().position(|(index, &event)| {
        let (time_ms, key) = (10 + 10 * index as u64, Some(Key::new("", &index.to_string(), b"")));
        if let Retried(who, request) = event {
            stranded.take(request, &signed(who, time_ms - 1 + ahead_ms, 4 * salt + 2), key);
        }
        for peer in [&mut alone, &mut healthy] {
            let step = match event {
                Saved(who, request) | Retried(who, request) => peer.take(request, &signed(who, time_ms, 4 * salt), key),
                Cut | Heal => None,
            };
            peer.steps.push(step);
        }
        match event {
            Cut => stranded = healthy.clone(),
            Heal => {
                for _ in 0..3 {
                    let before = healthy.clone();
                    healthy.pull(&stranded);
                    stranded.pull(&before);
                }
                assert_eq!(healthy.document.version(), stranded.document.version());
                assert_eq!(healthy.document.text(), stranded.document.text());
            }
            _ => {}
        }
        healthy.document.text() != alone.document.text()
    })
}

#[track_caller]
fn check(story: &[Event]) {
    for salt in 0..8 {
        let at = first_difference(story, 5 * (salt % 2), salt);
        assert!(at.is_none(), "a first copy changes the text at step {at:?} of {story:?}");
    }
}

const TAKE_BACK: Event = Retried("rae", Author("bot"));

#[test]
fn an_undo_restores_a_run_whose_earlier_revert_stood_only_on_the_cut_off_peer() {
    for earlier in [Retried("sam", Run(0)), TAKE_BACK] {
        check(&[Cut, earlier, Saved("sam", Undo(1)), TAKE_BACK, Heal, Saved("rae", Undo(3))]);
    }
}

#[test]
fn the_take_back_of_a_reviewer_stays_as_its_last_undo_left_it() {
    for undos in 1..5 {
        let start = [Cut, Retried("sam", Run(0)), Retried("rae", Author("sam"))];
        let undone = (0..undos).map(|n| Saved("rae", Undo(2 + n)));
        check(&Vec::from_iter(start.into_iter().chain(undone).chain([Heal])));
    }
}

#[test]
fn an_undo_spares_a_revert_whose_retry_it_had_seen() {
    for (first, second) in [(Passage(0), Run(0)), (Run(0), Passage(0))] {
        check(&[Cut, Retried("sam", first), Saved("rae", second), Heal, Saved("rae", Undo(2))]);
    }
}

#[test]
fn a_run_that_a_retry_left_to_a_reviewer_returns_once_neither_holds_it() {
    check(&[Cut, Saved("kim", Run(0)), TAKE_BACK, Heal, Saved("sam", Author("kim")), Saved("rae", Undo(2))]);
    for part in [Passage(0), Span(0)] {
        check(&[Cut, Saved("rae", part), TAKE_BACK, Heal, Saved("sam", Author("rae"))]);
    }
}

#[test]
fn the_take_back_of_a_reviewer_spares_a_revert_that_only_its_retry_had_seen() {
    check(&[Cut, Saved("rae", Run(0)), Retried("sam", Run(0)), Retried("rae", Author("sam")), Heal]);
}

/// Each shows a bug that docs/known-issues.md lists.
mod open {
    use super::*;

    #[test]
    #[should_panic(expected = "a first copy changes the text at step Some(4)")]
    fn an_undo_lifts_the_first_copy_of_a_span_whose_retry_changed_nothing() {
        check(&[Cut, Saved("rae", Run(0)), Retried("sam", Span(0)), Saved("rae", Undo(1)), Heal]);
    }
}
