//! What a document accepts and refuses.

use super::replica::{created, fresh};
use crate::{Change, Document, Edit, Error, Key, OwnUndo, Received, RunId, Selection, Splice, Step, Unit, Version};

fn edit<'a>(run: RunId, base: &'a Version, steps: &'a [Step<'a>]) -> Edit<'a> {
    Edit { run, base: Some(base), steps, unit: Unit::Scalar, key: None }
}

const SIXTY: [Step; 1] = [Step::Typed(Splice { at: 11, delete: 2, insert: "60" })];

#[test]
fn an_edit_retried_elsewhere_shows_once_although_others_changed_the_first_copy() {
    let mut first = created("Pay within 30 days.");
    let run = first.start("agent");
    let (base, mut second) = (first.version(), first.clone());
    let original = first.edit(&edit(run, &base, &SIXTY)).unwrap();
    let lawyer = first.start("lawyer");
    first.splice(lawyer, 11, 1, "9");
    let other = second.start("other");
    second.splice(other, 0, 0, "1. ");
    assert_eq!(second.edit(&edit(run, &base, &SIXTY)).unwrap().id, original.id);
    second.pull(&first);
    assert_eq!(second.text(), "1. Pay within 90 days.");
}

#[test]
fn a_closed_or_reverted_run_takes_retries_but_no_new_edits() {
    let mut document = created("Pay within 30 days.");
    let (run, base) = (document.start("agent"), document.version());
    let both = [SIXTY[0], Step::Typed(Splice { at: 0, delete: 3, insert: "Settle" })];
    let id = document.edit(&edit(run, &base, &both)).unwrap().id;
    document.close_run(run, 5).unwrap();
    assert_eq!(document.edit(&edit(run, &base, &SIXTY)).unwrap_err(), Error::RunClosed(run));
    document.take_back(run);
    assert_eq!(document.edit(&edit(run, &id.into(), &SIXTY)).unwrap_err(), Error::RunReverted(run));
    let again = document.edit(&edit(run, &base, &both)).unwrap();
    assert_eq!((again.id, again.change), (id, None));
    let info = document.run(run).unwrap();
    assert_eq!(
        (info.first, info.last, info.edits, info.closed_ms, info.reverted),
        (Some(id), Some(id), 2, Some(5), true)
    );
    assert_eq!(document.text(), "Pay within 30 days.");
}

#[test]
fn a_key_takes_effect_once_and_only_for_its_own_content() {
    let mut document = created("Pay within 30 days.");
    let run = document.start("agent");
    let splices = [Splice { at: 0, delete: 0, insert: "1. " }].map(Step::Typed);
    let keyed = |content: &[u8]| Edit {
        run,
        base: None,
        steps: &splices,
        unit: Unit::Scalar,
        key: Some(Key::new("agent", "k", content)),
    };
    let id = document.edit(&keyed(b"a")).unwrap().id;
    let mut document = Document::load(&document.save()).unwrap();
    assert_eq!(document.edit(&keyed(b"a")).unwrap().id, id);
    assert_eq!(document.edit(&keyed(b"b")).unwrap_err(), Error::KeyReused);
    assert_eq!(document.text(), "1. Pay within 30 days.");
}

#[test]
fn a_list_of_splices_is_all_or_nothing() {
    let mut document = created("a👩b");
    let (run, version) = (document.start("agent"), document.version());
    let mut second_at = |at| {
        let splices =
            [Splice { at: 0, delete: 0, insert: "x" }, Splice { at, delete: 0, insert: "y" }].map(Step::Typed);
        let written = document.edit(&Edit { unit: Unit::Utf16, ..edit(run, &version, &splices) });
        written.map(|_| document.text()).inspect_err(|_| assert_eq!(document.version(), version))
    };
    assert_eq!(second_at(3), Err(Error::SplitsCharacter { edit: 1 }));
    assert_eq!(second_at(6), Err(Error::OutOfRange { edit: 1, end: 6, len: 5 }));
    assert_eq!(second_at(4).unwrap(), "xa👩yb");
}

#[test]
fn a_change_waits_for_its_parents() {
    let (mut writer, mut reader) = (created("a"), created("a"));
    let run = writer.start("agent");
    writer.splice(run, 1, 0, "b");
    writer.take_back(run);
    let changes = writer.changes_for(&reader);
    reader.receive(&changes[0]).unwrap();
    assert_eq!(reader.receive(&changes[2]), Err(Error::Missing(changes[1].id().head())));
    assert!(!reader.run(run).unwrap().reverted);
    reader.pull(&writer);
    assert!(changes.iter().all(|change| reader.receive(change) == Ok(Received::Duplicate)));
}

#[test]
fn damaged_bytes_are_refused_or_make_another_change() {
    let mut writer = created("Pay within 30 days.");
    let (agent, lawyer) = (writer.start("agent"), writer.start("lawyer"));
    writer.splice(agent, 11, 2, "60");
    writer.splice(lawyer, 11, 1, "9");
    writer.take_back(agent);
    let mut reader = Document::new();
    for change in writer.changes_for(&reader) {
        for bit in 0..change.bytes().len() * 8 {
            let mut bytes = change.bytes().to_vec();
            bytes[bit / 8] ^= 1 << (bit % 8);
            let Ok(other) = Change::decode(&bytes) else { continue };
            assert_ne!(other.id(), change.id());
            let mut trial = reader.clone();
            match trial.receive(&other) {
                Ok(_) => Document::load(&trial.save()).unwrap().verify().unwrap(),
                Err(_) => assert_eq!(trial.save(), reader.save(), "a refusal changes nothing"),
            }
        }
        reader.receive(&change).unwrap();
    }
    let snapshot = writer.save();
    for index in 0..snapshot.len() {
        let mut bytes = snapshot.clone();
        bytes[index] ^= 1;
        assert!(Document::load(&bytes).ok().is_none_or(|loaded| loaded.save() == snapshot));
        assert!(Document::load(&snapshot[..index]).is_err());
    }
}

