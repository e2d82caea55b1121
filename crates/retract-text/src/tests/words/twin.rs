//! The model as an origin of its own. It is given the requests alone, so it also checks placement, order and levels.

use retract_model::{History, Target, Version};

use crate::{ChangeId, Choice, RunId, Step};

pub struct Twin {
    history: History,
    replicas: [Version; 3],
    /// The engine's name for each of its changes but the first.
    names: Vec<ChangeId>,
}

fn typed(at: usize, delete: usize, insert: &str) -> retract_model::Step {
    retract_model::Step::Typed(retract_prose::Splice { at, delete, insert: insert.into() })
}

impl Twin {
    pub fn new(text: &str) -> Self {
        let (mut history, mut first) = (History::default(), Version::default());
        history.edit(&mut first, 0, &[typed(0, 0, text)]);
        Self { history, replicas: [(); 3].map(|()| first.clone()), names: Vec::new() }
    }

    fn find(&self, is_it: impl Fn(&ChangeId) -> bool) -> Option<usize> {
        Some(1 + self.names.iter().position(is_it)?)
    }

    fn between(&self, ends: [ChangeId; 2]) -> std::collections::BTreeSet<usize> {
        let [first, last] = ends.map(|id| self.find(|it| *it == id).expect("it is an edit"));
        self.history.ops_between(ends[0].run.0, first, last)
    }

    pub fn text(&self, who: usize) -> String {
        self.history.view(&self.replicas[who]).text()
    }

    pub fn take(&mut self, who: usize, id: ChangeId) {
        self.find(|it| *it == id).into_iter().for_each(|change| self.replicas[who].add(change));
    }

    pub fn edit(&mut self, who: usize, id: ChangeId, step: Step) {
        let step = match step {
            Step::Typed(splice) => typed(splice.at, splice.delete, splice.insert),
            Step::Move { at, len, to } => retract_model::Step::Move { at, len, to },
            other => unreachable!("no story has {other:?}"),
        };
        self.history.edit(&mut self.replicas[who], id.run.0, &[step]);
        self.names.push(id);
    }

    pub fn revert(&mut self, who: usize, id: ChangeId, run: RunId, ends: Option<[ChangeId; 2]>, choice: Choice) {
        let target = ends.map_or(Target::Run(run.0), |ends| Target::Ops(self.between(ends)));
        self.history.revert(&mut self.replicas[who], target, |_| match choice {
            Choice::Exact => retract_model::Choice::Exact,
            Choice::Keep => retract_model::Choice::Keep,
            Choice::Original => retract_model::Choice::Original,
        });
        self.names.push(id);
    }

    pub fn undo(&mut self, who: usize, id: ChangeId, review: RunId) {
        let change = self.find(|it| it.run == review).expect("it is a review");
        self.history.undo(&mut self.replicas[who], change);
        self.names.push(id);
    }

    pub fn ctrl_z(&mut self, who: usize, id: ChangeId, ends: [ChangeId; 2], redo: bool) {
        let target = Target::Own(self.between(ends));
        self.history.flip(&mut self.replicas[who], target, !redo);
        self.names.push(id);
    }
}
