//! Deletions that race a key which takes the word before it across hidden text.

use super::replica::created;
use super::splices::{rewrite, type_keys};
use crate::{ChangeId, Document, OwnUndo, RunId};

const AT: usize = "Send a ".len();

/// Ann presses space after `new` while Bob makes some deletions. Gives those, and the run of the agent who hid a word there.
fn raced(deletions: &[(usize, usize)]) -> (Document, Vec<ChangeId>, RunId) {
    let mut here = created("Send a correct invoice.");
    let [agent, ann, bob] = ["agent", "ann", "bob"].map(|author| here.start(author));
    rewrite(&mut here, agent, "[correct|valid]");
    type_keys(&mut here, ann, AT, "new");
    let mut there = here.clone();
    type_keys(&mut here, ann, AT + 3, " ");
    let edits = deletions.iter().map(|&(at, len)| there.splice(bob, at, len, "").id).collect();
    (meet([here, there]), edits, agent)
}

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
    for (deletions, left) in [(&[(AT, 3)][..], ""), (&[(AT + 2, 1), (AT + 1, 1), (AT, 1)], ""), (&[(AT + 1, 1)], "nw")]
    {
        let (mut both, edits, agent) = raced(deletions);
        let bob = edits[0].run;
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

#[test]
fn a_deletion_follows_a_hop_of_its_own_run() {
    let mut here = created("Send a correct invoice.");
    let [agent, ann] = ["agent", "ann"].map(|author| here.start(author));
    rewrite(&mut here, agent, "[correct|valid]");
    type_keys(&mut here, ann, AT, "new");
    let mut there = here.clone();
    type_keys(&mut here, ann, AT + 3, " ");
    there.splice(ann, AT + 1, 1, "");
    let mut both = meet([here, there]);
    assert_eq!(both.text(), "Send a nw valid invoice.");
    both.take_back(ann);
    assert_eq!(both.text(), "Send a valid invoice.");
}

/// Faults that are known. Each test states what is right, and loses its mark with the fault.
mod open {
    use super::*;

    #[test]
    #[should_panic = "engine-5"]
    fn the_word_goes_with_its_sentence() {
        let (both, ..) = raced(&[(0, "Send a newvalid invoice.".len())]);
        assert_eq!(both.text().trim(), "", "engine-5");
    }

    #[test]
    #[should_panic = "engine-5"]
    fn a_revert_of_the_deletion_lists_nothing() {
        let (mut both, edits, _) = raced(&[(AT, 3)]);
        let revert = both.take_back(edits[0].run);
        assert_eq!(both.report(revert).unwrap().kept, [], "engine-5");
    }
}
