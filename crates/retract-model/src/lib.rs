#![doc = include_str!("../README.md")]

mod choices;
mod edits;
mod holds;
mod keys;
mod levels;
mod meetings;
mod moves;
mod order;
mod place;
pub mod record;
mod report;
mod sites;
mod spelling;
mod view;

use std::cell::RefCell;
use std::rc::Rc;

pub use choices::{Action, Choice};
pub use levels::Target;
pub use report::{Kept, KeptKind, Passage};
use retract_prose::{Difference, Splice, Styles, compare, sentences};
pub use view::{Standing, View};

/// Any number that a run's changes share. Of two that tie, the smaller comes first.
pub type RunId = u64;
pub type ChangeId = usize;
/// One step of a change.
pub type OpId = usize;
/// One typed character, or one marker of a move.
pub type SlotId = usize;
/// That a step wrote a slot, deleted it or mended it.
pub type Mark = (OpId, SlotId);

/// The changes that a replica holds.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Version(Vec<bool>);

impl Version {
    pub fn has(&self, change: ChangeId) -> bool {
        self.0.get(change) == Some(&true)
    }

    pub fn add(&mut self, change: ChangeId) {
        self.0.resize(self.0.len().max(change + 1), false);
        self.0[change] = true;
    }
}

/// One step of an edit, in offsets into the text that the step before it left.
#[derive(Clone, Debug)]
pub enum Step {
    /// A key, a paste, a cut, or an agent's splice.
    Typed(Splice),
    /// An agent's version of the whole text, of which it owns what differs.
    Whole(String, Styles),
    Move {
        at: usize,
        len: usize,
        to: usize,
    },
}

#[derive(Clone, Copy, Default, PartialEq)]
pub enum How {
    #[default]
    Typed,
    Compared,
    Pasted,
    Restyled,
    Moved,
}

#[derive(Clone)]
struct Change {
    /// Its Lamport time.
    time: usize,
    base: Version,
    review: Option<levels::Review>,
}

#[derive(Clone, Default)]
struct Op {
    run: RunId,
    change: ChangeId,
    /// Its Lamport time, and its run's step before it.
    time: usize,
    follows: Option<OpId>,
    how: How,
    wrote: Vec<SlotId>,
    deleted: Vec<SlotId>,
    moved: Option<moves::Moved>,
    half: Option<moves::Half>,
    /// The slots that a long paste has supplied.
    supplies: Vec<SlotId>,
    /// All that follows is derived from the fields above and from this.
    seen: Rc<View>,
    key: Rc<keys::Key>,
    /// Its keys in a row, which end with this step.
    row: Vec<OpId>,
}

#[derive(Clone, Copy, PartialEq)]
enum Form {
    Text,
    /// A space that only parted these two slots, until someone typed beside it.
    Soft([SlotId; 2]),
    /// Where moved lines, or sentences, open, close or arrive.
    Marker {
        opens: bool,
        by_lines: bool,
    },
}

#[derive(Clone)]
struct Slot {
    letter: char,
    form: Form,
    writer: OpId,
    deleters: Vec<OpId>,
    /// The steps that typed it again in a mend, each with the deleter that it cancels.
    menders: Vec<[OpId; 2]>,
    /// It was pasted as another style of this slot, or added to that, and goes with its writer.
    styles: Option<SlotId>,
    lean: retract_prose::placing::Lean,
    /// Its left and right children in Fugue's tree.
    children: [Vec<SlotId>; 2],
}

/// The changes of all replicas. A replica is a [`Version`] of them.
#[derive(Clone, Default)]
pub struct History {
    changes: Vec<Change>,
    ops: Vec<Op>,
    slots: Vec<Slot>,
    /// The children of the tree's root.
    roots: Vec<SlotId>,
    /// For the markers of a [`record`]: whether their step is in effect now, and the cut that it pastes.
    stops: std::collections::BTreeMap<OpId, (bool, Option<OpId>)>,
    /// The latest views. They only save time.
    views: RefCell<Vec<Rc<View>>>,
}

