//! The model, as the judge plays it. Both number changes in the order in which they are made.

use std::ops::Range;
use std::rc::Rc;

use retract_model::{self as model, History, KeptKind, RunId, Step, Target, Version, View};
use retract_prose::Styles;
use retract_traffic::Move;
use retract_traffic::engine::{
    Action, ChangeNo, Choice, Edit, Engine, Kept, Passage, Peer, REPLICAS, Refusal, Request, Revert, Settlement,
};

#[derive(Clone, Default)]
pub struct Model {
    history: Rc<History>,
    versions: [Version; REPLICAS],
}

impl Model {
    pub fn boxed() -> Box<dyn Engine> {
        Box::new(Self::default())
    }

    fn view(&self, peer: Peer) -> Rc<View> {
        self.history.view(&self.versions[peer])
    }

    fn text_after(&self, peer: Peer, request: &Request) -> Result<String, Refusal> {
        let mut copy = self.clone();
        copy.make(peer, request)?;
        Ok(copy.text(peer))
    }
}

fn numbers(id: &str) -> impl Iterator<Item = usize> {
    id.split(' ').filter_map(|number| number.parse().ok())
}

fn target(revert: &Revert) -> Target {
    revert.passage.as_ref().map_or(Target::Run(revert.run as RunId), |id| Target::Ops(numbers(id).collect()))
}

impl Engine for Model {
    fn copy(&self) -> Box<dyn Engine> {
        Box::new(self.clone())
    }

    fn make(&mut self, peer: Peer, request: &Request) -> Result<(), Refusal> {
        let (history, base) = (Rc::make_mut(&mut self.history), &mut self.versions[peer]);
        match request {
            Request::Create(text) => _ = history.edit(base, 0, &[Step::Whole(text.clone(), Styles::Take)]),
            Request::Open { .. } => _ = history.edit(base, 0, &[]),
            Request::Edit { run, edit } => {
                let steps = match edit {
                    Edit::Typed(splices) => splices.iter().cloned().map(Step::Typed).collect(),
                    Edit::Compared(text) => vec![Step::Whole(text.clone(), Styles::Take)],
                    Edit::Move(Move { range, to }) => vec![Step::Move { at: range.start, len: range.len(), to: *to }],
                };
                history.edit(base, *run as RunId, &steps);
            }
            Request::CtrlZ { run, first, last, redo } => {
                history.flip(base, Target::Own(history.ops_between(*run as RunId, *first, *last)), !redo);
            }
            Request::Revert(revert) => {
                history.revert(base, target(revert), |_| match revert.choice {
                    Choice::Exact => model::Choice::Exact,
                    Choice::Keep => model::Choice::Keep,
                    Choice::Original => model::Choice::Original,
                });
            }
            Request::RevertEdits { run, first, last } => {
                let span = Target::Ops(history.ops_between(*run as RunId, *first, *last));
                history.flip(base, span, true);
            }
            Request::Undo(review) => _ = history.undo(base, *review),
            Request::Settle(Settlement { place, action, .. }) => {
                let [review, op] = numbers(place).collect::<Vec<_>>()[..] else { return Err("no such place".into()) };
                let action = match action {
                    Action::Keep => model::Action::Keep,
                    Action::Restore => model::Action::Restore,
                    Action::Remove => model::Action::Remove,
                };
                history.settle(base, review, op, action);
            }
        }
        Ok(())
    }

    fn receive(&mut self, peer: Peer, change: ChangeNo) -> Result<(), Refusal> {
        self.versions[peer].add(change);
        Ok(())
    }

    fn mirror(&mut self, from: Peer, to: Peer) {
        self.versions[to] = self.versions[from].clone();
    }

    fn text(&self, peer: Peer) -> String {
        self.view(peer).text()
    }

    fn passages(&self, peer: Peer, run: ChangeNo) -> Result<Vec<Passage>, Refusal> {
        let named = |passage: model::Passage| {
            let id = passage.ops.iter().map(|op| format!("{op} ")).collect();
            Passage { id, original: passage.original, written: passage.written }
        };
        Ok(self.history.passages(&self.view(peer), run as RunId).into_iter().map(named).collect())
    }

    fn kept(&self, peer: Peer, review: ChangeNo) -> Result<Vec<Kept>, Refusal> {
        let kept = self.history.kept(&self.view(peer), review);
        Ok(kept.into_iter().map(|it| Kept { range: it.range, text: it.text }).collect())
    }

    fn merged(&self, peer: Peer) -> Vec<Range<usize>> {
        self.history.merged(&self.view(peer))
    }

    fn preview(&self, peer: Peer, revert: &Revert) -> Result<Option<String>, Refusal> {
        let is_contested = self.history.is_contested(&self.view(peer), &target(revert));
        is_contested.then(|| self.text_after(peer, &Request::Revert(revert.clone()))).transpose()
    }

    fn places(&self, peer: Peer) -> Option<Vec<Kept>> {
        let places = self.history.places(&self.view(peer)).into_iter();
        Some(places.map(|(_, it)| Kept { range: it.range, text: it.text }).collect())
    }

    /// The model makes no promise of how a place will read, since its preview is the settlement itself.
    fn settlements(&self, peer: Peer) -> Vec<Settlement> {
        let mut all = Vec::new();
        for (review, kept) in self.history.places(&self.view(peer)) {
            let Some(place) = kept.passage.map(|op| format!("{review} {op}")) else { continue };
            let remove = (kept.kind == KeptKind::Stranded).then_some(Action::Remove);
            for action in [Action::Keep, Action::Restore].into_iter().chain(remove) {
                let settlement = Settlement { place: place.clone(), action, reads: String::new() };
                all.extend((!all.contains(&settlement)).then_some(settlement));
            }
        }
        all
    }
}