#[test]
fn ctrl_z_takes_back_only_ones_own_typing_and_is_no_revert() {
    let mut document = created("Fees.");
    let (ann, bob) = (document.start("ann"), document.start("bob"));
    let (first, last) = (document.splice(ann, 5, 0, " Term").id, document.splice(ann, 10, 0, ".").id);
    document.splice(bob, 0, 0, "1. ");
    let mut undo = |run, redo| {
        document.undo_own(&OwnUndo { run, base: None, first, last, redo, key: None }).map(|_| document.text())
    };
    assert!(matches!(undo(bob, false), Err(Error::BadSelection(_))));
    assert_eq!(undo(ann, false).unwrap(), "1. Fees.");
    assert_eq!(undo(ann, true).unwrap(), "1. Fees. Term.");
    assert_eq!(document.reverts().count(), 0);
}

#[test]
fn ctrl_z_of_retyping_brings_back_the_deletion_that_it_cancelled() {
    let mut document = created("in 30 days");
    let ann = document.start("ann");
    let erasing = (document.splice(ann, 4, 1, "").id, document.splice(ann, 3, 1, "").id);
    let retyping = (document.splice(ann, 3, 0, "3").id, document.splice(ann, 4, 0, "0").id);
    let mut undo = |(first, last), redo| {
        document.undo_own(&OwnUndo { run: ann, base: None, first, last, redo, key: None }).unwrap();
        document.text()
    };
    assert_eq!(undo(retyping, false), "in  days");
    assert_eq!(undo(erasing, false), "in 30 days");
    assert_eq!(undo(erasing, true), "in  days");
    assert_eq!(undo(retyping, true), "in 30 days");
}

#[test]
fn a_redline_reads_in_whole_words_and_each_passage_can_be_taken_back() {
    let mut document = created("Pay within 100 days of the invoice date. Notices go by post.");
    let (agent, lawyer) = (document.start("agent"), document.start("lawyer"));
    document.splice(agent, 13, 1, "");
    document.splice(agent, 54, 4, "");
    "email".chars().enumerate().for_each(|(index, key)| _ = document.splice(agent, 54 + index, 0, &key.to_string()));
    document.splice(lawyer, 11, 2, "45");
    let passages = document.redline(agent).unwrap();
    let readings: Vec<_> = passages.iter().map(|one| [&one.original, &one.written, &one.present]).collect();
    assert_eq!(readings, [["100", "10", "45"], ["post", "email", "email"]]);
    document
        .revert(&Selection::Passages { run: agent, ids: vec![passages[1].id.clone()] }, &fresh("reviewer"), None)
        .unwrap();
    assert_eq!(document.text(), "Pay within 45 days of the invoice date. Notices go by post.");
    assert_eq!(document.redline(agent).unwrap().iter().map(|one| one.reverted).collect::<Vec<_>>(), [false, true]);
}

#[test]
fn the_undo_of_a_revert_of_many_runs_leaves_earlier_reverts_standing() {
    let mut document = created("a b");
    let (first, second) = (document.start("agent"), document.start("agent"));
    document.splice(first, 0, 1, "X");
    document.splice(second, 2, 1, "Y");
    document.take_back(first);
    let both = document.revert(&Selection::Runs(vec![first, second]), &fresh("reviewer"), None).unwrap().id.run;
    let undo = document.bring_back(both);
    assert_eq!(document.text(), "a Y");
    let info = document.revert_info(both).unwrap();
    assert_eq!((info.runs, info.reverted, info.undone_by), (vec![second], false, Some(undo)));
}

#[test]
fn concurrent_attribute_writes_agree_and_a_later_one_wins() {
    let (mut here, mut there) = (created(""), created(""));
    here.set_attributes(&[("title", "Here")], &fresh("ann"), None).unwrap();
    there.set_attributes(&[("title", "There"), ("tag/a", "1")], &fresh("bob"), None).unwrap();
    here.pull(&there);
    there.pull(&here);
    assert_eq!(here.attribute("title"), there.attribute("title"));
    here.set_attributes(&[("title", "Later")], &fresh("ann"), None).unwrap();
    there.pull(&here);
    assert_eq!(
        Document::load(&there.save()).unwrap().attributes("t").collect::<Vec<_>>(),
        [("tag/a", "1"), ("title", "Later")]
    );
}

#[test]
fn an_edit_is_refused_at_a_base_where_its_run_stands_taken_back() {
    let mut document = created("a b");
    let run = document.start("agent");
    document.splice(run, 0, 0, "X");
    let revert = document.take_back(run);
    let base = document.version();
    document.bring_back(revert);
    let refused = document.edit(&edit(run, &base, &[Splice { at: 0, delete: 0, insert: "Y" }].map(Step::Typed)));
    assert_eq!((refused.err(), document.text().as_str()), (Some(Error::RunReverted(run)), "Xa b"));
}
