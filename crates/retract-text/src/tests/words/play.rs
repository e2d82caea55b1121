//! Plays a story on up to three replicas, and checks them after each change.

use fastrand::Rng;

use super::story::{Act, Story, Way};
use super::twin::Twin;
use crate::tests::replica::{created, signed};
use crate::words::spelling::is_stop;
use crate::{
    Action, Change, ChangeId, Choice, Choices, Document, Edit, Error, OwnUndo, Patches, Received, RunId, Selection,
    Splice, Step, Unit, Version, Written,
};

/// What kind of check failed, and how.
pub type Fault = (&'static str, String);

fn expect(kind: &'static str, text: &str, wanted: &str) -> Result<(), Fault> {
    if text == wanted { Ok(()) } else { Err((kind, format!("it reads {text:?}, and not {wanted:?}"))) }
}

#[derive(Clone)]
struct Writer {
    document: Document,
    /// The text as its patches have left it.
    mirror: Vec<char>,
    run: Option<usize>,
    caret: usize,
}

impl Writer {
    /// `versions` has what one reading of the whole document gives in each.
    fn follow(&mut self, patches: &Patches, versions: &mut Vec<(Version, String)>) -> Result<(), Fault> {
        for patch in patches {
            let at = patch.at.chars as usize;
            self.mirror.splice(at..at + patch.delete.chars as usize, patch.insert.chars());
        }
        let text = self.document.text();
        expect("patches", &String::from_iter(&self.mirror), &text)?;
        let version = self.document.version();
        let at = versions.iter().position(|it| it.0 == version).unwrap_or_else(|| {
            versions.push((version, self.document.view().text_by_one_reading()));
            versions.len() - 1
        });
        expect("regions", &text, &versions[at].1)
    }
}

pub struct Play {
    first: Writer,
    writers: Vec<Writer>,
    runs: Vec<(RunId, Vec<ChangeId>)>,
    reviews: Vec<RunId>,
    /// Each revert's run and span.
    reverted: Vec<(usize, Option<[usize; 2]>)>,
    versions: Vec<(Version, String)>,
    /// The model as an origin of its own, for as long as it is compared.
    twin: Option<Twin>,
    pub log: String,
}

impl Play {
    pub fn new(story: &Story, compares_origins: bool) -> Self {
        let first =
            Writer { document: created(&story.text), mirror: story.text.chars().collect(), run: None, caret: 0 };
        let ((runs, reviews, reverted, versions), twin) =
            (Default::default(), compares_origins.then(|| Twin::new(&story.text)));
        Self {
            writers: vec![first.clone(); story.replicas],
            first,
            runs,
            reviews,
            reverted,
            versions,
            twin,
            log: format!("{:?}", story.text),
        }
    }

    pub fn run(&mut self, story: &Story) -> Result<(), Fault> {
        story.acts.iter().try_for_each(|(who, act)| self.act(*who, act))?;
        let (others, mut behind) = (1..self.writers.len(), self.writers[0].document.clone());
        others
            .clone()
            .map(|it| (0, it))
            .chain(others.map(|it| (it, 0)))
            .try_for_each(|(who, from)| self.pull(who, from, usize::MAX))?;
        let (all, mut rng) = (&self.writers[0].document, Rng::with_seed(0));
        all.compare_rules().map_err(|how| ("rule", how))?;
        let (mut late, mut waiting) = (self.first.clone(), all.changes_for(&self.first.document));
        while !waiting.is_empty() {
            let index = rng.usize(..waiting.len());
            match late.document.receive(&waiting[index]) {
                Err(Error::Missing(_)) => continue,
                Ok(Received::Applied(patches)) => late.follow(&patches, &mut self.versions)?,
                other => panic!("{other:?}"),
            }
            waiting.remove(index);
        }
        let mut loaded = Document::load(&late.document.save()).unwrap();
        for (version, text) in (0..6).filter_map(|_| rng.choice(&self.versions)) {
            expect("past", &loaded.text_at(version).unwrap(), text)?;
            loaded.patches_since(version).unwrap();
        }
        self.writers.iter().try_for_each(|writer| expect("replicas", &loaded.text(), &writer.document.text()))?;

        behind.in_bulk(|behind| behind.pull(all));
        expect("replicas", &behind.text(), &all.text())?;
        all.assert_invariants();
        Ok(())
    }

    fn note(&mut self, who: usize, what: &str, patches: &Patches) -> Result<(), Fault> {
        let (writer, text) = (&mut self.writers[who], |it: &Writer| it.document.text());
        self.log += &format!("\n{who} {what}: {:?}", text(writer));
        writer.follow(patches, &mut self.versions)?;
        self.twin.iter().try_for_each(|twin| expect("origin", &text(writer), &twin.text(who)))
    }

    fn act(&mut self, who: usize, act: &Act) -> Result<(), Fault> {
        match *act {
            Act::NewRun => self.writers[who].run = None,
            Act::Reload => self.writers[who].document = Document::load(&self.writers[who].document.save()).unwrap(),
            Act::Pull { from, count } => self.pull(who, from, count)?,
            Act::Type { at, erase, ref text, way } => self.write(who, at, erase, text, way)?,
            Act::Move { at, len, to, by_keys } => self.move_text(who, at, len, to, by_keys)?,
            _ => {
                let Some((what, written)) = self.review(who, act) else { return Ok(()) };
                self.reviews.extend((!matches!(act, Act::CtrlZ { .. })).then_some(written.id.run));
                self.note(who, &what, &written.patches)?;
            }
        }
        Ok(())
    }

    fn review(&mut self, who: usize, act: &Act) -> Option<(String, Written)> {
        let (Writer { document, run, .. }, reviewer) =
            (&mut self.writers[who], signed("reviewer", self.reviews.len() as u64));
        match *act {
            Act::Revert { run, edits, choice } => {
                let index = run.checked_rem(self.runs.len())?;
                let ((run, all), contested) =
                    (&self.runs[index], [Choice::Exact, Choice::Keep, Choice::Original][choice]);
                let span = edits.and_then(|[first, more]| {
                    first.checked_rem(all.len()).map(|it| [it, (it + more).min(all.len() - 1)])
                });
                // Only the model writes a level for edits that stand taken back already.
                self.twin.take_if(|_| self.reverted.iter().any(|it| it.0 == index && it.1 != span));
                self.reverted.push((index, span));
                let ends = span.map(|span| span.map(|index| all[index]));
                let selection =
                    ends.map_or(Selection::Runs(vec![*run]), |[first, last]| Selection::Span { first, last });
                let written = document
                    .revert_with(&selection, &Choices { contested, ..Choices::default() }, &reviewer, None)
                    .ok()?;
                self.twin.iter_mut().for_each(|twin| twin.revert(who, written.id, *run, ends, contested));
                Some((format!("reverts r{index} {span:?} {contested:?}"), written))
            }
            Act::Undo { review } => {
                let index = review.checked_rem(self.reviews.len())?;
                let written = document.undo(self.reviews[index], &reviewer, None).ok()?;
                self.twin.iter_mut().for_each(|twin| twin.undo(who, written.id, self.reviews[index]));
                Some((format!("undoes review {index}"), written))
            }
            Act::CtrlZ { skip, more, redo } => {
                let (run, all) = &self.runs[(*run)?];
                let span = all.len().checked_sub(1 + skip).map(|last| [last.saturating_sub(more), last])?;
                let [first, last] = span.map(|index| all[index]);
                let written =
                    document.undo_own(&OwnUndo { run: *run, base: None, first, last, redo, key: None }).ok()?;
                self.twin.iter_mut().for_each(|twin| twin.ctrl_z(who, written.id, [first, last], redo));
                Some((format!("{} {span:?}", if redo { "redo" } else { "Ctrl-Z" }), written))
            }
            Act::Settle { place, action } => {
                let (spots, action) =
                    (document.places().spots, [Action::Keep, Action::Restore, Action::Remove][action]);
                let plan =
                    document.plan_settlement(spots[place.checked_rem(spots.len())?].ids.first()?, action, true).ok()?;
                // The model names places in another way.
                self.twin = None;
                Some((format!("settles with {action:?}"), document.enact(plan, &reviewer, None).ok()?))
            }
            _ => unreachable!("it is no review"),
        }
    }

    fn edit(&mut self, who: usize, step: Step) -> Result<(), Fault> {
        let writer = &mut self.writers[who];
        if writer.run.is_none_or(|index| writer.document.check_open(self.runs[index].0).is_err()) {
            let opened = writer.document.open_run(&signed(&who.to_string(), self.runs.len() as u64), None).unwrap();
            writer.run = Some(self.runs.len());
            self.runs.push((opened.id.run, Vec::new()));
        }
        let (index, mut wanted) = (writer.run.unwrap(), writer.mirror.clone());
        let edit = Edit { run: self.runs[index].0, base: None, steps: &[step], unit: Unit::Scalar, key: None };
        let written = writer.document.edit(&edit).unwrap();
        self.runs[index].1.push(written.id);
        self.twin.iter_mut().for_each(|twin| twin.edit(who, written.id, step));
        let Some(&Splice { at, delete, insert }) = step.splice() else {
            return self.note(who, &format!("r{index} {step:?}"), &written.patches);
        };
        let ends_sentence = |text: &[char]| text.iter().rfind(|it| **it != ' ').is_none_or(|&it| is_stop(it));
        let may_climb = self.writers.len() > 1 && [at, at + delete].into_iter().any(|at| ends_sentence(&wanted[..at]));
        let cut = String::from_iter(wanted.splice(at..at + delete, insert.chars()));
        // Here the two origins differ. Only the engine's text makes way for unseen markers at a sentence's end, which can
        // decide a tie. And only the engine writes or deletes a space so that a key is exact.
        self.twin.take_if(|twin| may_climb || twin.text(who) != String::from_iter(&wanted));
        self.note(who, &format!("r{index} {at}[{cut:?}|{insert:?}]"), &written.patches)?;
        let document = &self.writers[who].document;
        if document.is_adjusted(&written.id) {
            Ok(())
        } else {
            expect("exact", &document.text(), &String::from_iter(wanted))
        }
    }

    fn splice(&mut self, who: usize, at: usize, delete: usize, insert: &str) -> Result<(), Fault> {
        let len = self.writers[who].mirror.len();
        self.edit(who, Step::Typed(Splice { at: at.min(len), delete: delete.min(len.saturating_sub(at)), insert }))
    }

    fn write(&mut self, who: usize, at: Option<usize>, erase: usize, text: &str, way: Way) -> Result<(), Fault> {
        let Writer { mirror, caret, .. } = &mut self.writers[who];
        let (len, end) = (mirror.len(), at.map_or(mirror.len().min(*caret), |at| at % (mirror.len() + 1)));
        let at = end.saturating_sub(erase);
        let whole = String::from_iter(&mirror[..at]) + text + &String::from_iter(&mirror[end..]);
        *caret = at + text.chars().count();
        match way {
            Way::Keys => {
                (at..end).rev().try_for_each(|at| self.splice(who, at, 1, ""))?;
                (at..).zip(text.chars()).try_for_each(|(at, key)| self.splice(who, at, 0, &key.to_string()))
            }
            Way::Tokens => {
                let (text, mut erase) = (Vec::from_iter(text.chars()), end - at);
                let mut tokens = (at..).step_by(3).zip(text.chunks(3).map(String::from_iter));
                tokens.try_for_each(|(at, token)| self.splice(who, at, std::mem::take(&mut erase), &token))
            }
            Way::Splice => self.splice(who, at, end - at, text),
            Way::Paste => self.splice(who, 0, len, &whole.replacen('\'', "’", 1)),
            Way::Compared => self.edit(who, Step::Compared(Splice { at, delete: end - at, insert: text })),
        }
    }

    fn move_text(&mut self, who: usize, at: usize, len: Option<usize>, to: usize, by_keys: bool) -> Result<(), Fault> {
        let text = &self.writers[who].mirror;
        let is_edge = |&at: &usize| len.is_some() || matches!(text[..at], [] | [.., '\n'] | [.., '.', ' ']);
        let [at, to] = [at, to].map(|at| (0..=at % (text.len() + 1)).rfind(is_edge).unwrap());
        let end = (at + len.unwrap_or(1)..text.len()).find(is_edge).unwrap_or(text.len());
        let (piece, len) = (String::from_iter(&text[at..end]), end - at);
        match by_keys {
            _ if len == 0 || (at..=end).contains(&to) => Ok(()),
            false => self.edit(who, Step::Move { at, len, to }),
            true => {
                self.splice(who, at, len, "")?;
                self.splice(who, if to > at { to - len } else { to }, 0, &piece)
            }
        }
    }

    fn pull(&mut self, who: usize, from: usize, count: usize) -> Result<(), Fault> {
        let changes = self.writers[from].document.changes_for(&self.writers[who].document);
        let start = self.log.len();
        changes.iter().take(count).try_for_each(|change| {
            self.log.truncate(start);
            self.take(who, change)
        })
    }

    fn take(&mut self, who: usize, change: &Change) -> Result<(), Fault> {
        let Received::Applied(patches) = self.writers[who].document.receive(change).unwrap() else { return Ok(()) };
        self.twin.iter_mut().for_each(|twin| twin.take(who, change.id()));
        let run = self.runs.iter().position(|it| it.0 == change.id().run);
        self.note(
            who,
            &run.map_or("takes up to a review".into(), |run| format!("takes up to r{run}-{}", change.id().seq)),
            &patches,
        )
    }
}
