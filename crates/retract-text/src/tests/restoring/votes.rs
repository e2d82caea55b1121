//! Reviewers who decide the same passage apart from one another.

use fastrand::Rng;

use super::super::replica::{fresh, signed};
use super::super::review::story;
use crate::{Action, ChangeId, Choice, Choices, Document, Key, RunId, Selection, Signature};

/// A run of two edits, of which a lawyer has changed the first.
struct Dispute {
    document: Document,
    run: RunId,
    edits: [ChangeId; 2],
}

impl Dispute {
    fn new(seed: u64) -> Self {
        let typed = "Suppl[|y ends.\nTax is extra.\nA carr]";
        let corrections: [&[&str]; 3] = [
            &["1,000[|,000]"],
            &["[$1,000|nothing]", "[month|week]"],
            &[typed, "[The Supply ends.\n|]", "[A carrier pays $1,000 per month.\n|]"],
        ];
        let (mut document, run, lawyer) = story("The Supplier pays $250,000 per year.\n", &[], &[]);
        let edits = ["[$250,000|$1,000]", "[year|month]"].map(|edit| document.change(run, edit).id);
        corrections[seed as usize % 3].iter().for_each(|edit| _ = document.change(lawyer, edit));
        Self { document, run, edits }
    }

    /// One revert, settlement or undo. Half have a key, which another replica may use for the same request.
    fn decide(&self, document: &mut Document, rng: &mut Rng, nonce: u64, log: &mut Vec<String>) {
        let signature = Signature { time_ms: nonce, ..signed("ann", nonce) };
        let (kind, part, choice) = (rng.u8(..4), rng.usize(..3), rng.usize(..4));
        let name = format!("{kind} {part} {choice}");
        let key = rng.bool().then(|| Key::new("ann", &name, b""));
        if kind < 2 {
            let span = |&edit: &ChangeId| Selection::Span { first: edit, last: edit };
            let selection = self.edits.get(part).map_or(Selection::Runs(vec![self.run]), span);
            let contested = [Choice::Exact, Choice::Keep, Choice::Original, Choice::Original][choice];
            log.push(format!("revert {part} {contested:?}"));
            document.revert_with(&selection, &Choices { contested, ..Choices::default() }, &signature, key).unwrap();
        } else if kind == 2 {
            let action = [Action::Remove, Action::Keep, Action::Restore, Action::Restore][choice];
            let spot = document.places().spots.into_iter().find(|spot| spot.actions.contains(&action));
            if let Some(spot) = spot {
                log.push(format!("{action:?}"));
                document.enact(document.plan_settlement(&spot.ids[0], action, true).unwrap(), &signature, key).unwrap();
            }
        } else if let Some(revert) = { document.reverts().nth_back(part % 2) } {
            log.push(format!("undo {}", part % 2));
            document.undo(revert, &signature, key).unwrap();
        }
    }
}

fn stories(usual: u64) -> std::ops::Range<u64> {
    0..std::env::var("TANGLES").map_or(usual, |count| count.parse().unwrap())
}

#[test]
fn every_version_of_a_dispute_reads_the_same_in_any_order_of_arrival_and_after_a_reload() {
    for seed in stories(300) {
        let (dispute, mut rng, mut log) = (Dispute::new(seed), Rng::with_seed(seed), Vec::new());
        let (mut replicas, mut versions) = (vec![dispute.document.clone(); 3], Vec::new());
        for nonce in 1..16 {
            let (one, other) = (rng.usize(..3), replicas[rng.usize(..3)].clone());
            match rng.u8(..5) {
                0 => replicas[one].pull(&other),
                _ => dispute.decide(&mut replicas[one], &mut rng, nonce, &mut log),
            }
            versions.push((replicas[one].version(), replicas[one].text()));
        }
        let mut texts = Vec::new();
        for order in [[0, 1, 2], [2, 1, 0], [1, 2, 0]] {
            let mut all = dispute.document.clone();
            for change in order.into_iter().flat_map(|one| replicas[one].changes_for(&dispute.document)) {
                all.receive(&change).unwrap();
                all.assert_invariants();
            }
            for mut copy in [Document::load(&all.save()).unwrap(), all] {
                rng.shuffle(&mut versions);
                for (version, text) in &versions {
                    assert_eq!(&copy.text_at(version).unwrap(), text, "seed {seed}");
                }
                copy.assert_invariants();
                texts.push(copy.text());
            }
        }
        assert!(texts.iter().all(|text| *text == texts[0]), "seed {seed}: {texts:?}");
    }
}

