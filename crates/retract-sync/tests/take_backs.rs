//! Every short story of reverts, undos and take-backs of their authors on one run, against a model of the rule.
//!
//! Nobody takes back the honest reviewer. `STORY_STEPS=1` makes all stories a step longer.

use retract_sync::{AuthorWork, InForce, Node};
use retract_text::{AuthorKind, Choices, Document, Edit, RunId, Selection, Signature, Splice, Step, Unit};

const HONEST: char = 'h';
const WRITER: char = 'a';
const OTHERS: [char; 2] = ['x', 'y'];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Deed {
    Revert,
    /// Of the request with this number.
    Undo(usize),
    TakeBack(char),
}

/// What a request came to.
#[derive(Clone, Debug)]
enum Part {
    /// A revert or its undos. Odd takes the run back.
    Decision { level: u32 },
    /// A take-back or its undos, for the part with this number. Odd cancels that.
    Toggle { part: usize, count: u32 },
}

/// The run stands as the highest decision says that is not cancelled.
#[derive(Clone, Default)]
struct Model {
    /// Each with its author and the number of its request.
    parts: Vec<(char, usize, Part)>,
    level: u32,
}

impl Model {
    fn count(&self, of: usize) -> u32 {
        let count = |(index, (.., toggle)): (usize, &(char, usize, Part))| match *toggle {
            Part::Toggle { part, count } if part == of && self.counts(index) => count,
            _ => 0,
        };
        self.parts.iter().enumerate().map(count).max().unwrap_or(0)
    }

    fn counts(&self, part: usize) -> bool {
        self.count(part).is_multiple_of(2)
    }

    fn highest(&self) -> u32 {
        let level = |(index, (.., part)): (usize, &(char, usize, Part))| match *part {
            Part::Decision { level } if self.counts(index) => level,
            _ => 0,
        };
        self.parts.iter().enumerate().map(level).max().unwrap_or(0)
    }

    /// What an author did to have a step of their own cancelled stays.
    fn is_taken_with(&self, author: char, part: usize) -> bool {
        let (mut beneath, mut cancels, mut stays) = (part, false, false);
        while let Part::Toggle { part, count } = self.parts[beneath].2 {
            (beneath, cancels) = (part, cancels != (count % 2 == 1));
            stays = if self.parts[part].0 == author { cancels } else { stays };
        }
        self.parts[part].0 == author && self.counts(part) && !stays
    }

    fn play(&mut self, request: usize, (by, deed): (char, Deed)) {
        for index in (0..self.parts.len()).rev() {
            let (_, of, part) = self.parts[index].clone();
            let new = match (deed, part) {
                (Deed::TakeBack(taken), _) if self.is_taken_with(taken, index) => {
                    Part::Toggle { part: index, count: self.count(index) + 1 }
                }
                (Deed::Undo(undone), Part::Toggle { part, count }) if undone == of => {
                    Part::Toggle { part, count: count + 1 }
                }
                (Deed::Undo(undone), Part::Decision { level }) if undone == of => {
                    let turns = level >= self.highest() && level % 2 == self.level % 2;
                    Part::Decision { level: if turns { self.level + 1 } else { level + 1 } }
                }
                _ => continue,
            };
            self.parts.push((by, request, new));
        }
        if deed == Deed::Revert {
            self.parts.push((by, request, Part::Decision { level: self.level | 1 }));
        }
        self.level += (self.level + self.highest()) % 2;
    }
}

#[derive(Clone)]
struct Story {
    document: Document,
    run: RunId,
    told: Vec<(char, Deed)>,
    /// What stands for each request, if it wrote anything.
    names: Vec<Option<RunId>>,
    model: Model,
    peer: &'static str,
}

fn signed(author: char, peer: &str, time_ms: u64) -> Signature {
    let kind = if author == HONEST { AuthorKind::Person } else { AuthorKind::Agent };
    let (author, origin, label) = (author.to_string(), peer.to_owned(), String::new());
    Signature { author, kind, label, origin, time_ms, nonce: 0, automatic: false, token: None }
}

impl Story {
    fn new() -> Self {
        let mut document = Document::new();
        document.create(&signed(WRITER, "", 0), "Pay within 30 days.", &[], None).unwrap();
        let run = document.open_run(&signed(WRITER, "", 1), None).unwrap().id.run;
        let steps = &[Step::Typed(Splice { at: 11, delete: 2, insert: "60" })];
        document.edit(&Edit { run, base: None, steps, unit: Unit::Scalar, key: None }).unwrap();
        document.close_run(run, 1).unwrap();
        Self { document, run, told: Vec::new(), names: Vec::new(), model: Model::default(), peer: "one" }
    }

