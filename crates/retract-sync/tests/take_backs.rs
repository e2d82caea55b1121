//! Every short story of reverts, undos and take-backs on two peers, against a model of the rule for levels.
//!
//! `STORY_STEPS=1` makes all stories a step longer, and `STORY_SEEDS=FIRST..END` chooses the long ones.

use std::collections::{BTreeMap, BTreeSet};

use retract_sync::{AuthorWork, undo_request};
use retract_text::{AuthorKind, Change, Document, Edit, Error, RunId, Selection, Signature, Splice, Step, Unit};

/// Wrote the run, which is named 0. Steps are named from 1.
const WRITER: char = 'w';
const REVIEWERS: [char; 2] = ['a', 'b'];
/// Is never taken back.
const BOSS: char = 'z';
const RUN: usize = 0;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Deed {
    Revert,
    Undo(usize),
    TakeBack(char),
}

use Deed::{Revert, TakeBack, Undo};

#[derive(Clone, Debug)]
struct Made {
    by: char,
    deed: Deed,
    turned: Vec<(usize, u32)>,
    found: Vec<(usize, u32)>,
    /// The levels of the run and of each step that its peer held.
    saw: BTreeMap<usize, u32>,
}

/// The steps that a peer holds. A target's level is the greatest that a step wrote whose own level is even.
#[derive(Clone, Debug, Default)]
struct Model(BTreeMap<usize, Made>);

impl Model {
    fn writes(&self, target: usize) -> impl Iterator<Item = (usize, u32)> {
        let all =
            self.0.iter().flat_map(|(&name, made)| made.turned.iter().chain(&made.found).map(move |it| (name, it)));
        all.filter(move |(_, it)| it.0 == target).map(|(name, it)| (name, it.1))
    }

    /// Only later steps write on a step.
    fn levels(&self) -> BTreeMap<usize, u32> {
        let mut levels = BTreeMap::new();
        for &target in self.0.keys().rev().chain([&RUN]) {
            let counted = self.writes(target).filter(|(step, _)| levels[step] % 2 == 0);
            levels.insert(target, counted.map(|(_, level)| level).max().unwrap_or(0));
        }
        levels
    }

    fn odd(&self) -> BTreeSet<usize> {
        self.levels().into_iter().filter(|(_, level)| level % 2 == 1).map(|(target, _)| target).collect()
    }

    fn above(&self, target: usize, parity: u32) -> (usize, u32) {
        let top = self.writes(target).map(|(_, level)| level).max().unwrap_or(0);
        let is_news = self.levels()[&target] % 2 != parity;
        (target, top + if top % 2 == parity { 2 * u32::from(is_news) } else { 1 })
    }

    fn first_decision(&self, step: usize) -> usize {
        if let Undo(undone) = self.0[&step].deed { self.first_decision(undone) } else { step }
    }

    /// The level for one of a step's targets, and whether that only holds what another step does.
    fn reverse(&self, step: usize, (target, own): (usize, u32)) -> (u32, bool) {
        let (levels, parity) = (self.levels(), own % 2);
        let counted = Vec::from_iter(self.writes(target).filter(|(by, _)| levels[by] % 2 == 0));
        let undos = counted.iter().filter(|(by, _)| self.0[by].deed == Undo(step));
        if let Some(first) = undos.map(|&(by, level)| (level, self.0[&by].found.contains(&(target, level)))).max() {
            return first;
        }
        if target == step {
            return (self.above(step, 1).1, false);
        }
        let is_anew = |&(by, level): &(usize, u32)| {
            let saw = &self.0[&by].saw;
            level >= own
                && level % 2 == parity
                && saw.contains_key(&step)
                && saw[&target] % 2 != parity
                && saw[&target] < level
        };
        let anew = self.writes(target).filter(is_anew).map(|(_, level)| level).min();
        let is_over = counted.iter().any(|&(_, level)| level > own && level % 2 != parity)
            || anew.is_some_and(|anew| levels[&target] >= anew || levels[&target] % 2 != parity);
        let lifted = counted.iter().map(|it| it.1).filter(|level| level % 2 == 0).max().unwrap_or(0);
        let is_others =
            |&(by, level): &(usize, u32)| level > lifted && self.first_decision(by) != self.first_decision(step);
        (if is_over { own + 1 } else { self.above(target, 1 - parity).1 }, parity == 0 && counted.iter().any(is_others))
    }

