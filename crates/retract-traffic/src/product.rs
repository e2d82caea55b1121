//! The product's text engine, as the judge plays it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use retract_prose::{Difference, Splice, Styles};
use retract_text::{self as text, AuthorKind, Document, KeptKind, Selection, Signature, Step, Unit, Written};

use crate::digest::noted;
use crate::engine::{
    Action, ChangeNo, Choice, Edit, Engine, Kept, Passage, Peer, REPLICAS, Refusal, Request, Revert, Settlement,
};
use crate::pen::{Move, Way, apply};
use crate::words::{chars, spell};

/// A signature without a clock or chance, so that the same history gets the same names every time.
pub fn signature(author: &str, kind: AuthorKind, nonce: u64) -> Signature {
    let (label, origin) = (String::new(), String::new());
    Signature { author: author.to_owned(), kind, label, origin, time_ms: nonce, nonce, automatic: false, token: None }
}

/// Replicas are shared between copies until one of them is written to.
#[derive(Clone, Default)]
pub struct Product {
    replicas: [Rc<Document>; REPLICAS],
    made: Vec<Rc<Written>>,
    /// The change that a peer adds to an edit which has outgrown some claims. It travels with that edit.
    follow_ups: BTreeMap<ChangeNo, Rc<Written>>,
    /// What servers wrote for races, once they held a change and all before it.
    reconciled: BTreeMap<ChangeNo, Vec<text::Change>>,
    carets: [usize; REPLICAS],
    runs: u64,
    has_file: bool,
}

fn refused(error: text::Error) -> Refusal {
    error.to_string()
}

impl Product {
    pub fn boxed() -> Box<dyn Engine> {
        Box::new(Self::default())
    }

    /// The same for a document that came from a Word file.
    pub fn with_file() -> Box<dyn Engine> {
        Box::new(Self { has_file: true, ..Self::default() })
    }

    fn selection(&self, revert: &Revert) -> (Selection, text::Choices) {
        let run = self.made[revert.run].id.run;
        let selection =
            revert.passage.clone().map_or(Selection::Runs(vec![run]), |id| Selection::Passages { run, ids: vec![id] });
        let contested = match revert.choice {
            Choice::Exact => text::Choice::Exact,
            Choice::Keep => text::Choice::Keep,
            Choice::Original => text::Choice::Original,
        };
        (selection, text::Choices { contested, ..text::Choices::default() })
    }

    /// Does what a peer does after such an edit. The edit itself must have changed the text `before` it by its splices alone.
    fn follow_up(&mut self, peer: Peer, edit: &Edit, before: &text::Version) -> Result<(), Refusal> {
        let (change, replica) = (self.made.len() - 1, Rc::make_mut(&mut self.replicas[peer]));
        let mut wanted = chars(&replica.text_at(before).map_err(refused)?);
        match edit {
            Edit::Typed(splices) => splices.iter().for_each(|splice| apply(&mut wanted, splice)),
            Edit::Move(asked) => asked.splices(&wanted, Way::Select).iter().for_each(|half| apply(&mut wanted, half)),
            Edit::Compared(text) => wanted = chars(text),
        }
        if replica.text() != spell(&wanted) {
            return Err(format!("an edit gave {:?}, and not {:?}", replica.text(), spell(&wanted)));
        }
        let written = replica.release_outgrown(&signature("peer", AuthorKind::Person, change as u64));
        self.follow_ups.insert(change, Rc::new(written.map_err(refused)?));
        Ok(())
    }

