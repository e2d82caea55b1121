//! Deletions that race a key which takes the word before it across hidden text.

use super::replica::created;
use super::splices::{rewrite, type_keys};
use crate::{Document, OwnUndo};

fn meet([mut here, mut there]: [Document; 2]) -> Document {
    let before = here.clone();
    here.pull(&there);
    there.pull(&before);
    for side in [&mut here, &mut there] {
        while side.reconcile().is_some() {}
        side.assert_invariants();
        side.verify().unwrap();
    }
    assert_eq!(here.version(), there.version(), "both write the same changes");
    here
}

#[test]
fn a_word_that_is_deleted_as_its_typist_presses_space_stays_deleted() {
    let at = "Send a ".len();
    for (deletions, left) in [(&[(0, 3)][..], ""), (&[(2, 1), (1, 1), (0, 1)], ""), (&[(1, 1)], "nw")] {
        let mut here = created("Send a correct invoice.");
        let [agent, ann, bob] = ["agent", "ann", "bob"].map(|author| here.start(author));
        rewrite(&mut here, agent, "[correct|valid]");
        type_keys(&mut here, ann, at, "new");
        let mut there = here.clone();
        type_keys(&mut here, ann, at + 3, " ");
        let edits: Vec<_> = deletions.iter().map(|&(from, len)| there.splice(bob, at + from, len, "").id).collect();
        let mut both = meet([here, there]);
        assert_eq!(both.text(), format!("Send a {left} valid invoice."));
        assert!(Document::load(&both.save()).unwrap().reconcile().is_none());

        let mut undone = both.clone();
        let (first, last) = (edits[0], edits[edits.len() - 1]);
        undone.undo_own(&OwnUndo { run: bob, base: None, first, last, redo: false, key: None }).unwrap();
        assert_eq!(undone.text(), "Send a new valid invoice.");
        both.take_back(bob);
        assert_eq!(both.text(), "Send a new valid invoice.");
        both.take_back(agent);
        assert_eq!(both.text(), "Send a new correct invoice.");
    }
}