    fn then(&self, (by, deed): (char, Deed)) -> Self {
        let mut next = self.clone();
        let (document, signature) = (&mut next.document, signed(by, self.peer, 2 + self.told.len() as u64));
        let written = match deed {
            Deed::Revert => document.revert(&Selection::Runs(vec![self.run]), &signature, None).map(|it| vec![it]),
            Deed::Undo(request) => Node::draft_undo(document, self.names[request].unwrap(), &signature, None),
            Deed::TakeBack(author) => {
                let work = AuthorWork { author: author.to_string(), since_ms: 0, until_ms: u64::MAX, only: None };
                let is_due = !work.lifts(document).is_empty()
                    || !work.joined(document, Some(&signature.author)).is_empty()
                    || work.selection(document) != Selection::Author(Vec::new());
                if is_due { work.draft(document, &Choices::default(), &signature, None) } else { Ok(Vec::new()) }
            }
        };
        next.names.push(written.unwrap().last().map(|last| last.id.run));
        next.model.play(self.told.len(), (by, deed));
        next.told.push((by, deed));
        next
    }

    fn is_reverted(&self) -> bool {
        let text = self.document.text();
        assert!(["Pay within 30 days.", "Pay within 60 days."].contains(&&text[..]), "{text} after {:?}", self.told);
        text.contains("30")
    }

    /// With `all_take_back`, the others too take back authors and undo that.
    fn next_steps(&self, all_take_back: bool) -> Vec<(char, Deed)> {
        let is_decision =
            |request| self.model.parts.iter().any(|it| it.1 == request && matches!(it.2, Part::Decision { .. }));
        let undos = (0..self.told.len()).filter(|&request| self.names[request].is_some()).map(Deed::Undo);
        let deeds = [Deed::Revert].into_iter().chain(undos).chain(OTHERS.map(Deed::TakeBack));
        let steps = deeds.flat_map(|deed| [HONEST, 'x', 'y'].map(|by| (by, deed)));
        // The two others are alike, so x is first.
        let is_allowed = |&(by, deed): &(char, Deed)| {
            (by != 'y' || self.told.iter().any(|(by, _)| *by == 'x'))
                && match deed {
                    Deed::Revert => true,
                    Deed::Undo(request) if is_decision(request) => true,
                    _ => all_take_back || by == HONEST,
                }
        };
        steps.filter(is_allowed).collect()
    }

    fn each(&self, steps: usize, all_take_back: bool, judge: &mut impl FnMut(&Self, &Self)) {
        for step in self.next_steps(all_take_back).into_iter().filter(|_| steps > 0) {
            let next = self.then(step);
            judge(self, &next);
            if next.names[self.names.len()].is_some() {
                next.each(steps - 1, all_take_back, judge);
            }
        }
    }

    /// Needs no model: with both others taken back, the run is as the honest reviewer's reverts alone would leave it.
    fn judge_without_others(&self) {
        if self.told.iter().any(|step| matches!(step, (HONEST, Deed::Undo(_)))) {
            return;
        }
        for [first, second] in [['x', 'y'], ['y', 'x']] {
            let mut end = self.clone();
            // A take-back leaves out what another has cancelled, which counts again if that one is cancelled too.
            let by_others = self.told.iter().filter(|(by, deed)| *by != HONEST && matches!(deed, Deed::TakeBack(_)));
            for _ in 0..=by_others.count() {
                end = end.then((HONEST, Deed::TakeBack(first))).then((HONEST, Deed::TakeBack(second)));
            }
            assert_eq!(end.is_reverted(), self.told.contains(&(HONEST, Deed::Revert)), "{:?}", end.told);
        }
    }

    fn judge_step(before: &Self, after: &Self) {
        let (told, last) = (&after.told, before.told.len());
        assert_eq!(after.is_reverted(), after.model.highest() % 2 == 1, "{told:?}");
        assert_eq!(after.names[last].is_some(), after.model.parts.len() > before.model.parts.len(), "{told:?}");
        // What agents may undo goes by this.
        let in_force = InForce::new(&after.document).on(after.run);
        assert_eq!(!in_force.is_empty(), after.is_reverted(), "{told:?}");
        if matches!(told[last].1, Deed::TakeBack(_)) && after.names[last].is_some() {
            assert_eq!(after.then((HONEST, Deed::Undo(last))).is_reverted(), before.is_reverted(), "{told:?}");
        }
    }