    fn write(&self, replica: &mut Document, request: &Request) -> Result<Written, Refusal> {
        replica.learn_edges(|_| Ok::<_, Refusal>(text::Edges::default()))?;
        let id = |change: &ChangeNo| self.made[*change].id;
        let reviewer = || {
            let changes = self.made.iter().filter(|written| written.change.is_some()).count();
            signature("reviewer", AuthorKind::Person, changes as u64)
        };
        match request {
            Request::Create(text) if self.has_file => replica.create_attached(
                &signature("import", AuthorKind::Person, 0),
                (text, [b"file", b"map"]),
                &[],
                None,
            ),
            Request::Create(text) => replica.create(&signature("import", AuthorKind::Person, 0), text, &[], None),
            Request::Open { author, agent } => {
                let kind = if *agent { AuthorKind::Agent } else { AuthorKind::Person };
                replica.open_run(&signature(author, kind, self.runs), None)
            }
            Request::Edit { run, edit } => write_edit(replica, id(run).run, edit),
            Request::CtrlZ { run, first, last, redo } => {
                let (run, first, last) = (id(run).run, id(first), id(last));
                replica.undo_own(&text::OwnUndo { run, base: None, first, last, redo: *redo, key: None })
            }
            Request::Revert(revert) => {
                let (selection, choices) = self.selection(revert);
                replica.revert_with(&selection, &choices, &reviewer(), None)
            }
            Request::RevertEdits { first, last, .. } => {
                replica.revert(&Selection::Span { first: id(first), last: id(last) }, &reviewer(), None)
            }
            Request::Undo(review) => replica.undo(id(review).run, &reviewer(), None),
            Request::Settle(Settlement { place, action, .. }) => {
                let (action, _) = ACTIONS.into_iter().find(|(_, each)| each == action).expect("each has its match");
                let plan = replica.plan(place, action, true).map_err(|refusal| format!("{refusal:?}"))?;
                replica.settle(plan, &reviewer(), None)
            }
        }
        .map_err(refused)
    }
}

const ACTIONS: [(text::Action, Action); 3] = [
    (text::Action::Keep, Action::Keep),
    (text::Action::Restore, Action::Restore),
    (text::Action::Remove, Action::Remove),
];

impl Engine for Product {
    fn copy(&self) -> Box<dyn Engine> {
        Box::new(self.clone())
    }

    fn rename(&mut self, names: u64) {
        self.runs = names << 32;
    }

    fn make(&mut self, peer: Peer, request: &Request) -> Result<(), Refusal> {
        self.runs += u64::from(matches!(request, Request::Open { .. }));
        let mut replica = std::mem::take(&mut self.replicas[peer]);
        let (before, written) = (replica.version(), self.write(Rc::make_mut(&mut replica), request));
        self.replicas[peer] = replica;
        self.made.push(Rc::new(noted(written)?));
        match request {
            Request::Edit { edit, .. } if self.replicas[peer].has_outgrown() => self.follow_up(peer, edit, &before),
            _ => Ok(()),
        }
    }

    fn receive(&mut self, peer: Peer, change: ChangeNo) -> Result<(), Refusal> {
        let own = [&self.made[change]].into_iter().chain(self.follow_ups.get(&change)).flat_map(|it| &it.change);
        let mut all = own.chain(self.reconciled.get(&change).into_iter().flatten());
        all.try_for_each(|change| take_in(&mut self.replicas[peer], &mut self.carets[peer], change))
    }

    fn reconcile(&mut self, peers: Range<Peer>) -> Result<(), Refusal> {
        let mut changes = Vec::new();
        for peer in peers.clone() {
            while let Some(written) = noted(Rc::make_mut(&mut self.replicas[peer]).reconcile()) {
                move_caret(&mut self.carets[peer], &written.patches);
                changes.extend(written.change);
            }
        }
        for peer in peers {
            changes.iter().try_for_each(|change| take_in(&mut self.replicas[peer], &mut self.carets[peer], change))?;
        }
        if !changes.is_empty() {
            self.reconciled.entry(self.made.len() - 1).or_default().extend(changes);
        }
        Ok(())
    }

    fn mirror(&mut self, from: Peer, to: Peer) {
        self.replicas[to] = self.replicas[from].clone();
    }

    fn is_adjusted(&self, peer: Peer, change: ChangeNo) -> Option<bool> {
        let has_let_go = self.follow_ups.get(&change).is_some_and(|written| !written.patches.is_empty());
        Some(has_let_go || self.replicas[peer].is_adjusted(&self.made[change].id))
    }

    fn set_caret(&mut self, peer: Peer, at: usize) {
        self.carets[peer] = at;
    }

    fn caret(&self, peer: Peer) -> Option<usize> {
        Some(self.carets[peer])
    }

    fn text(&self, peer: Peer) -> String {
        self.replicas[peer].text()
    }

    fn passages(&self, peer: Peer, run: ChangeNo) -> Result<Vec<Passage>, Refusal> {
        let all = noted(self.replicas[peer].passages(self.made[run].id.run)).map_err(refused)?;
        Ok(all.into_iter().map(|it| Passage { id: it.id, original: it.original, written: it.written }).collect())
    }