    fn work_of(&self, author: char) -> Vec<usize> {
        let steps = self.0.iter().filter(|(_, made)| made.by == author).map(|(&name, _)| name);
        steps.chain((author == WRITER).then_some(RUN)).collect()
    }

    fn make(&self, by: char, deed: Deed) -> Made {
        let odd = self.odd();
        let (found, turned) = match deed {
            Revert => (Vec::new(), vec![self.above(RUN, 1)]),
            TakeBack(author) => {
                self.work_of(author).into_iter().map(|it| self.above(it, 1)).partition(|it| odd.contains(&it.0))
            }
            Undo(step) => {
                let itself = (!self.0[&step].found.is_empty()).then_some((step, 0));
                let all = self.0[&step].turned.iter().copied().chain(itself).map(|it| (it.0, self.reverse(step, it)));
                let (found, turned): (Vec<_>, _) = all.partition(|(_, (_, is_found))| *is_found);
                [found, turned]
                    .map(|all| Vec::from_iter(all.into_iter().map(|(target, (level, _))| (target, level))))
                    .into()
            }
        };
        Made { by, deed, turned, found, saw: self.levels() }
    }
}

fn signed(author: char, time_ms: u64) -> Signature {
    let (author, kind, (origin, label)) = (author.to_string(), AuthorKind::Person, Default::default());
    Signature { author, kind, label, origin, time_ms, nonce: 0, automatic: false, token: None }
}

#[derive(Clone)]
struct Peer {
    document: Document,
    model: Model,
}

#[derive(Clone)]
struct Story {
    start: Document,
    peers: [Peer; 2],
    names: Vec<RunId>,
    /// The change of each step.
    changes: Vec<Change>,
    told: Vec<String>,
}

impl Story {
    fn new() -> Self {
        let mut document = Document::new();
        document.create(&signed(WRITER, 0), "Pay within 30 days.", &[], None).unwrap();
        let run = document.open_run(&signed(WRITER, 1), None).unwrap().id.run;
        let steps = &[Step::Typed(Splice { at: 11, delete: 2, insert: "60" })];
        document.edit(&Edit { run, base: None, steps, unit: Unit::Scalar, key: None }).unwrap();
        document.close_run(run, 1).unwrap();
        let peers = [(); 2].map(|()| Peer { document: document.clone(), model: Model::default() });
        Self { start: document, peers, names: vec![run], changes: Vec::new(), told: Vec::new() }
    }

    /// Makes a step on a peer, which must then be as the model says.
    fn then(mut self, at: usize, by: char, deed: Deed) -> Self {
        let (Peer { document, model }, name) = (&mut self.peers[at], self.names.len());
        let signature = signed(by, 1 + name as u64);
        let selection = match deed {
            Revert | Undo(_) => Selection::Runs(vec![self.names[RUN]]),
            TakeBack(author) => {
                let work = AuthorWork {
                    author: author.to_string(),
                    since_ms: 0,
                    until_ms: u64::MAX,
                    spares_accepted: false,
                    task: None,
                };
                work.select(document).unwrap()
            }
        };
        let written = match deed {
            Undo(step) => undo_request(document, self.names[step], &signature, None),
            _ => document.revert(&selection, &signature, None),
        };
        model.0.insert(name, model.make(by, deed));
        let written = written.unwrap();
        self.names.push(written.id.run);
        self.changes.extend(written.change);
        self.told.push(format!("{name}: {by} {deed:?} on {at}"));
        self.judge(&self.peers[at].document, &self.peers[at].model);
        self
    }

