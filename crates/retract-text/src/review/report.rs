//! What a revert or an undo leaves for its reviewer. Nothing is frozen: a report follows later edits.

use std::cell::LazyCell;

use retract_prose::is_letter;
use rustc_hash::{FxHashMap, FxHashSet};

use super::check::Mark;
use super::choices::{chosen_edits, overlaps};
use super::kept::Entry;
use super::lens::Past;
use super::merged::Sieve;
use super::meter::{affords, is_spent};
use super::recalled::{Nearby, Source};
use super::scene::{Scene, Zone};
use super::survey::Survey;
use super::whole_words::LONGEST_WORD;
use super::window::size_at;
use crate::anchor::short_digest;
use crate::checkout::{MarkKind, OpSet, Standing, View};
use crate::local::{Link, Op, Ops, RunIx, Slot, Slots, Target};
use crate::{Check, Choice, Document, Error, Kept, KeptKind, Outvoted, Report, RunId, Side, Size, Why};

/// Followed by a run and a character's number, it names the attribute by which the first release settled a place.
const SETTLED: &str = "settled/";
/// Marked text is quoted up to this many characters.
pub(super) const LONGEST_QUOTE: u32 = 600;

/// Naming a mark, or the changes behind it, costs as much as reading this many characters.
const NAME_STEPS: usize = 200;

/// A mark with its name, and who has settled it.
#[derive(Clone)]
pub(super) struct Named<T> {
    pub id: String,
    pub settled_by: Option<String>,
    pub mark: T,
}

/// All that is to be said about one scene, in document order.
pub(super) struct Findings<'v> {
    pub survey: Survey<'v>,
    pub revert: Option<RunId>,
    pub kept: Vec<Named<Entry>>,
    pub check: Vec<Named<Mark>>,
    /// What its report lists as staying or staying away, whatever of that `places` leaves out.
    pub told: Vec<Slots>,
    pub source: Source,
}

/// Places and marks that belong to no revert.
pub(super) type Loose = (Vec<Named<Entry>>, Vec<Named<Mark>>);

impl Document {
    /// What a revert leaves alone as things stand now. An undo's report is that of the revert it undoes.
    pub fn report(&self, revert: RunId) -> Result<Report, Error> {
        let (view, run) = (self.view(), self.view().find_revert(revert)?);
        let past = Past::new(view);
        let findings = view.reported_by(run).into_iter().flat_map(|revert| view.findings(&past, revert));
        Ok(Report { outvoted: view.outvoted(run), ..view.report(findings, |_| Loose::default(), |_| true) })
    }
}

