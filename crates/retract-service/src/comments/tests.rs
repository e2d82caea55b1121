//! Three replicas write at random and meet now and then. Each must read what the plainest statement of the rule gives.

use std::collections::BTreeSet;

use retract_text::{Edit, Review, Selection, Signature, Splice, Step};

use super::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Act {
    Reply,
    Resolve(bool),
    Share(bool),
    Delete,
    /// Of one passage, or of all.
    Accept(Option<usize>, bool),
    TakeBack(usize),
}

#[derive(Clone)]
struct Replica {
    document: Document,
    /// Indexes of acts.
    has: BTreeSet<usize>,
}

const LINE: &str = "The Buyer shall pay the Seller within 30 days of each invoice.\n";
const PASSAGES: usize = 3;

fn by(author: &str, kind: AuthorKind, nonce: u64) -> Signature {
    let (author, label, origin) = (author.to_owned(), String::new(), String::new());
    Signature { author, kind, label, origin, time_ms: 1 + nonce, nonce, automatic: false, token: None }
}

/// With a thread, and an agent's run.
fn contract() -> (Document, RunId, RunId) {
    let mut document = Document::new();
    document.create(&by("ada", AuthorKind::Person, 0), &LINE.repeat(PASSAGES), &[], None).unwrap();
    let run = document.open_run(&by("bot", AuthorKind::Agent, 1), None).unwrap().id.run;
    for line in 0..PASSAGES {
        let steps = [Step::Typed(Splice { at: line * LINE.len() + 38, delete: 2, insert: "45" })];
        document.edit(&Edit { run, base: None, steps: &steps, unit: Unit::Scalar, key: None }).unwrap();
    }
    let AnchorRange { start, end } = document.anchor_range(4..9);
    let note = to_value(&Note {
        text: "Who?".into(),
        anchors: Some([start, end].map(|it| it.to_string())),
        ..Note::default()
    });
    let thread = document.set_attributes(&[(THREADS, &note)], &by("ada", AuthorKind::Person, 2), None).unwrap().id.run;
    (document, thread, run)
}

#[test]
fn of_racing_writes_the_most_careful_counts() {
    for seed in 0..200 {
        let (mut rng, (document, name, run)) = (fastrand::Rng::with_seed(seed), contract());
        let ids = Vec::from_iter(document.redline(run).unwrap().into_iter().map(|passage| passage.id));
        let mut replicas = vec![Replica { document, has: BTreeSet::new() }; 3];
        let mut acts: Vec<(Act, BTreeSet<usize>)> = Vec::new();
        for nonce in 3..25 {
            let from = replicas[rng.usize(..3)].clone();
            let Replica { document, has } = &mut replicas[rng.usize(..3)];
            if rng.bool() {
                let mut backlog = from.document.backlog(&document.landmarks());
                from.document
                    .next_changes(&mut backlog, usize::MAX)
                    .iter()
                    .for_each(|it| _ = document.receive(it).unwrap());
                has.extend(from.has);
            }
            let (signature, yes, passage) =
                (by("ada", AuthorKind::Person, nonce), rng.u8(..3) > 0, rng.usize(..PASSAGES));
            let act = match rng.u8(..60) {
                0 => Act::Delete,
                1..4 => Act::TakeBack(passage),
                4..12 => Act::Reply,
                12..26 => Act::Resolve(yes),
                26..38 => Act::Share(yes),
                _ => Act::Accept(rng.bool().then_some(passage), yes),
            };
            let reply = to_value(&Note { text: "Us.".into(), ..Note::default() });
            let mut set = |part, value| document.set_attributes(&[(&attribute(name, part), value)], &signature, None);
            match act {
                Act::Reply => set(REPLY, &reply),
                Act::Resolve(yes) => set(RESOLVED, if yes { YES } else { "" }),
                Act::Share(yes) => set(SHARED, if yes { YES } else { "" }),
                Act::Delete => set(DELETED, ""),
                Act::Accept(one, yes) => {
                    let edits =
                        document.edits_to_accept(run, &document.version(), one.map(|it| &ids[it..=it]), yes).unwrap();
                    document.accept((run, &edits), yes, &signature, None)
                }
                Act::TakeBack(one) => {
                    document.revert(&Selection::Passages { run, ids: vec![ids[one].clone()] }, &signature, None)
                }
            }
            .unwrap();
            acts.push((act, has.clone()));
            has.insert(acts.len() - 1);
            check(document, run, &Vec::from_iter(has.iter().map(|&it| (it, &acts[it]))), seed);
        }
    }
}