    /// The peer gets all that the other has.
    fn heard(mut self, at: usize) -> Self {
        let (other, Peer { document, model }) = (self.peers[1 - at].model.clone(), &mut self.peers[at]);
        other.0.keys().for_each(|name| _ = document.receive(&self.changes[name - 1]).unwrap());
        model.0.extend(other.0);
        self.told.push(format!("{at} hears"));
        self.judge(&self.peers[at].document, &self.peers[at].model);
        self
    }

    fn healed(self) -> Self {
        self.heard(0).heard(1)
    }

    fn is_reverted(&self) -> bool {
        self.peers[0].document.text().contains("30")
    }

    fn judge(&self, document: &Document, model: &Model) {
        let (odd, told) = (model.odd(), &self.told);
        let text = if odd.contains(&RUN) { "Pay within 30 days." } else { "Pay within 60 days." };
        assert_eq!(document.text(), text, "{told:?}");
        for &target in model.0.keys().chain([&RUN]) {
            let (name, is_odd) = (self.names[target], odd.contains(&target));
            assert_eq!(document.is_taken_back(name), is_odd, "{target} after {told:?}");
            // What agents may undo goes by this.
            assert_eq!(!document.holders_of(name).is_empty(), is_odd, "{target} after {told:?}");
        }
        // So does what a run's card offers to undo.
        let holds = |step: RunId| document.revert_info(step).unwrap().holds.contains(&self.names[RUN]);
        assert_eq!(document.reverts().any(holds), odd.contains(&RUN), "{told:?}");
    }

    fn deeds(&self, at: usize) -> Vec<(char, Deed)> {
        let model = &self.peers[at].model;
        let authors = [WRITER].into_iter().chain(REVIEWERS).filter(|&author| !model.work_of(author).is_empty());
        let deeds = [Revert].into_iter().chain(authors.map(TakeBack)).chain(model.0.keys().copied().map(Undo));
        // The two reviewers are alike, so `a` is first.
        deeds.flat_map(|deed| REVIEWERS[..2.min(self.names.len())].iter().map(move |&by| (by, deed))).collect()
    }

    /// Visits each story of up to so many more steps, with the one before it and the peer of its last step.
    fn each(&self, steps: usize, visit: &mut impl FnMut(&Self, &Self, usize)) {
        let held = |at: usize| BTreeSet::from_iter(self.peers[at].model.0.keys());
        for at in (0..if held(0) == held(1) { 1 } else { 2 }).filter(|_| steps > 0) {
            let heard = (!held(1 - at).is_subset(&held(at))).then(|| self.clone().heard(at));
            for before in [self].into_iter().chain(&heard) {
                for (by, deed) in before.deeds(at) {
                    let after = before.clone().then(at, by, deed);
                    visit(before, &after, at);
                    after.each(steps - 1, visit);
                }
            }
        }
    }

    /// Takes in the steps that `held` lacks, in every order that their parents allow. Each version on the way is judged.
    fn judge_every_order(&self, held: &Peer, all: &Peer) {
        for (&name, made) in all.model.0.iter().filter(|(name, _)| !held.model.0.contains_key(name)) {
            let mut next = held.clone();
            match next.document.receive(&self.changes[name - 1]) {
                Err(Error::Missing(_)) => continue,
                received => _ = received.unwrap(),
            }
            next.model.0.insert(name, made.clone());
            self.judge(&next.document, &next.model);
            self.judge_every_order(&next, all);
        }
        if held.model.0.len() == all.model.0.len() {
            assert_eq!(infos(&held.document), infos(&all.document), "{:?}", self.told);
        }
    }