impl<'v> View<'v> {
    /// One for the targets that stand taken back, and one for the others.
    pub(super) fn findings(self, past: &Past<'v>, revert: RunIx) -> Vec<Findings<'v>> {
        let history = self.history;
        let mut targets: Vec<u32> = self.selected_levels(revert).into_iter().map(|(target, _)| target).collect();
        targets.retain(|&target| history.chain(history.opening(history.targets[target as usize].run).chain).edits_text);
        let (taken, restored): (Vec<u32>, _) = targets.into_iter().partition(|&target| self.stands_reverted(target));
        let find = |(targets, standing): (Vec<u32>, _)| {
            let named = targets.iter().map(|&target| history.targets[target as usize].clone()).collect();
            let mut scene = Scene::new(self, named, Some(standing));
            scene.past = past.for_other_edits();
            for &own in &targets {
                let is_odd = |&target: &u32| self.level(target) % 2 == 1;
                let others = history.run(history.targets[own as usize].run).targets.iter().copied();
                let holders = others.filter(|it| if is_odd(&own) == scene.taken { *it == own } else { is_odd(it) });
                let writes = holders
                    .flat_map(|it| history.uses(it).levels.iter().filter(move |write| write.1 == self.level(it)));
                scene.deciders.extend(writes.map(|&(op, _)| op));
            }
            scene.deciders.sort_unstable();
            scene.deciders.dedup();
            Findings::new(scene, Some(history.run(revert).id))
        };
        let both = [(taken, Standing::Reverted), (restored, Standing::InEffect)];
        both.into_iter().filter(|(targets, _)| !targets.is_empty()).map(find).collect()
    }

    /// The report on some targets that are only supposed to be taken back.
    /// It is kept for their revert if that supposal `is_alone`.
    pub(crate) fn supposed_report(self, targets: &[Target], is_alone: bool) -> Report {
        let scene = Scene::new(self, targets.to_vec(), Some(Standing::Reverted));
        let findings = if is_alone { Findings::new(scene, None) } else { Findings::surveying(scene, None, false) };
        self.report([findings], |_| Loose::default(), |_| true)
    }

    /// Puts findings together, with what is `loose` beside the slots that they have told of. Of marks with one name, the
    /// first counts. It holds one of the findings at a time.
    pub(super) fn report(
        self,
        all: impl IntoIterator<Item = Findings<'v>>,
        loose: impl FnOnce(OpSet) -> Loose,
        wanted: impl Fn(&Option<String>) -> bool,
    ) -> Report {
        let (mut seen, mut report, mut told) = (FxHashSet::default(), Report::default(), Vec::new());
        let (mut kept, mut check, mut indexes) =
            (Vec::<Named<Entry>>::new(), Vec::new(), rustc_hash::FxHashMap::default());
        for mut findings in all {
            let mut is_new = |id: &String, settled_by: &_| wanted(settled_by) && seen.insert(id.clone());
            let own_kept: Vec<bool> = findings.kept.iter().map(|it| is_new(&it.id, &it.settled_by)).collect();
            findings.check.retain(|it| is_new(&it.id, &it.settled_by));
            let entries = findings.kept.iter().zip(&own_kept).filter_map(|(it, own)| own.then_some(it));
            report
                .spots
                .extend(findings.spots(&entries.collect::<Vec<_>>(), &findings.check.iter().collect::<Vec<_>>()));
            for (entry, is_own) in findings.kept.into_iter().zip(own_kept) {
                if is_own {
                    indexes.insert(entry.id.clone(), kept.len());
                    kept.push(entry);
                } else if let Some(&index) = indexes.get(&entry.id).filter(|_| entry.mark.kind == KeptKind::NotRestored)
                {
                    // More may stay away there for this revert than for the first.
                    let slots = &mut kept[index].mark.slots;
                    let known = OpSet::of_slots(slots.iter().copied());
                    slots.extend(entry.mark.slots.iter().flat_map(|&it| known.others(it)));
                    slots.sort_by_cached_key(|it| self.order(self.point_before(it.first())));
                }
            }
            check.extend(findings.check);
            told.extend(findings.told);
        }
        let (untold, loose) = loose(OpSet::of_slots(told));
        for entry in untold.into_iter().filter(|it| wanted(&it.settled_by) && seen.insert(it.id.clone())) {
            report.spots.push(self.untold_spot(&entry));
            kept.push(entry);
        }
        for mark in loose.into_iter().filter(|it| wanted(&it.settled_by) && seen.insert(it.id.clone())) {
            report.spots.push(self.lone_spot(&mark, None));
            check.push(mark);
        }
        if !affords(NAME_STEPS * (kept.len() + check.len())) {
            return report;
        }
        kept.sort_by_key(|it| it.mark.at);
        check.sort_by_key(|it| (it.mark.at, it.mark.why));
        report.spots.sort_by_key(|spot| (spot.stake, spot.at));
        let changes = self
            .changes_of(kept.iter().flat_map(|it| &it.mark.by).chain(check.iter().flat_map(|it| &it.mark.by)).copied());
        let by = |ops: &[Op]| ops.iter().map(|op| (self.author(*op).to_owned(), changes[op])).collect();
        for Named { id, settled_by, mark } in kept {
            let mut text = String::new();
            mark.slots.iter().for_each(|&slots| self.history.spell(slots, &mut text));
            let at = self.stem_of(&mark).unwrap_or(mark.at);
            report.kept.push(Kept { id, kind: mark.kind, text, at, by: by(&mark.by), settled_by });
        }
        report.kept.sort_by_key(|it| it.at);
        for Named { id, settled_by, mark } in check {
            let (text, Mark { why, at, len, .. }, by) = (self.quote(&mark), &mark, by(&mark.by));
            if mark.moved {
                let place = report.kept.partition_point(|it| it.at <= *at);
                report.kept.insert(place, Kept { id, kind: KeptKind::Stranded, text, at: *at, by, settled_by });
            } else {
                report.check.push(Check { id, why: *why, at: *at, len: *len, text, by, settled_by });
            }
        }
        report
    }

    /// For an ending or a hyphen that stays away, the end of the word that it was put to. Other text may lie between.
    fn stem_of(self, entry: &Entry) -> Option<Size> {
        let (history, first) = (self.history, entry.slots[0].first());
        let origins = |slot: Slot| history.chain(slot.chain).origins(slot.chain, slot.n);
        let shows = |slot: Slot| self.fragment(self.point_before(slot).at).visible();
        let c = history.char(first);
        (entry.kind == KeptKind::NotRestored && (c == '-' || is_letter(c))).then_some(())?;
        let left = origins(first).left.filter(|_| c == '-' || !origins(first).replaces);
        // Its writer may have deleted what lay between.
        let is_passed = |slot: Slot| {
            let mut deleters =
                self.marks().of_kind(self.fragment(self.point_before(slot).at).marks(), slot.n, MarkKind::Delete);
            deleters.any(|op| history.chain(op.chain).run == history.chain(first.chain).run)
        };
        let stem =
            std::iter::successors(left, |&slot| origins(slot).left).take(LONGEST_WORD).find(|&it| !is_passed(it))?;
        (is_letter(history.char(stem)) && shows(stem)).then(|| self.offset_of(self.point_after(stem)))
    }

    pub(super) fn quote(self, mark: &Mark) -> String {
        self.slice(mark.at.chars as usize..(mark.at.chars + mark.len.chars.min(LONGEST_QUOTE)) as usize)
    }

    /// What nobody has read is named with its words, so that settling it does not settle what they become.
    pub(super) fn name_mark(self, mut mark: Mark) -> Named<Mark> {
        let kind = match (mark.moved, mark.why) {
            (true, Why::Unread) => "left".to_owned(),
            (true, _) => "moved".to_owned(),
            (false, why) => format!("{why:?}"),
        };
        let mut id = format!("{kind}-{}", self.anchor_at(mark.at.chars, Side::Before)).to_lowercase();
        if matches!(mark.why, Why::Unread | Why::Merged | Why::Unauthorized | Why::Repeated) {
            let text = self.slice(mark.at.chars as usize..(mark.at + mark.len).chars as usize);
            id = format!("{id}-{:08x}", short_digest(text.as_bytes()));
        }
        if matches!(mark.why, Why::Renamed | Why::Shared | Why::Created) {
            id = format!("{kind}-{}", self.history.run_of(mark.by[0].chain).id).to_lowercase();
        }
        mark.by = self.earliest(mark.by);
        Named { settled_by: self.settler(&id), id, mark }
    }

    /// The earliest settlement of a place that stands.
    pub(super) fn settlement(self, place: &str) -> Option<Op> {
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

    /// The choices of a revert or a settlement that concurrent ones have beaten.
    fn outvoted(self, revert: RunIx) -> Vec<Outvoted> {
        let (history, opening) = (self.history, self.history.opening(revert));
        let lost = |edits: u32, chosen, rival: Op| {
            let is_its_keep = |op: &Op| {
                let keep =
                    chosen_edits(history, *op).filter(|(link, _)| *link == Link::Spares && op.chain == rival.chain);
                keep.is_some_and(|(_, it)| {
                    overlaps(&history.targets[it as usize].edits, &history.targets[edits as usize].edits)
                })
            };
            let keeps = history.choices(history.targets[edits as usize].run).iter().any(is_its_keep);
            let stands = if keeps { Choice::Keep } else { Choice::Exact };
            let passage = history.passage_id(&history.targets[edits as usize].edits);
            Outvoted { passage, chosen, stands, by: history.run_of(rival.chain).id }
        };
        let ops = history.chain(opening.chain).numbers::<true>().map(|seq| Op { seq, ..opening });
        let own: Vec<_> = ops.filter_map(|op| Some((op, chosen_edits(history, op)?))).collect();
        let originals = own.iter().filter(|(_, (link, _))| *link == Link::Original);
        let mut outvoted: Vec<Outvoted> = originals
            .filter_map(|&(op, (_, edits))| Some(lost(edits, Choice::Original, self.outvoter(history, op, edits)?)))
            .collect();
        let chosen =
            Ops::normalize(own.iter().flat_map(|(_, (_, edits))| &history.targets[*edits as usize].edits).copied());
        for (target, _) in self.selected_levels(revert).into_iter().filter(|(_, level)| level % 2 == 1) {
            let target = &history.targets[target as usize];
            for &rival in history.choices(target.run).iter().filter(|rival| rival.chain != opening.chain) {
                let Some((Link::Spares, edits)) = chosen_edits(history, rival) else { continue };
                let spared = &history.targets[edits as usize].edits;
                let is_exact =
                    (target.edits.is_empty() || overlaps(&target.edits, spared)) && !overlaps(&chosen, spared);
                if is_exact && self.standing(rival) == Standing::InEffect && history.are_concurrent(rival, opening) {
                    outvoted.push(lost(edits, Choice::Exact, rival));
                }
            }
        }
        outvoted.sort_by(|a, b| (&a.passage, a.by).cmp(&(&b.passage, b.by)));
        outvoted.dedup_by(|a, b| a.passage == b.passage);
        outvoted
    }
}

impl<'v> Findings<'v> {
    fn new(mut scene: Scene<'v>, revert: Option<RunId>) -> Self {
        let Some(kept) = scene.recall(revert.is_none()) else { return Self::surveying(scene, revert, true) };
        let nearby = kept.1.nearby.clone();
        if let Some(is_long) = nearby.trimmed {
            scene.trim(is_long);
        }
        // The spots of such marks need a survey.
        if !scene.displaced().is_empty() {
            return Self::surveying(scene.untrimmed(), revert, false);
        }
        Self::of(Survey::empty(scene), revert, (nearby, Vec::new()), Source::Shelf(kept))
    }

    /// The same findings, with their survey.
    pub fn afresh(&self) -> Self {
        Self::surveying(self.survey.scene.untrimmed(), self.revert, true)
    }

    fn surveying(scene: Scene<'v>, revert: Option<RunId>, may_be_kept: bool) -> Self {
        let (view, departures) = (scene.view, scene.departures());
        let departs = |_: &Scene, zone: &Zone| {
            let next = departures.get(departures.partition_point(|entry| entry.at.chars < zone.text.start));
            next.is_some_and(|entry| entry.at.chars <= zone.text.end)
        };
        let survey = Survey::noisy(scene, departs);
        if is_spent() {
            return Self {
                survey,
                revert,
                kept: Vec::new(),
                check: Vec::new(),
                told: Vec::new(),
                source: Source::Survey(None),
            };
        }
        // Tracing passages cuts the stretches, and so numbers them anew.
        let nearby = survey.nearby(if departures.is_empty() { departures } else { survey.scene.departures() });
        let unread = survey.unread.iter().map(|text| {
            let [start, end] = [text.start, text.end].map(|offset| size_at(view, offset));
            Mark::new(Why::Unread, (start, end - start), Vec::new())
        });
        let displaced = Vec::from_iter(unread.chain(survey.scene.displaced()));
        let source = Source::Survey((may_be_kept && displaced.is_empty()).then(|| nearby.clone()));
        Self::of(survey, revert, (nearby, displaced), source)
    }

    /// Adds the breaks at a distance, and puts all in order.
    fn of(survey: Survey<'v>, revert: Option<RunId>, (nearby, displaced): (Nearby, Vec<Mark>), source: Source) -> Self {
        let (view, mut kept, mut check) = (survey.scene.view, nearby.kept, survey.scene.breaks(&nearby.cut));
        let copies = check.len();
        kept.retain(|entry| {
            let Some(mark) = survey.scene.pasted(&entry.mark) else { return true };
            let meets = |it: &Mark| it.why == Why::Copied && it.at < mark.at + mark.len && mark.at < it.at + it.len;
            if !check[..copies].iter().any(meets) {
                check.push(mark);
            }
            false
        });
        check.extend(displaced.into_iter().chain(nearby.check));
        if !affords(NAME_STEPS * check.len()) {
            (kept, check) = Default::default();
        }
        kept.sort_by_cached_key(|it| (it.mark.at, view.order(view.point_before(it.mark.slots[0].first()))));
        for Named { id, settled_by, mark } in &mut kept {
            (*settled_by, mark.by) =
                (view.settler(id).or(settled_by.take()), view.earliest(std::mem::take(&mut mark.by)));
        }
        check.sort_by_key(|mark| (mark.at, mark.why, mark.len));
        check.dedup_by_key(|mark| (mark.at, mark.why));
        let told = kept.iter().flat_map(|it| it.mark.departing()).collect();
        Self { survey, revert, kept, check: check.into_iter().map(|it| view.name_mark(it)).collect(), told, source }
    }
}

impl Scene<'_> {
    /// The marks for text that moves or headings have left out of place.
    fn displaced(&self) -> Vec<Mark> {
        [self.move_marks(), self.emptied_by_moves(), self.under_other_headings()].concat()
    }
}

impl Survey<'_> {
    /// `kept` are its scene's departures.
    fn nearby(&self, mut kept: Vec<Entry>) -> Nearby {
        let (view, sieve, mut check) = (self.scene.view, LazyCell::new(|| Sieve::of(&self.scene)), Vec::new());
        for window in self.windows.iter().take_while(|_| !is_spent()) {
            let later = self.later_cells(window);
            kept.extend(self.stranded(window, &later));
            check.extend(self.marks(&sieve, &window.0, &later));
        }
        if !affords(NAME_STEPS * kept.len()) {
            return Nearby::default();
        }
        let restored = self.restored();
        let name = |entry: Entry| {
            let id = view.history.anchor(entry.slots[0].first(), Side::Before).to_string();
            let choice = self.passage_of(entry.part).and_then(|passage| restored.get(&passage));
            // Stranded words are listed only if they were typed without the outcome in view, and they outlive `original`.
            let decider = self.decider(&entry.by, choice.copied()).filter(|_| entry.kind != KeptKind::Stranded);
            Named { id, settled_by: decider.map(|op| view.author(op).to_owned()), mark: entry }
        };
        Nearby {
            kept: kept.into_iter().map(name).collect(),
            check,
            cut: self.cut_sentences(),
            trimmed: self.scene.trimmed,
        }
    }

