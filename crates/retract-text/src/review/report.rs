//! What a revert or an undo leaves for its reviewer. Nothing is frozen: a report follows later edits.

use rustc_hash::FxHashMap;

use super::check::Mark;
use super::findings::{Filter, Findings};
use super::memo::Memo;
use super::meter::{affords, is_spent};
use super::reader::Reader;
use crate::anchor::short_digest;
use crate::checkout::{Standing, View};
use crate::local::{Op, RunIx, Target};
use crate::{ChangeId, Check, Document, Error, Kept, KeptKind, Report, RunId, Side, Spot, Why};

/// Followed by a run and a character's number, it names the attribute by which the first release settled a place.
const SETTLED: &str = "settled/";
/// Marked text is quoted up to this many characters.
pub(super) const LONGEST_QUOTE: u32 = 600;

/// Naming a mark, or the changes behind it, costs as much as reading this many characters.
pub(super) const NAME_STEPS: usize = 200;

/// A mark with its name, and who has settled it.
pub(super) struct Named<T> {
    pub id: String,
    pub settled_by: Option<String>,
    pub mark: T,
}

/// Some targets that one revert or undo names, and that all stand the same way.
pub(super) struct Subject {
    pub revert: Option<RunId>,
    pub targets: Vec<Target>,
    pub taken: bool,
}

/// The change that a mark is about, if that is no edit. All such marks are at the start of the text.
fn setting_of(mark: &Mark) -> Option<Op> {
    matches!(mark.why, Why::Renamed | Why::Shared | Why::Created).then(|| mark.by[0])
}

impl Document {
    /// What a revert leaves alone as things stand now. An undo's report is that of the revert it undoes.
    pub fn report(&self, revert: RunId) -> Result<Report, Error> {
        let (view, run) = (self.view(), self.view().find_revert(revert)?);
        let subjects = view.reported_by(run).into_iter().flat_map(|revert| view.subjects(revert));
        Ok(Report { outvoted: view.outvoted(run), ..Memo::new(view).report(subjects, Vec::new(), true) })
    }
}

impl<'v> Memo<'v> {
    /// The report on some subjects, with `loose` marks that no revert made. It holds the lines of one at a time.
    pub fn report(&'v self, subjects: impl Iterator<Item = Subject>, loose: Vec<Mark>, with_settled: bool) -> Report {
        let (view, mut filter, mut report) = (self.view, Filter::new(with_settled), Report::default());
        let (mut kept, mut check) = (Vec::new(), Vec::new());
        for Subject { revert, targets, taken } in subjects.take_while(|_| !is_spent()) {
            let reader = Reader::after_review(self, targets, taken);
            let Findings { kept: entries, check: marks, mut spots, left } = reader.findings(&mut filter);
            reader.add_outcomes(&mut spots, &left);
            report.spots.extend(spots.into_iter().map(|it| Spot { revert, ..it.spot }));
            kept.extend(entries);
            check.extend(marks);
        }
        for named in view.name_marks(loose, &mut filter) {
            report.spots.push(view.lone_spot(&named, Default::default()).spot);
            check.push(named);
        }
        if !affords(NAME_STEPS * (kept.len() + check.len())) {
            return report;
        }
        kept.sort_by_key(|it| (it.mark.at, it.mark.len.chars > 0, it.mark.part));
        check.sort_by_key(|it| (it.mark.at, it.mark.why));
        report.spots.sort_by_key(|spot| (spot.stake, spot.at));
        let changes =
            view.changes_of(kept.iter().flat_map(|it| &it.mark.by).chain(check.iter().flat_map(|it| &it.mark.by)));
        let by = |ops: &[Op]| ops.iter().map(|op| (view.author(*op).to_owned(), changes[op])).collect();
        for Named { id, settled_by, mark } in kept {
            let mut text = String::new();
            filter
                .longest
                .get(&id)
                .unwrap_or(&mark.slots)
                .iter()
                .for_each(|&slots| view.history.spell(slots, &mut text));
            report.kept.push(Kept { id, kind: mark.kind, text, at: mark.at, by: by(&mark.by), settled_by });
        }
        for Named { id, settled_by, mark } in check {
            let (text, Mark { why, at, len, .. }, by) = (view.quote(&mark), &mark, by(&mark.by));
            if mark.moved {
                let place = report.kept.partition_point(|it| it.at <= *at);
                report.kept.insert(place, Kept { id, kind: KeptKind::Stranded, text, at: *at, by, settled_by });
            } else {
                report.check.push(Check { id, why: *why, at: *at, len: *len, text, by, settled_by });
            }
        }
        report
    }
}

