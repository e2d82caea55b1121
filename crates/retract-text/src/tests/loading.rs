//! Loading never changes the text. Seeded stories race around line ends, with reverts, undos, restyling and a stream.

use fastrand::Rng;

use super::replica::{created, signed, typed};
use crate::{AuthorKind, Document, Edit, RunId, Selection, Signature, Splice, Step, Unit, Version};

const FIRST: &str = "Pay in time.\n\nLaw applies here.\n\nSend all notices.\n\nTerms end in May.\n\n";

/// Writes all that a server writes by itself. Gives how many changes that took.
fn serve(server: &mut Document) -> usize {
    std::iter::from_fn(|| server.reconcile().or_else(|| server.follow_late_stream())).count()
}

/// Takes what another server has beyond this one, so many changes at a time.
fn fetch(server: &mut Document, from: &Document, at_once: usize) -> usize {
    let (changes, mut judged, mut written) = (from.changes_for(server), Vec::new(), 0);
    for (index, slice) in changes.chunks(at_once).enumerate() {
        slice.iter().for_each(|change| _ = server.receive(change).unwrap());
        judged.extend(slice.iter().map(|change| change.id().head()));
        if index + 1 == changes.len().div_ceil(at_once) {
            judged = from.version().heads().to_vec();
        }
        server.note_judged(&mut judged);
        written += serve(server);
    }
    written
}

/// The server after it has read its snapshot or its log, or has got its history back in pieces.
fn reloaded(server: &Document, rng: &mut Rng) -> Document {
    let mut new = Document::new();
    match rng.u8(..3) {
        0 => new = Document::load(&server.save()).unwrap(),
        1 => {
            new.pull(server);
            new.note_all_judged();
        }
        _ => _ = fetch(&mut new, server, rng.usize(1..9)),
    }
    serve(&mut new);
    new
}

struct Story {
    rng: Rng,
    servers: [Document; 3],
    runs: Vec<RunId>,
    steps: Vec<RunId>,
    /// The agent's run, and the version that its last edit left.
    stream: (RunId, Version),
    repairs: usize,
}

impl Story {
    fn new(seed: u64) -> Self {
        let mut first = created(FIRST);
        let run = first.open_run(&Signature { kind: AuthorKind::Agent, ..signed("bot", 1) }, None).unwrap().id.run;
        let (rng, stream) = (Rng::with_seed(seed), (run, first.version()));
        Self { rng, servers: [(); 3].map(|()| first.clone()), runs: Vec::new(), steps: Vec::new(), stream, repairs: 0 }
    }

    /// One request to one server, which may be refused. Then two servers may meet.
    fn go_on(&mut self) {
        let [at, other] = [(); 2].map(|()| self.rng.usize(..3));
        self.request(at);
        self.repairs += serve(&mut self.servers[at]);
        if at != other && self.rng.bool() {
            self.meet(at, other);
            self.meet(other, at);
        }
    }

    fn meet(&mut self, to: usize, from: usize) {
        let from = self.servers[from].clone();
        if self.rng.bool() {
            self.repairs += fetch(&mut self.servers[to], &from, usize::MAX);
            return;
        }
        for pushed in from.changes_for(&self.servers[to]) {
            self.servers[to].receive(&pushed).unwrap();
            self.repairs += serve(&mut self.servers[to]);
        }
    }

    fn request(&mut self, at: usize) -> Option<()> {
        let (rng, server, (streaming, streamed)) = (&mut self.rng, &mut self.servers[at], &mut self.stream);
        let by = signed("ann", rng.u64(2..));
        match rng.u8(..12) {
            0 | 1 => {
                let run = *rng.choice(&self.runs)?;
                self.steps.push(server.revert(&Selection::Runs(vec![run]), &by, None).ok()?.id.run);
            }
            2 => {
                let step = *rng.choice(&self.steps)?;
                self.steps.push(server.undo(step, &by, None).ok()?.id.run);
            }
            3 | 4 => {
                let text = server.text_at(streamed).ok()?;
                let ends = Vec::from_iter(text.match_indices('\n').map(|(at, _)| at));
                let steps = typed(&[Splice { at: *ends.get(rng.usize(..2) * 2)?, delete: 0, insert: " So it is." }]);
                let edit = Edit { run: *streaming, base: Some(streamed), steps: &steps, unit: Unit::Scalar, key: None };
                *streamed = server.edit(&edit).ok()?.id.into();
            }
            5 => {
                let ids = vec![rng.choice(server.redline(*streaming).ok()?)?.id];
                let revert = server.revert(&Selection::Passages { run: *streaming, ids }, &by, None).ok()?.id.run;
                server.note_stream(revert, &signed("ann", rng.u64(2..))).unwrap();
            }
            _ => {
                let (steps, run) = (edit_of(&server.text(), rng)?, server.open_run(&by, None).unwrap().id.run);
                server.edit(&Edit { run, base: None, steps: &steps, unit: Unit::Scalar, key: None }).ok()?;
                server.close_run(run, 1).unwrap();
                self.runs.push(run);
            }
        }
        Some(())
    }
}