fn check(document: &Document, run: RunId, held: &[(usize, &(Act, BTreeSet<usize>))], seed: u64) {
    let such = |test: &dyn Fn(Act) -> bool| Vec::from_iter(held.iter().copied().filter(|(_, (act, _))| test(*act)));
    let standing = |test: &dyn Fn(Act) -> bool| {
        let all = such(test);
        Vec::from_iter(
            all.iter().filter(|(index, _)| all.iter().all(|(_, (_, saw))| !saw.contains(index))).map(|it| it.1),
        )
    };
    let all_say_yes = |test: &dyn Fn(Act) -> bool| {
        let says_yes =
            |(act, _): &&(Act, _)| matches!(act, Act::Resolve(true) | Act::Share(true) | Act::Accept(_, true));
        !standing(test).is_empty() && standing(test).iter().all(says_yes)
    };
    let (replies, resolves) = (such(&|act| act == Act::Reply), |act| matches!(act, Act::Resolve(_)));
    let saw_all = standing(&resolves).iter().any(|(_, saw)| replies.iter().all(|(reply, _)| saw.contains(reply)));
    let wanted = (replies.len(), all_say_yes(&resolves) && saw_all, all_say_yes(&|act| matches!(act, Act::Share(_))));
    let found =
        thread(document, &placed(document)[0], Unit::Scalar).map(|it| (it.replies.len(), it.resolved, it.shared));
    assert_eq!(found, such(&|act| act == Act::Delete).is_empty().then_some(wanted), "seed {seed}");
    let review =
        |passage| match all_say_yes(&|act| matches!(act, Act::Accept(one, _) if one.is_none_or(|it| it == passage))) {
            _ if !such(&|act| act == Act::TakeBack(passage)).is_empty() => Review::TakenBack,
            true => Review::Accepted,
            false => Review::Open,
        };
    let wanted = Vec::from_iter((0..PASSAGES).map(review));
    let found = document.redline(run).unwrap().into_iter().map(|it| (it.reverted, it.accepted_by.is_some()));
    assert!(found.eq(wanted.iter().map(|it| (*it == Review::TakenBack, *it == Review::Accepted))), "seed {seed}");
    let whole = [Review::Open, Review::Accepted].into_iter().find(|it| wanted.contains(it));
    assert_eq!(document.review_of(run), whole.unwrap_or(Review::TakenBack), "seed {seed}");
}

#[test]
fn a_flood_of_replies_neither_shuts_out_nor_hides_anothers() {
    let (mut document, ..) = contract();
    let name = document.writes_of(THREADS)[0].run;
    let reply = |document: &mut Document, signature: Signature, text: String| {
        let note = to_value(&Note { text, ..Note::default() });
        document.set_attributes(&[(&attribute(name, REPLY), &note)], &signature, None).unwrap();
    };
    reply(&mut document, by("ada", AuthorKind::Person, 10), "Mine.".to_owned());
    for n in 0..1_000 {
        assert_eq!(sizes::check_room(&document, name, "bot").is_ok(), n < 69);
        assert_eq!(sizes::check_room(&document, name, "ada").is_ok(), n < 275);
        reply(&mut document, by("bot", AuthorKind::Agent, 11 + n), format!("{n:\u{1}<10000}"));
    }
    let Thread { replies, unlisted, .. } = thread(&document, &placed(&document)[0], Unit::Scalar).unwrap();
    assert_eq!((replies.len(), unlisted), (138, Some(863)));
    assert!(replies[0].text == "Mine." && replies[137].text.starts_with("999"));
}