impl<'v> View<'v> {
    /// One for the targets that stand taken back, and one for the others.
    pub(super) fn subjects(self, revert: RunIx) -> impl Iterator<Item = Subject> {
        let (history, targets) = (self.history, self.selected_levels(revert).into_iter().map(|(target, _)| target));
        let edits = targets.filter(|&target| history.step_named(target).is_none());
        let (taken, restored): (Vec<u32>, Vec<u32>) = edits.partition(|&target| self.stands_reverted(target));
        [(taken, true), (restored, false)].into_iter().filter(|it| !it.0.is_empty()).map(move |(targets, taken)| {
            let undo = self.level_writer(targets[0]).filter(|_| !taken).map(|op| history.chain(op.chain).run);
            let targets = targets.iter().map(|&target| history.targets[target as usize].clone()).collect();
            Subject { revert: Some(history.run(undo.unwrap_or(revert)).id), targets, taken }
        })
    }

    /// The report on some targets that are only supposed to be taken back.
    pub(crate) fn supposed_report(self, targets: &[Target]) -> Report {
        let subject = Subject { revert: None, targets: targets.to_vec(), taken: true };
        Memo::new(self).report([subject].into_iter(), Vec::new(), true)
    }

    pub(super) fn quote(self, mark: &Mark) -> String {
        self.slice(mark.at.chars as usize..(mark.at.chars + mark.len.chars.min(LONGEST_QUOTE)) as usize)
    }

    /// Those that pass, in order.
    pub(super) fn name_marks(self, mut marks: Vec<Mark>, filter: &mut Filter) -> Vec<Named<Mark>> {
        marks.sort_by_key(|mark| (mark.at, mark.why, mark.moved, mark.len));
        marks.dedup_by_key(|mark| (mark.at, mark.why, mark.moved, setting_of(mark)));
        let named = marks.into_iter().take_while(|_| affords(NAME_STEPS)).map(|mark| self.name_mark(mark));
        named.filter(|it| filter.passes(it)).collect()
    }

    /// What nobody has read is named with its words, so that settling it does not settle what they become.
    fn name_mark(self, mut mark: Mark) -> Named<Mark> {
        let kind = if mark.moved { "moved".to_owned() } else { format!("{:?}", mark.why) };
        let mut id = format!("{kind}-{}", self.anchor_at(mark.at.chars, Side::Before)).to_lowercase();
        if matches!(mark.why, Why::Unread | Why::Merged | Why::Unauthorized) {
            let text = self.slice(mark.at.chars as usize..(mark.at + mark.len).chars as usize);
            id = format!("{id}-{:08x}", short_digest(text.as_bytes()));
        }
        if let Some(setting) = setting_of(&mark) {
            id = format!("{kind}-{}", self.history.run_of(setting.chain).id).to_lowercase();
        }
        mark.by = self.earliest(mark.by);
        Named { settled_by: self.settler(&id), id, mark }
    }

    /// The earliest settlement of a place that stands.
    pub(crate) fn settlement(self, place: &str) -> Option<Op> {
        let standing = self.history.settlements(place).iter().filter(|&&op| self.standing(op) == Standing::InEffect);
        standing.copied().min_by(|a, b| self.history.by_age(a, b))
    }

    pub(super) fn settler(self, place: &str) -> Option<String> {
        let (history, old_name) = (self.history, place.splitn(3, '-').take(2).collect::<Vec<_>>().join("-"));
        let by_attribute = || {
            history
                .latest_attributes
                .get(&format!("{SETTLED}{old_name}"))
                .map(|&(_, index)| &history.attributes[index as usize].1[..])
        };
        self.settlement(place).map(|op| self.author(op)).or_else(by_attribute).map(str::to_owned)
    }

    pub(super) fn author(self, op: Op) -> &'v str {
        &self.history.run_of(op.chain).opening.signature.author
    }

    /// The earliest of each author's operations, by author.
    pub(super) fn earliest(self, ops: impl IntoIterator<Item = Op>) -> Vec<Op> {
        let mut ops: Vec<Op> = ops.into_iter().collect();
        ops.sort_unstable();
        ops.dedup_by_key(|op| op.chain);
        ops.sort_by(|a, b| self.author(*a).cmp(self.author(*b)).then_with(|| self.history.by_age(a, b)));
        ops.dedup_by_key(|op| self.author(*op));
        ops
    }

    pub(super) fn authors(self, ops: impl IntoIterator<Item = Op>) -> Vec<String> {
        self.earliest(ops).into_iter().map(|op| self.author(op).to_owned()).collect()
    }

    /// The names of the changes that hold some operations. They are hashed in order, so each old block is hashed once.
    fn changes_of<'a>(self, ops: impl Iterator<Item = &'a Op>) -> FxHashMap<Op, ChangeId> {
        let mut ops: Vec<_> = ops.map(|&op| (self.history.lv(op), op)).collect();
        ops.sort_unstable();
        ops.dedup();
        ops.into_iter().map(|(lv, op)| (op, self.history.id(lv))).collect()
    }
}