    fn kept(&self, peer: Peer, review: ChangeNo) -> Result<Vec<Kept>, Refusal> {
        Ok(entries(self.replicas[peer].report(self.made[review].id.run).map_err(refused)?))
    }

    fn places(&self, peer: Peer) -> Option<Vec<Kept>> {
        Some(entries(self.replicas[peer].places()))
    }

    fn beside(&self, peer: Peer, review: ChangeNo) -> Vec<String> {
        let check = self.replicas[peer].report(self.made[review].id.run).into_iter().flat_map(|it| it.check);
        check.filter(|it| it.why == text::Why::Beside).map(|it| it.text).collect()
    }

    fn merged(&self, peer: Peer) -> Vec<Range<usize>> {
        let merged = noted(self.replicas[peer].places()).check.into_iter().filter(|it| it.why == text::Why::Merged);
        merged.map(|it| it.at.chars as usize..(it.at + it.len).chars as usize).collect()
    }

    fn preview(&self, peer: Peer, revert: &Revert) -> Result<Option<String>, Refusal> {
        let ((selection, choices), mut replica) = (self.selection(revert), Document::clone(&self.replicas[peer]));
        if noted(replica.preview(&selection)).map_err(refused)?.contested.is_empty() {
            return Ok(None);
        }
        let mut text = chars(&replica.text());
        for hunk in replica.preview_with(&selection, &choices).map_err(refused)?.hunks.iter().rev() {
            let at = hunk.at.chars as usize;
            text.splice(at..at + hunk.removed.chars().count(), hunk.inserted.chars());
        }
        Ok(Some(spell(&text)))
    }

    fn settlements(&self, peer: Peer) -> Vec<Settlement> {
        let mut all = Vec::new();
        for spot in self.replicas[peer].places().spots {
            all.extend(spot.outcomes.into_iter().filter_map(|outcome| {
                let (_, action) = ACTIONS.into_iter().find(|(each, _)| *each == outcome.action)?;
                Some(Settlement { place: spot.ids[0].clone(), action, reads: outcome.text })
            }));
        }
        all
    }
}

fn take_in(replica: &mut Rc<Document>, caret: &mut usize, change: &text::Change) -> Result<(), Refusal> {
    if let text::Received::Applied(patches) = Rc::make_mut(replica).receive(change).map_err(refused)? {
        move_caret(caret, &patches);
    }
    Ok(())
}

/// It stays before what is put at it.
fn move_caret(caret: &mut usize, patches: &[text::Patch]) {
    for patch in patches {
        let (at, end) = (patch.at.chars as usize, (patch.at + patch.delete).chars as usize);
        if at < *caret {
            *caret = if *caret < end { at } else { *caret - (end - at) + patch.insert.chars().count() };
        }
    }
}

fn entries(report: text::Report) -> Vec<Kept> {
    let entry = |kept: text::Kept| {
        let (at, shows) = (kept.at.chars as usize, matches!(kept.kind, KeptKind::NotRemoved | KeptKind::Stranded));
        Kept { range: at..at + if shows { kept.text.chars().count() } else { 0 }, text: kept.text }
    };
    noted(report).kept.into_iter().map(entry).collect()
}

fn write_edit(replica: &mut Document, run: text::RunId, edit: &Edit) -> Result<Written, text::Error> {
    let differences;
    let steps: Vec<Step> = match edit {
        Edit::Typed(splices) => splices.iter().map(|splice| Step::Typed(borrowed(splice))).collect(),
        Edit::Move(Move { range, to }) => vec![Step::Move { at: range.start, len: range.len(), to: *to }],
        Edit::Compared(text) => {
            differences = retract_prose::compare(&replica.text(), text, Styles::Take);
            differences.iter().map(compared).collect()
        }
    };
    replica.edit(&text::Edit { run, base: None, steps: &steps, unit: Unit::Scalar, key: None })
}

fn borrowed(splice: &Splice) -> text::Splice<'_> {
    text::Splice { at: splice.at, delete: splice.delete, insert: &splice.insert }
}

fn compared(difference: &Difference) -> Step<'_> {
    match *difference {
        Difference::Splice(ref splice) | Difference::Restyle(ref splice) => Step::Compared(borrowed(splice)),
        Difference::Move { at, len, to } => Step::Move { at, len, to },
    }
}