    /// Needs no model.
    fn judge_promises(before: &Self, after: &Self, at: usize) {
        let (last, told) = (before.names.len(), &after.told);
        let odd = |story: &Self| {
            BTreeSet::from_iter((0..last).filter(|&it| story.peers[at].document.is_taken_back(story.names[it])))
        };
        let (deed, was) = (after.peers[at].model.0[&last].deed, odd(before));
        let targets = match deed {
            Revert => vec![RUN],
            TakeBack(author) => before.peers[at].model.work_of(author),
            Undo(_) => return,
        };
        assert!(targets.iter().all(|target| odd(after).contains(target)), "a target stands after {told:?}");
        if deed == Revert && was.contains(&RUN) {
            return;
        }
        let undone = after.clone().then(at, BOSS, Undo(last));
        assert_eq!(odd(&undone), was, "the undo is not exact after {told:?}");
        assert_eq!(odd(&undone.clone().then(at, BOSS, Undo(last + 1))), odd(after), "nor the redo after {told:?}");
        if targets.contains(&RUN) && !was.contains(&RUN) {
            let mut raced = undone;
            raced.peers[1 - at] = before.peers[at].clone();
            assert!(!raced.then(1 - at, 'y', Revert).healed().is_reverted(), "one undo lifts only one after {told:?}");
        }
    }
}

fn infos(document: &Document) -> Vec<Option<retract_text::RevertInfo>> {
    document.reverts().map(|step| document.revert_info(step)).collect()
}

fn longer(steps: usize) -> usize {
    steps + std::env::var("STORY_STEPS").map_or(0, |more| more.parse().unwrap())
}

#[test]
fn each_step_does_what_it_says_and_the_undo_of_a_fresh_one_is_exact() {
    Story::new().each(longer(4), &mut Story::judge_promises);
}

#[test]
fn every_order_of_arrival_ends_alike_and_so_does_a_stored_copy() {
    Story::new().each(longer(4), &mut |_, story, _| {
        let story = story.clone().heard(0);
        let all = &story.peers[0];
        story.judge_every_order(&Peer { document: story.start.clone(), model: Model::default() }, all);
        let loaded = Document::load(&all.document.save()).unwrap();
        story.judge(&loaded, &all.model);
        assert_eq!(infos(&loaded), infos(&all.document), "{:?}", story.told);
    });
}

#[test]
fn long_stories_follow_the_model_and_their_versions_read_as_they_did() {
    let seeds = std::env::var("STORY_SEEDS").unwrap_or("0..300".to_owned());
    let [first, end] = <[&str; 2]>::from(seeds.split_once("..").unwrap()).map(|it| it.parse::<u64>().unwrap());
    for seed in first..end {
        let (mut story, mut random, mut versions) = (Story::new(), fastrand::Rng::with_seed(seed), Vec::new());
        story.told.push(format!("seed {seed}"));
        for _ in 0..24 {
            let at = random.usize(..2);
            let before = if random.bool() { story.heard(at) } else { story };
            let (by, deed) = random.choice(before.deeds(at)).unwrap();
            story = before.clone().then(at, by, deed);
            Story::judge_promises(&before, &story, at);
            versions.push((story.peers[at].document.version(), story.peers[at].document.text()));
        }
        let Story { peers: [mut one, other], told, .. } = story.healed();
        assert_eq!(infos(&one.document), infos(&other.document), "{told:?}");
        random.shuffle(&mut versions);
        for (version, text) in versions {
            assert_eq!(one.document.text_at(&version).unwrap(), text, "{told:?}");
        }
    }
}

/// Plays steps in turn. Those in one list are made at once, on a peer each.
fn ends_reverted(steps: &[&[(char, Deed)]]) -> bool {
    let play = |story: Story, at_once: &&[(char, Deed)]| {
        at_once.iter().enumerate().fold(story, |story, (at, &(by, deed))| story.then(at, by, deed)).healed()
    };
    steps.iter().fold(Story::new(), play).is_reverted()
}

