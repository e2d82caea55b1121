//! What a Ctrl-Z or a redo cannot do in full is in `places`, as it would be in a revert's report.

use super::replica::{created, fresh};
use crate::{Action, Document, KeptKind, OwnUndo, Refusal, Written};

fn ctrl_z(document: &mut Document, edit: &Written, redo: bool) {
    let (run, first, last) = (edit.id.run, edit.id, edit.id);
    document.undo_own(&OwnUndo { run, base: None, first, last, redo, key: None }).unwrap();
}

fn places(document: &Document) -> Vec<(KeptKind, String, u32, String)> {
    let report = document.places();
    assert!(report.kept.iter().all(|it| report.spots.iter().any(|spot| spot.ids.contains(&it.id))));
    report.kept.into_iter().map(|it| (it.kind, it.text, it.at.chars, it.by[0].0.clone())).collect()
}

/// Lee has made `60` of `30`, and Kim `605` of that.
fn contested() -> (Document, Written) {
    let mut document = created("Pay in 30 days.");
    let [lee, kim] = ["lee", "kim"].map(|author| document.start(author));
    let edit = document.splice(lee, 7, 2, "60");
    document.splice(kim, 9, 0, "5");
    (document, edit)
}

#[test]
fn what_a_ctrl_z_leaves_is_listed_on_every_replica_until_its_redo() {
    let (mut document, edit) = contested();
    ctrl_z(&mut document, &edit, false);
    assert_eq!(document.text(), "Pay in 605 days.");
    let wanted = [(KeptKind::NotRestored, "30", 7, "kim"), (KeptKind::NotRemoved, "60", 7, "kim")];
    assert_eq!(places(&document), wanted.map(|(kind, text, at, by)| (kind, text.into(), at, by.into())));
    let mut other = Document::new();
    other.pull(&document);
    assert_eq!(other.places(), document.places());
    ctrl_z(&mut document, &edit, true);
    assert_eq!(places(&document), []);
}

#[test]
fn so_is_what_a_redo_does_not_delete() {
    let mut document = created("Pay in 30 days.");
    let [lee, kim] = ["lee", "kim"].map(|author| document.start(author));
    let edit = document.splice(lee, 7, 2, "60");
    ctrl_z(&mut document, &edit, false);
    document.splice(kim, 9, 0, "5");
    assert_eq!(places(&document), []);
    ctrl_z(&mut document, &edit, true);
    assert!(document.text().contains(" 305 "));
    assert!(places(&document).contains(&(KeptKind::NotRemoved, "30".into(), 7, "kim".into())));
}

#[test]
fn such_a_place_can_be_left_and_that_can_be_undone() {
    let (mut document, edit) = contested();
    ctrl_z(&mut document, &edit, false);
    let place = document.places().kept.remove(0).id;
    assert_eq!(document.plan(&place, Action::Restore, false).err(), Some(Refusal::OnlyLeave));
    let plan = document.plan(&place, Action::Leave, true).unwrap();
    let settlement = document.settle(plan, &fresh("reviewer"), None).unwrap().id.run;
    assert_eq!(places(&document).len(), 1);
    document.bring_back(settlement);
    assert_eq!(places(&document).len(), 2);
}

#[test]
fn what_a_reverts_report_has_is_not_listed_again() {
    let (mut document, edit) = contested();
    let revert = document.take_back(edit.id.run);
    let places = document.places();
    assert_eq!(places.kept, document.report(revert).unwrap().kept);
    assert!(places.spots.iter().all(|spot| spot.revert == Some(revert)));
}
