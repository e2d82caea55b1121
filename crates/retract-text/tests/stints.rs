//! A run that forks, and is written with several tokens, is cut into the same stints as in a plain model.

use fastrand::Rng;
use retract_text::{AuthorKind, Document, Edit, Signature, Splice, Step, TokenId, Unit, Version};

fn token(id: u64) -> Option<TokenId> {
    Some(TokenId { id, issued_ms: 0 })
}

fn signed(token: Option<TokenId>, time_ms: u64) -> Signature {
    let (author, label, origin) = ("bot".into(), String::new(), String::new());
    Signature { author, kind: AuthorKind::Agent, label, origin, time_ms, nonce: time_ms, automatic: false, token }
}

/// A stint's time of beginning is its place in `stints`.
fn play(seed: u64) {
    let (mut rng, mut document) = (Rng::with_seed(seed), Document::new());
    document.create(&signed(None, 0), "Pay in 30 days.", &[], None).unwrap();
    let run = document.open_run(&signed(token(0), 0), None).unwrap().id.run;
    // Each stint's token, and how many operations there were after its last edit.
    let mut stints = vec![(token(0), document.operations())];
    let (mut bases, mut starts) = (vec![(document.version(), 0)], Vec::new());
    for step in 0..40 {
        let back = if rng.u64(..4) < seed % 4 { rng.usize(..bases.len()) } else { 0 };
        let (base, mut stint) = bases[bases.len() - 1 - back].clone();
        let with = if rng.bool() { stints[stint].0 } else { token(rng.u64(..3)) };
        let insert = format!("{} ", char::from_u32(0x4e00 + step).unwrap());
        let steps =
            [Step::Typed(Splice { at: 0, delete: rng.usize(..2) * usize::from(step % 5 == 0), insert: &insert })];
        let before = document.operations();
        let id =
            document.edit(&Edit { run, base: Some(&base), steps: &steps, unit: Unit::Scalar, key: None }).unwrap().id;
        let (after, is_new) = (document.operations(), with != stints[stint].0);
        assert_eq!(document.needs_handover(id, with), is_new, "seed {seed}");
        if is_new {
            stint = stints.len();
            stints.push((with, after));
            document.hand_over(id, &signed(with, stint as u64)).unwrap();
        }
        stints[stint].1 = after;
        bases.push((Version::from(id), stint));
        starts.push((before, with));
    }
    for (index, &(since, _)) in starts.iter().enumerate() {
        let wanted = token(rng.u64(..3));
        let found = document.stints_since(since, |by| by.token == wanted);
        let has_grown = starts[index..].iter().any(|(_, with)| *with == wanted);
        assert_eq!(found.len(), stints.iter().filter(|it| has_grown && it.0 == wanted).count(), "seed {seed}");
        for (_, stint) in found {
            let (with, end) = stints[stint.by.time_ms as usize];
            assert_eq!(with, wanted, "seed {seed}");
            let is_marked =
                |held| document.lapse_by_revocation(&stint, retract_text::Held::AtRevocation(held)).is_some();
            // A stint's handover comes after its first edit.
            assert_eq!([is_marked(end + 1), is_marked(end - 1)], [false, end > starts[0].0], "seed {seed}");
        }
    }
}

#[test]
fn each_edit_is_in_the_last_stint_on_the_way_to_it() {
    (0..400).for_each(play);
}
