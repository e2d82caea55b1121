//! A request that a peer took while it was cut off must not change what its retry on another peer did.

use super::replica::{created, typed};
use crate::{Document, Edit, Key, OwnUndo, RunId, Splice, Unit};

fn key() -> Option<Key> {
    Some(Key::new("sam", "k", b""))
}

impl Document {
    /// Replaces some characters from the start of the first match.
    fn quote(&mut self, run: RunId, find: &str, delete: usize, insert: &str, key: Option<Key>) {
        let steps = typed(&[Splice { at: self.text().find(find).unwrap(), delete, insert }]);
        self.edit(&Edit { run, base: None, steps: &steps, unit: Unit::Scalar, key }).unwrap();
    }
}

/// Each side decides for itself on hearing of the other, until neither has more to write.
fn healed(mut sides: [Document; 2]) -> Document {
    for _ in 0..10 {
        let before = sides.clone();
        for side in &mut sides {
            before.iter().for_each(|other| side.pull(other));
            assert!(std::iter::from_fn(|| side.reconcile()).take(100).count() < 100, "it never ends");
        }
        if sides.iter().zip(&before).all(|(side, earlier)| side.version() == earlier.version()) {
            let [one, other] = sides;
            assert_eq!((one.text(), one.places()), (other.text(), other.places()));
            assert_eq!(Document::load(&one.save()).unwrap().text(), one.text());
            one.assert_invariants();
            one.verify().unwrap();
            return other;
        }
    }
    panic!("the replicas go on writing");
}

#[test]
fn a_retry_that_found_its_quote_elsewhere_stands() {
    for way in 0..48 {
        let [in_one_run, is_busy, is_corrected, inserts] = [1, 2, 4, 8].map(|bit| way & bit != 0);
        let mut healthy = created("Fees are due monthly. Notices go by post.");
        let [agent, kim, lee] = ["agent", "kim", "lee"].map(|author| healthy.start(author));
        let sentence = healthy.change(kim, "monthly.[| Pay within thirty days.]").id;
        let mut stranded = healthy.clone();
        let send = |side: &mut Document| {
            let run = if in_one_run { agent } else { side.start("agent") };
            if inserts {
                side.quote(run, " days", 0, " sixty", key())
            } else {
                side.quote(run, "thirty", 6, "sixty", key())
            }
        };
        let typing = if is_busy { "!!!!!!!!!" } else { "" };
        typing.chars().for_each(|_| _ = stranded.change(lee, "Fees[|!]"));
        send(&mut stranded);
        let ctrl_z = OwnUndo { run: kim, base: None, first: sentence, last: sentence, redo: false, key: None };
        match way / 16 {
            0 => _ = healthy.change(kim, "[ Pay within thirty days.|]"),
            1 => _ = healthy.take_back(kim),
            _ => _ = healthy.undo_own(&ctrl_z).unwrap(),
        }
        let ada = healthy.start("ada");
        healthy.change(ada, "post.[| Bills fall due after thirty days.]");
        send(&mut healthy);
        let mut wanted = healthy.text().replace("Fees", &format!("Fees{typing}"));
        if is_corrected {
            stranded.change(lee, "six[|-and-six]ty");
            wanted = wanted.replace("sixty", "six-and-sixty");
        }
        assert_eq!(healed([stranded, healthy]).text(), wanted, "way {way}");
    }
}

#[test]
fn of_copies_in_one_run_the_one_that_had_seen_more_stands() {
    let mut healthy = created("Pay within thirty days.");
    let [agent, kim] = ["agent", "kim"].map(|author| healthy.start(author));
    let mut stranded = healthy.clone();
    stranded.quote(agent, "thirty", 6, "sixty", key());
    healthy.change(kim, "[|Object within thirty days. ]Pay");
    healthy.quote(agent, "thirty", 6, "sixty", key());
    assert_eq!(healed([stranded, healthy]).text(), "Object within sixty days. Pay within thirty days.");
}