#[test]
fn two_take_backs_that_race_lift_a_revert_that_their_authors_share() {
    assert!(!ends_reverted(&[&[('a', Revert)], &[('b', Revert)], &[(BOSS, TakeBack('a')), (BOSS, TakeBack('b'))]]));
}

#[test]
fn a_take_back_holds_a_run_that_it_found_reverted_until_it_or_that_revert_is_undone() {
    let (revert, sweep, of_reverter) = (('a', Revert), (BOSS, TakeBack(WRITER)), (BOSS, TakeBack('a')));
    assert!(ends_reverted(&[&[revert], &[sweep], &[of_reverter]]));
    assert!(!ends_reverted(&[&[revert], &[sweep], &[(BOSS, Undo(2)), of_reverter]]));
    assert!(ends_reverted(&[&[revert], &[sweep], &[of_reverter], &[(BOSS, Undo(2)), (BOSS, Undo(3))]]));
    assert!(ends_reverted(&[&[revert], &[sweep], &[(BOSS, Undo(2))]]));
    assert!(!ends_reverted(&[&[revert], &[sweep], &[(BOSS, Undo(1))]]));
}

#[test]
fn a_take_back_spares_a_revert_that_races_it_and_one_undo_lifts_two_that_raced() {
    let (revert, of_reverter) = (('a', Revert), (BOSS, TakeBack('a')));
    assert!(ends_reverted(&[&[revert], &[of_reverter, ('b', Revert)]]));
    assert!(ends_reverted(&[&[revert], &[of_reverter, ('y', TakeBack('a'))], &[(BOSS, Undo(2))]]));
    assert!(!ends_reverted(&[&[revert], &[(BOSS, Undo(1)), ('b', Revert)]]));
}

/// Whatever the others did, also to each other. An undo by the boss would be a decision too.
#[test]
fn with_all_others_taken_back_only_the_honest_reviewers_revert_stands() {
    for honest in [false, true] {
        let start = if honest { Story::new().then(0, BOSS, Revert).healed() } else { Story::new() };
        start.each(longer(4) - usize::from(honest), &mut |_, story, _| {
            let mut end = story.clone().heard(0);
            for author in REVIEWERS {
                if !end.peers[0].model.work_of(author).is_empty() {
                    end = end.then(0, BOSS, TakeBack(author));
                }
            }
            assert_eq!(end.is_reverted(), honest, "{:?}", end.told);
        });
    }
}

#[test]
fn a_run_whose_writer_is_taken_back_stays_away_when_those_who_reverted_it_are() {
    Story::new().each(longer(4), &mut |_, story, _| {
        let mut end = story.clone().heard(0);
        for author in [WRITER].into_iter().chain(REVIEWERS) {
            if !end.peers[0].model.work_of(author).is_empty() {
                end = end.then(0, BOSS, TakeBack(author));
            }
        }
        assert!(end.is_reverted(), "{:?}", end.told);
    });
}

#[test]
fn a_long_line_of_undos_of_a_take_back_ends_as_its_last_says() {
    let shared = Story::new().then(0, 'a', Revert).then(0, 'b', Revert);
    let mut story = shared.then(0, BOSS, TakeBack('b')).then(0, BOSS, TakeBack('a'));
    for last in 4..300 {
        story = story.then(0, BOSS, Undo(last));
        assert_eq!(story.is_reverted(), last % 2 == 0);
    }
}

/// Each is by a new author, who takes back the one before.
#[test]
fn so_does_a_long_line_of_take_backs_of_take_backs() {
    let Story { peers: [Peer { mut document, .. }, _], names, .. } = Story::new();
    let mut last = names[RUN];
    for count in 1..1_000 {
        last = document.revert(&Selection::Author(vec![last]), &signed('a', 1 + count), None).unwrap().id.run;
        assert_eq!(document.text().contains("30"), count % 2 == 1);
    }
    assert_eq!(Document::load(&document.save()).unwrap().text(), document.text());
}