    fn merged_with(mut self, other: &Self) -> Self {
        for change in other.document.next_changes(&mut other.document.backlog(&[]), usize::MAX) {
            self.document.receive(&change).unwrap();
        }
        self.told.extend(other.told.last());
        self.names.extend(other.names.last());
        self
    }
}

fn longer(steps: usize) -> usize {
    steps + std::env::var("STORY_STEPS").map_or(0, |more| more.parse().unwrap())
}

#[test]
fn a_run_stands_as_the_steps_say_that_are_not_taken_back() {
    Story::new().each(longer(6), false, &mut Story::judge_step);
}

#[test]
fn so_it_does_where_those_who_took_back_an_author_are_taken_back() {
    Story::new().each(longer(5), true, &mut Story::judge_step);
}

#[test]
fn with_all_others_taken_back_only_the_honest_reviewers_reverts_stand() {
    Story::new().each(longer(4), true, &mut |_, story| story.judge_without_others());
}

#[test]
fn so_it_is_after_any_two_steps_that_raced() {
    Story::new().each(longer(3), false, &mut |_, story| {
        let steps = story.next_steps(false);
        let elsewhere = Story { peer: "two", ..story.clone() };
        // A revert that races an undo or a lift of an equal one loses.
        for (&here, &there) in steps.iter().flat_map(|here| steps.iter().map(move |there| (here, there))) {
            if ![here, there].contains(&(HONEST, Deed::Revert)) {
                story.then(here).merged_with(&elsewhere.then(there)).judge_without_others();
            }
        }
    });
}

#[test]
#[should_panic(expected = "racing-take-backs")]
fn two_take_backs_that_race_lift_a_revert_that_their_authors_share() {
    let shared = Story::new().then(('x', Deed::Revert)).then(('y', Deed::Revert));
    let elsewhere = Story { peer: "two", ..shared.clone() }.then((HONEST, Deed::TakeBack('y')));
    let merged = shared.then((HONEST, Deed::TakeBack('x'))).merged_with(&elsewhere);
    assert!(!merged.then((HONEST, Deed::TakeBack('x'))).is_reverted());
    assert!(!merged.is_reverted(), "racing-take-backs");
}

#[test]
fn a_run_whose_writer_is_taken_back_stays_away_when_the_agents_who_reverted_it_are() {
    Story::new().each(longer(4), false, &mut |_, story| {
        let take_back = |story: Story, &author| story.then((HONEST, Deed::TakeBack(author)));
        let end = [WRITER].iter().chain(&OTHERS).fold(story.clone(), take_back);
        assert!(end.is_reverted(), "{:?}", end.told);
    });
}

#[test]
fn a_take_back_of_the_writer_is_undone_exactly_and_holds_if_it_is_repeated_after_those_of_others() {
    Story::new().each(longer(4), false, &mut |_, story| {
        let (take_back, last) =
            (|story: &Story, author| story.then((HONEST, Deed::TakeBack(author))), story.told.len());
        let taken = take_back(story, WRITER);
        assert!(taken.is_reverted() && take_back(&taken, WRITER).names[last + 1].is_none(), "{:?}", taken.told);
        let end = OTHERS.iter().fold(taken.clone(), |story, &author| take_back(&story, author));
        assert!(take_back(&end, WRITER).is_reverted(), "{:?}", end.told);
        if taken.names[last].is_some() {
            assert_eq!(taken.then((HONEST, Deed::Undo(last))).is_reverted(), story.is_reverted(), "{:?}", taken.told);
        }
    });
}

#[test]
fn a_stored_document_knows_which_steps_are_cancelled() {
    Story::new().each(longer(4), true, &mut |_, story| {
        let infos = |document: &Document| Vec::from_iter(document.reverts().map(|step| document.revert_info(step)));
        assert_eq!(infos(&Document::load(&story.document.save()).unwrap()), infos(&story.document), "{:?}", story.told);
    });
}

#[test]
fn a_long_line_of_undos_of_a_take_back_ends_as_its_last_says() {
    let shared = Story::new().then(('x', Deed::Revert)).then(('y', Deed::Revert));
    let mut story = shared.then((HONEST, Deed::TakeBack('y'))).then((HONEST, Deed::TakeBack('x')));
    for last in 3..300 {
        story = story.then((HONEST, Deed::Undo(last)));
        assert_eq!(story.is_reverted(), last % 2 == 1);
    }
}