impl History {
    fn add_change(&mut self, base: &mut Version, review: Option<levels::Review>) -> ChangeId {
        let known = self.changes.iter().enumerate().filter(|(id, _)| base.has(*id));
        let time = known.map(|(_, change)| change.time + 1).max().unwrap_or(0);
        self.changes.push(Change { time, base: base.clone(), review });
        base.add(self.changes.len() - 1);
        self.changes.len() - 1
    }

    fn add_op(&mut self, run: RunId, how: How, seen: Rc<View>) -> OpId {
        let (id, change) = (self.ops.len(), self.changes.len() - 1);
        let (time, follows) = (self.changes[change].time, (0..id).rfind(|&it| seen.has(it) && self.ops[it].run == run));
        self.ops.push(Op { run, change, time, follows, how, seen, row: vec![id], ..Op::default() });
        id
    }

    /// Orders all steps alike on every replica, each after those that it saw.
    fn age(&self, op: OpId) -> (usize, RunId, OpId) {
        (self.ops[op].time, self.ops[op].run, op)
    }

    fn saw(&self, later: OpId, earlier: OpId) -> bool {
        earlier <= later && (self.ops[later].change == self.ops[earlier].change)
            || self.changes[self.ops[later].change].base.has(self.ops[earlier].change)
    }

    fn raced(&self, one: OpId, other: OpId) -> bool {
        !self.saw(one, other) && !self.saw(other, one)
    }

    /// Makes an edit on a replica, which then holds it. The first text is an edit like any other.
    pub fn edit(&mut self, base: &mut Version, run: RunId, steps: &[Step]) -> ChangeId {
        let change = self.add_change(base, None);
        for step in steps {
            match step {
                Step::Typed(splice) => self.typed(base, run, splice),
                Step::Whole(text, styles) => {
                    let differences = compare(&self.view(base).text(), text, *styles);
                    self.compared(base, run, differences, How::Compared);
                }
                Step::Move { at, len, to } => self.move_text(base, run, *at..at + len, *to),
            }
        }
        change
    }

    /// A paste within one sentence is typing. A longer one is compared with what it replaces.
    fn typed(&mut self, base: &Version, run: RunId, splice: &Splice) {
        let seen = self.view(base);
        let (text, new): (Vec<char>, Vec<char>) = (seen.text().chars().collect(), splice.insert.chars().collect());
        let is_long = |text: &[char]| sentences(text).nth(1).is_some();
        if is_long(&text[splice.at..splice.at + splice.delete]) && retract_prose::values(&new).nth(1).is_some() {
            let wanted = retract_prose::apply(&seen.text(), std::slice::from_ref(splice));
            self.compared(base, run, compare(&seen.text(), &wanted, Styles::Take), How::Pasted);
        } else if let Some(end) = splice.insert.find(' ').filter(|&end| {
            end > 0 && spelling::is_joined(&text[..splice.at], &text[splice.at..splice.at + splice.delete])
        }) {
            // The rest of a word comes first, since it may be a mend.
            let (head, rest) = splice.insert.split_at(end);
            self.splice(seen, run, &Splice { insert: head.into(), ..splice.clone() }, How::Typed);
            let rest = Splice { at: splice.at + head.chars().count(), delete: 0, insert: rest.into() };
            self.splice(self.view(base), run, &rest, How::Typed);
        } else if !self.completes_move(base, &seen, run, splice) {
            self.splice(seen, run, splice, How::Typed);
        }
    }

    fn compared(&mut self, base: &Version, run: RunId, differences: Vec<Difference>, how: How) {
        for difference in differences {
            match difference {
                Difference::Splice(splice) if self.completes_move(base, &self.view(base), run, &splice) => {}
                Difference::Splice(splice) => self.splice(self.view(base), run, &splice, how),
                Difference::Restyle(splice) => self.splice(self.view(base), run, &splice, How::Restyled),
                Difference::Move { at, len, to } => self.move_text(base, run, at..at + len, to),
            }
        }
    }
}