    /// The passages for which the choice `original` stands, each with the latest such.
    fn restored(&self) -> FxHashMap<usize, Op> {
        let (view, history) = (self.scene.view, self.scene.view.history);
        let choices = self.scene.scope.runs.keys().flat_map(|&run| history.choices(run));
        let mut choices: Vec<Op> = choices.copied().filter(|&op| view.standing(op) == Standing::InEffect).collect();
        choices.sort_by(|a, b| history.by_age(a, b));
        let passages = self.passages.iter().enumerate().filter(|_| !choices.is_empty());
        let mut edits: Vec<(Ops, usize)> =
            passages.flat_map(|(index, it)| it.edits.iter().map(move |&ops| (ops, index))).collect();
        edits.sort_unstable();
        let mut restored = FxHashMap::default();
        for choice in choices {
            let chosen = chosen_edits(history, choice).filter(|_| !history.is_removal(choice));
            let Some((Link::Original, target)) = chosen else { continue };
            for ops in &history.targets[target as usize].edits {
                let from = edits.partition_point(|(it, _)| (it.chain, it.end) <= (ops.chain, ops.start));
                restored.extend(
                    edits[from..].iter().take_while(|(it, _)| it.overlap(*ops) > 0).map(|&(_, index)| (index, choice)),
                );
            }
        }
        restored
    }

    /// Whoever has decided a place without settling it: they made it with the revert in view, or chose `original` with
    /// it in view.
    fn decider(&self, by: &[Op], choice: Option<Op>) -> Option<Op> {
        let scene = &self.scene;
        let edits = || by.iter().copied().filter(|&op| !scene.is_choice(op));
        let own =
            edits().all(|op| scene.is_aware(op)).then(|| scene.view.earliest(by.iter().copied()).first().copied());
        own.flatten().or(choice.filter(|&choice| edits().all(|op| scene.past.saw(choice, op))))
    }
}
