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

#[test]
fn a_revert_of_the_deletion_lists_only_what_stays_away() {
    let (mut both, edits, _) = raced(&[(AT, 3)]);
    let revert = both.take_back(edits[0].run);
    assert_eq!(both.report(revert).unwrap().kept, []);
    let kim = both.start("kim");
    rewrite(&mut both, kim, "[new |]");
    let kept = both.report(revert).unwrap().kept;
    assert_eq!(kept.iter().map(|it| (&it.text[..], &it.by[0].0[..])).collect::<Vec<_>>(), [("new", "kim")]);
}

#[test]
fn the_word_goes_with_its_sentence_and_comes_along_if_that_is_pasted() {
    for (before, after) in [("Send a ", " invoice."), ("", " invoices are due."), ("Invoices are ", ".")] {
        // The paster has heard of nothing, of the hop, or also of what a server made of it.
        for heard in 0..3 {
            let mut here = created(&format!("Law applies. {before}correct{after} Tax is extra.\n"));
            let [agent, ann, bob] = ["agent", "ann", "bob"].map(|author| here.start(author));
            rewrite(&mut here, agent, "[correct|valid]");
            let at = "Law applies. ".len() + before.len();
            type_keys(&mut here, ann, at, "New");
            let (mut there, sentence) = (here.clone(), format!("{before}Newvalid{after}"));
            type_keys(&mut here, ann, at + 3, " ");
            rewrite(&mut there, bob, &format!("[{sentence}|]"));
            let without = meet([here.clone(), there.clone()]);
            assert_eq!(without.text(), "Law applies.   Tax is extra.\n");
            [&here, &without].into_iter().take(heard).for_each(|other| there.pull(other));
            there.splice(bob, there.text().len(), 0, &sentence);
            let mut both = meet([without, there]);
            // Two spaces that only the paste brings together show as one.
            let hole = if heard == 0 { "  " } else { " " };
            let pasted = |word| format!("Law applies.{hole}Tax is extra.\n{before}New {word}{after}");
            assert_eq!(both.text(), pasted("valid"), "{heard}");
            both.take_back(agent);
            assert_eq!(both.text(), pasted("correct"), "{heard}");
        }
    }
}