fn edit_of(text: &str, rng: &mut Rng) -> Option<Vec<Step<'static>>> {
    let end = rng.choice(Vec::from_iter(text.match_indices("\n\n")))?.0;
    let start = text[..end].rfind('\n').map_or(0, |at| at + 1);
    let word = text[start..end].rfind(' ').map_or(start, |at| start + at + 1);
    let splice = |at, delete, insert| Step::Typed(Splice { at, delete, insert });
    Some(match rng.u8(..9) {
        0 => vec![splice(end, 2, " ")],
        1 => vec![splice(word.checked_sub(1).filter(|&at| at > start)?, 1, "\n\n")],
        2 => vec![splice(start, end + 2 - start, "")],
        3 => vec![splice(end, 0, *rng.choice(&[" Tax is extra.", "\n\nDuty too."])?)],
        4 => vec![splice(end + 1, 1, "")],
        5 => vec![splice(word, end - word, "never.")],
        6 => vec![splice((word + end) / 2, 0, "x")],
        7 => {
            let mark = *rng.choice(&["*", "**"])?;
            vec![splice(start, 0, mark), splice(end + mark.len(), 0, mark)]
        }
        _ => vec![Step::Move { at: start, len: end + 2 - start, to: Some(0).filter(|_| start > 0)? }],
    })
}

/// Plays a story twice, and in one a server loads its history again after each step. Gives how many repairs it needed.
fn play(seed: u64) -> usize {
    let ([mut plain, mut loading], mut rng) = ([seed; 2].map(Story::new), Rng::with_seed(!seed));
    let mut behind = plain.servers[0].clone();
    for step in 0..rng.usize(6..20) {
        [&mut plain, &mut loading].into_iter().for_each(Story::go_on);
        let server = &mut loading.servers[rng.usize(..3)];
        *server = reloaded(server, &mut rng);
        for (one, other) in plain.servers.iter_mut().zip(&mut loading.servers) {
            assert_eq!(one.text(), other.text(), "seed {seed}, step {step}");
            assert_eq!(one.version(), other.version(), "seed {seed}, step {step}");
        }
        if rng.u8(..6) == 0 {
            behind = plain.servers[0].clone();
        }
    }
    assert_eq!(plain.servers[0].places(), loading.servers[0].places(), "seed {seed}");
    fetch(&mut behind, &plain.servers[0], usize::MAX);
    assert_eq!(behind.version(), plain.servers[0].version(), "seed {seed}, after catching up");
    plain.repairs
}

#[test]
fn loading_changes_no_text_in_racing_stories() {
    let setting = |name, usual| std::env::var(name).map_or(usual, |it: String| it.parse().unwrap());
    let (first, stories) = (setting("SEED", 0), setting("STORIES", 400));
    let with_repairs = (first..first + stories).filter(|&seed| play(seed) > 0).count() as u64;
    println!("{with_repairs} of {stories} stories needed a repair");
    assert!(with_repairs >= stories / 20);
}

#[test]
fn a_late_edit_elsewhere_has_no_old_race_judged_again() {
    let mut here = created("Fees are due.\n\nLate fees bear interest.\n\nLaw applies.\n");
    let [ann, bob, kim] = ["ann", "bob", "kim"].map(|author| here.start(author));
    let [mut adding, mut late] = [here.clone(), here.clone()];
    here.splice(bob, 13, 2, " ");
    adding.splice(ann, 13, 0, " Tax is extra.");
    fetch(&mut here, &adding, 1);
    here.splice(ann, 13, 1, "\n\n");
    late.splice(kim, 53, 0, "#");
    late.splice(kim, 53, 1, "");
    assert_eq!(serve(&mut here) + fetch(&mut here, &late, 1), 0, "{:?}", here.text());
}

#[test]
fn a_race_that_only_this_servers_undo_brings_about_is_repaired() {
    let mut here = created("Fees are due.\nTax is extra.\nLaw applies.\n");
    let [ann, bob] = ["ann", "bob"].map(|author| here.start(author));
    let mut typist = here.clone();
    typist.splice(ann, 27, 0, " Duty too.");
    here.splice(bob, 14, 14, "");
    let revert = here.take_back(bob);
    let mut there = here.clone();
    fetch(&mut there, &typist, 1);
    here.bring_back(revert);
    fetch(&mut here, &there, usize::MAX);
    assert_eq!(here.text(), "Fees are due.\n Duty too.\nLaw applies.\n");
}

#[test]
fn an_edit_in_another_paragraph_is_no_rest_of_a_stream_although_the_two_were_joined_meanwhile() {
    let mut here = created("Pay.\nThe cap is 1 million.\n");
    let run = here.open_run(&Signature { kind: AuthorKind::Agent, ..signed("bot", 1) }, None).unwrap().id.run;
    here.splice(run, 4, 0, " Now.");
    let (mut there, ids) = (here.clone(), vec![here.redline(run).unwrap().remove(0).id]);
    there.splice(run, 9, 0, " Or later.");
    there.splice(run, 31, 1, "2");
    let revert = here.revert(&Selection::Passages { run, ids }, &signed("rae", 2), None).unwrap().id.run;
    here.note_stream(revert, &signed("rae", 4)).unwrap();
    let ann = here.start("ann");
    here.splice(ann, 4, 1, " ");
    fetch(&mut here, &there, usize::MAX);
    assert_eq!(here.text(), "Pay. The cap is 2 million.\n");
}
