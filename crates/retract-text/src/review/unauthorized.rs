//! Marks what edits and reverts did to the text, and the settings that were made, after their writer's access had ended. [`crate::stints`] says which those are.

use retract_prose::is_line_end;

use super::check::Mark;
use super::meter::{affords, is_spent};
use super::scene::{Scene, Touched};
use super::window::size_at;
use crate::Why;
use crate::change::Role;
use crate::checkout::{Standing, View};
use crate::local::{Effect, Link, Op, Ops, RunIx, Target};

/// A mark takes in the rest of a word, and joins the next on its line, within this many characters.
const REACH: u32 = 40;

/// Finding what has lapsed of a stint costs as much as reading this many characters.
const STINT_STEPS: usize = 200;

/// The start and the end of some of the present text, and the operation that changed it.
type Trace = (u32, u32, Op);

impl View<'_> {
    pub(super) fn unauthorized(self) -> Vec<Mark> {
        let (history, mut traces, mut settings) = (self.history, Vec::new(), Vec::new());
        for run in history.lapsed_runs().into_iter().take_while(|_| !is_spent()) {
            let edits = Ops::normalize(
                history.stints(run).iter().take_while(|_| affords(STINT_STEPS)).flat_map(|stint| stint.lapsed(history)),
            );
            if edits.is_empty() {
                continue;
            }
            let opening = history.opening(run);
            if history.run(run).opening.role == Role::Attributes {
                settings.extend(history.setting(run).map(|why| Mark::new(why, Default::default(), vec![opening])));
                continue;
            }
            if !history.chain(opening.chain).edits_text {
                let decided = Scene::new(self, self.decided_by(run), None);
                traces.extend(decided.traces(|_| true).into_iter().map(|(start, end, _)| (start, end, opening)));
            }
            traces.extend(self.traces_of(Target { run, edits, own: false }));
        }
        settings.sort_by(|a, b| history.by_age(&a.by[0], &b.by[0]));
        self.marks_at(traces, Why::Unauthorized).into_iter().chain(settings).collect()
    }

    /// Where some edits that are in effect have written or deleted.
    pub(super) fn traces_of(self, edits: Target) -> Vec<Trace> {
        let own = Scene::new(self, vec![edits], Some(Standing::InEffect));
        own.traces(|one| if one.stretch.visible { one.wrote } else { !one.wrote })
    }

    pub(super) fn marks_at(self, mut traces: Vec<Trace>, why: Why) -> Vec<Mark> {
        traces.sort_unstable();
        let mut joined: Vec<(u32, u32, Vec<Op>)> = Vec::new();
        for (start, end, by) in traces {
            let is_near = |last: u32| {
                let gap = start.saturating_sub(last);
                gap <= REACH && !self.chars_from(last, true).take(gap as usize).any(is_line_end)
            };
            match joined.last_mut().filter(|last| is_near(last.1)) {
                Some(last) => (last.1, _) = (last.1.max(end), last.2.push(by)),
                None => joined.push((start, end, vec![by])),
            }
        }
        let word = |from, forward| {
            self.chars_from(from, forward).take(REACH as usize / 2).take_while(|c| !c.is_whitespace()).count() as u32
        };
        let mark = |(start, end, by)| {
            let rest =
                |edge, forward: bool| if start == end || word(edge, !forward) > 0 { word(edge, forward) } else { 0 };
            let [start, end] = [start - rest(start, false), end + rest(end, true)].map(|offset| size_at(self, offset));
            Mark::new(why, (start, end - start), by)
        };
        joined.into_iter().map(mark).collect()
    }

    /// The edits that stand as a revert, an undo or a settlement has decided.
    fn decided_by(self, run: RunIx) -> Vec<Target> {
        let (history, chain, mut targets) = (self.history, self.history.opening(run).chain, Vec::new());
        history.chain(chain).each_effect(history.chain(chain).numbers::<true>(), |seq, effect| match effect {
            Effect::Level { target, level } if self.level(target) == level => targets.push(target),
            Effect::Target(Link::Spares, target) if self.standing(Op { chain, seq }) == Standing::InEffect => {
                targets.push(target);
            }
            _ => {}
        });
        let steps = Vec::from_iter(targets.iter().filter_map(|&target| history.step_named(target)));
        targets.extend(steps.into_iter().flat_map(|step| history.targets_beneath(step)));
        targets.sort_unstable();
        targets.dedup();
        targets.into_iter().map(|target| history.targets[target as usize].clone()).collect()
    }
}

impl Scene<'_> {
    /// Where the edits' moves are, and those of their stretches that pass a test.
    fn traces(&self, counts: impl Fn(&Touched) -> bool) -> Vec<Trace> {
        let (view, mut traces) = (self.view, Vec::new());
        for one in self.touched.iter().filter(|one| counts(one)) {
            let behind =
                self.scope.edits_behind(view, one).into_iter().map(|ops| Op { chain: ops.chain, seq: ops.start });
            traces.extend(behind.map(|op| (one.at.chars, one.end(), op)));
        }
        for one in self.scope.edits.ops.iter().flat_map(|&ops| view.moves_of(ops)) {
            let ((at, len), _) = view.ends_of(&one);
            traces.push((at.chars, (at + len).chars, one.op));
        }
        traces
    }
}