#[test]
fn replicas_that_made_the_same_decisions_apart_keep_their_text() {
    let mut failures = Vec::new();
    for seed in stories(1_500) {
        let (dispute, mut log) = (Dispute::new(seed), Vec::new());
        let [mut here, there] = [10, 20].map(|nonce| {
            let (mut document, mut rng) = (dispute.document.clone(), Rng::with_seed(seed));
            log.clear();
            (0..rng.u64(1..6)).for_each(|step| dispute.decide(&mut document, &mut rng, nonce + step, &mut log));
            document
        });
        here.pull(&there);
        if here.text() != there.text() {
            failures.push(format!("seed {seed}: {log:?} makes {:?} of {:?}", here.text(), there.text()));
        }
    }
    failures.sort_by_key(String::len);
    assert!(failures.is_empty(), "{} fail\n{}", failures.len(), failures[..failures.len().min(4)].join("\n"));
}

#[test]
fn a_sentence_that_two_reviewers_restore_shows_once_and_goes_with_their_choices() {
    let Dispute { document: mut here, run, .. } = Dispute::new(2);
    let (mut there, before, wanted) = (here.clone(), here.text(), "Tax is extra.\nA carrier pays $250,000 per year.\n");
    let mut exact = here.clone();
    exact.take_back(run);
    let mut settlers = [exact.clone(), exact.clone()];
    let settlements = settlers.each_mut().map(|side| {
        let plan = side.plan_settlement(&side.places().spots[0].ids[0], Action::Restore, true).unwrap();
        side.enact(plan, &fresh("ann"), None).unwrap().id.run
    });
    for [first, second] in [settlements, [settlements[1], settlements[0]]] {
        let mut both = settlers[0].clone();
        both.pull(&settlers[1]);
        assert_eq!(both.text(), wanted);
        both.bring_back(first);
        assert_eq!(both.text(), wanted);
        both.bring_back(second);
        assert_eq!(both.text(), exact.text());
    }
    let revert = here.choose(run, Choice::Original);
    there.choose(run, Choice::Original);
    here.pull(&there);
    assert_eq!(here.text(), wanted);
    let mut kept = here.clone();
    let spot = kept.places().spots.into_iter().find(|spot| spot.actions.contains(&Action::Keep)).unwrap();
    kept.enact(kept.plan_settlement(&spot.ids[0], Action::Keep, true).unwrap(), &fresh("ann"), None).unwrap();
    here.bring_back(revert);
    assert_eq!([here.text(), kept.text()], [before.clone(), before]);
}

#[test]
fn a_keep_that_an_undo_revived_has_no_vote_while_its_own_side_has_chosen_original() {
    let Dispute { document, run, edits: [first, _] } = Dispute::new(1);
    let [(mut here, restored), (there, _)] = [10, 20].map(|nonce| {
        // The first spot is that of the oldest revert.
        let (mut side, at) = (document.clone(), |step| Signature { time_ms: step, ..signed("ann", nonce + step) });
        let keep = Choices { contested: Choice::Keep, ..Choices::default() };
        side.revert_with(&Selection::Runs(vec![run]), &keep, &at(1), None).unwrap();
        let part = side.revert(&Selection::Span { first, last: first }, &at(2), None).unwrap().id.run;
        let plan = side.plan_settlement(&side.places().spots[0].ids[0], Action::Restore, true).unwrap();
        let restored = side.enact(plan, &fresh("ann"), None).unwrap().id.run;
        side.bring_back(part);
        (side, restored)
    });
    here.pull(&there);
    assert_eq!([here.text(), there.text()], ["The Supplier pays $250,000 per week.\n"; 2]);
    // Without that choice, this side is for `keep` again.
    here.bring_back(restored);
    assert_eq!(here.text(), document.text());
}

#[test]
fn an_undo_of_an_undo_takes_back_both_reverts_that_named_one_run_in_two_ways() {
    let Dispute { document, run, edits: [first, last] } = Dispute::new(1);
    let ids = document.passages(run).unwrap().into_iter().map(|it| it.id).collect();
    for named in [Selection::Span { first, last }, Selection::Passages { run, ids }] {
        let (mut here, mut there) = (document.clone(), document.clone());
        there.choose(run, Choice::Keep);
        let choices = Choices { contested: Choice::Original, ..Choices::default() };
        let mut latest = here.revert_with(&named, &choices, &fresh("ben"), None).unwrap().id.run;
        here.pull(&there);
        for is_taken_back in [false, true, false, true, false] {
            latest = here.bring_back(latest);
            assert_eq!((here.revert_info(latest).unwrap().reverted, here.text()), (is_taken_back, document.text()));
        }
    }
}
