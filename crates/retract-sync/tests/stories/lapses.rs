//! Edits that had not seen their writer's removal, or their token's revocation, stay and are marked. No others are.

use retract_store::{Disk, MemoryDisk, Store};
use retract_sync::*;
use retract_text::{Action, Document, RunId, Selection, Signature, Splice, Step, TokenId, Unit, Why, Written};

use crate::cluster::{Cluster, Name, writer};
use crate::laptops::office;

const SERVERS: [Name; 3] = ["ada", "ben", "cyd"];
const TEXT: &str = "Pay 100 now.\nGive notice.\nKeep records.\n";

struct Story {
    cluster: Cluster,
    doc: DocId,
}

fn bearer(author: &str, id: u64) -> Writer {
    Writer { token: Some(TokenId { id, issued_ms: id }), ..writer(author) }
}

fn eve() -> Writer {
    bearer("eve", 1)
}

impl Story {
    fn new() -> Self {
        let mut cluster = Cluster::of(&SERVERS);
        let doc = cluster.create("ada", TEXT);
        Self { cluster, doc }
    }

    fn write(
        &mut self,
        name: Name,
        by: &Writer,
        make: impl FnOnce(&mut Document, &Signature) -> Result<Written, retract_text::Error>,
    ) -> RunId {
        self.cluster.own_text(name, self.doc);
        let now = self.cluster.now();
        let signature = self.cluster.node(name).sign(now, by, "");
        let written = self.cluster.node(name).write(now, self.doc, |document| make(document, &signature));
        self.cluster.pass(200);
        written.unwrap().run
    }

    fn open(&mut self, name: Name, by: &Writer) -> Option<RunId> {
        Some(self.write(name, by, |document, signature| document.open_run(signature, None)))
    }

    fn step(&mut self, name: Name, by: &Writer, run: Option<RunId>, step: Step) -> RunId {
        let (now, edit) =
            (self.cluster.now(), EditRequest { run, base: None, steps: &[step], unit: Unit::Scalar, key: None });
        let change = self.cluster.node(name).edit(now, self.doc, by, &edit).unwrap();
        self.cluster.pass(200);
        change.run
    }

    fn replace(&mut self, name: Name, by: &Writer, run: Option<RunId>, old: &str, insert: &str) -> RunId {
        let at = self.cluster.own_text(name, self.doc).find(old).unwrap();
        self.step(name, by, run, Step::Typed(Splice { at, delete: old.len(), insert }))
    }

    fn share(&mut self, name: Name, by: &str, authors: Option<&[&str]>) {
        let authors: Option<Vec<String>> = authors.map(|all| all.iter().map(|&it| it.into()).collect());
        self.write(name, &writer(by), |document, signature| {
            let change = Access::of(document).change_to(authors.as_deref(), signature);
            Access::write(document, change.as_ref(), signature, None)
        });
    }

    fn revoke(&mut self, name: Name, revocation: Revocation) {
        let now = self.cluster.now();
        self.cluster.node(name).revoke(now, &revocation.to_string()).unwrap();
        self.cluster.pass(2_000);
    }

    /// Ends Eve's access in one way alone.
    fn shut_out(&mut self, how: &str) {
        match how {
            "removal" => self.share("ada", "clerk", Some(&["clerk", "lou"])),
            "token" => self.revoke("ada", Revocation::Id(format!("{:016x}", 1))),
            _ => self.revoke("ada", Revocation::of_name(" EVE", 1)),
        }
    }

    fn restart(&mut self, name: Name) {
        self.cluster.power_off(name);
        self.cluster.start(name);
        self.cluster.pass(3_000);
    }

    #[track_caller]
    fn marks(&mut self) -> Vec<String> {
        self.marks_for(Why::Unauthorized)
    }

    /// After a heal, each mark's text and authors, on which the servers agree.
    #[track_caller]
    fn marks_for(&mut self, why: Why) -> Vec<String> {
        self.cluster.heal();
        self.cluster.pass(8_000);
        let holders = self.cluster.holders(self.doc);
        let [first, others @ ..] = [0, 1, 2].map(|at| holders[at]).map(|name| {
            self.cluster.read(name, self.doc).unwrap();
            let now = self.cluster.now();
            self.cluster.node(name).read(now, self.doc, |document| document.places().check).unwrap()
        });
        assert!(others.iter().all(|other| *other == first), "{first:?} {others:?}");
        let marks = first.iter().filter(|mark| mark.why == why);
        marks
            .map(|mark| format!("{}: {}", Vec::from_iter(mark.by.iter().map(|by| &by.0[..])).join(" "), mark.text))
            .collect()
    }
}

const WAYS: [&str; 3] = ["removal", "token", "name"];

#[test]
fn only_the_edits_that_a_cut_off_server_took_are_marked() {
    for (how, in_one_run, restarts) in
        WAYS.into_iter().flat_map(|how| [(how, true, true), (how, true, false), (how, false, true)])
    {
        let mut story = Story::new();
        let run = in_one_run.then(|| story.open("cyd", &eve())).flatten();
        story.replace("cyd", &eve(), run, "records", "books");
        story.cluster.isolate("cyd");
        story.shut_out(how);
        story.replace("cyd", &eve(), run, "100", "999");
        story.replace("cyd", &bearer("lou", 7), None, "notice", "word");
        if restarts {
            SERVERS.into_iter().for_each(|name| story.restart(name));
        }
        assert_eq!(story.marks(), ["eve: 999"], "{how} {in_one_run} {restarts}");
        assert_eq!(story.cluster.read("ben", story.doc).unwrap(), "Pay 999 now.\nGive word.\nKeep books.\n");
    }
}

#[test]
fn earlier_work_is_not_marked_by_a_server_that_gets_it_late() {
    for how in WAYS {
        let mut story = Story::new();
        story.cluster.power_off("cyd");
        let run = story.open("ada", &eve());
        story.replace("ada", &eve(), run, "100", "200");
        story.replace("ada", &eve(), None, "notice", "word");
        story.cluster.pass(story.cluster.tuning.run_pause_ms + 2_000);
        story.restart("ada");
        story.restart("ben");
        story.shut_out(how);
        story.cluster.start("cyd");
        assert_eq!(story.marks(), [""; 0], "{how}");
        story.cluster.restart_with("cyd", Default::default());
        assert_eq!(story.marks(), [""; 0], "{how}");
    }
}

#[test]
fn an_edit_through_a_colleagues_offline_laptop_is_marked() {
    for how in WAYS {
        let (cluster, doc) = office();
        let mut story = Story { cluster, doc };
        story.cluster.isolate("laptop");
        story.shut_out(how);
        story.cluster.node("laptop").keep_proof("eve".into(), "token of eve".into());
        story.replace("laptop", &eve(), None, "Pay", "Waive");
        story.cluster.append("laptop", doc, "lou", None, "\nMine.");
        assert_eq!(story.marks(), ["eve: Waive."], "{how}");
    }
}

#[test]
fn each_edit_of_a_run_is_judged_by_its_own_token() {
    let (mut story, fresh) = (Story::new(), bearer("eve", 2));
    let (old_run, new_run) = (story.open("ada", &eve()), story.open("ada", &fresh));
    story.cluster.isolate("cyd");
    story.shut_out("token");
    story.replace("ada", &fresh, old_run, "records", "books");
    story.replace("cyd", &fresh, new_run, "notice", "word");
    story.replace("cyd", &eve(), new_run, "100", "999");
    assert_eq!(story.marks(), ["eve: 999"]);
    story.replace("ada", &fresh, new_run, "Keep", "Hold");
    assert_eq!(story.marks(), ["eve: 999"]);
}

#[test]
fn of_two_tokens_that_take_turns_in_a_run_only_the_revoked_one_is_marked() {
    let (mut story, fresh) = (Story::new(), bearer("eve", 2));
    let run = story.open("cyd", &fresh);
    let turn =
        |story: &mut Story, by: &Writer, n: usize| story.replace("cyd", by, run, "Keep", &format!("line{n}\nKeep"));
    (0..12).for_each(|n| _ = turn(&mut story, &if n % 2 == 0 { fresh.clone() } else { eve() }, n));
    story.cluster.isolate("cyd");
    story.shut_out("token");
    for (by, old, new) in [(eve(), "100", "999"), (fresh, "notice", "word"), (eve(), "records", "books")] {
        story.replace("cyd", &by, run, old, new);
    }
    assert_eq!(story.marks(), ["eve: 999", "eve: books."]);
}

#[test]
fn a_backlog_that_is_merged_from_a_snapshot_is_marked() {
    for how in WAYS {
        let mut story = Story::new();
        let run = story.open("cyd", &eve());
        story.replace("cyd", &eve(), run, "records", "books");
        story.cluster.isolate("cyd");
        story.shut_out(how);
        story.replace("cyd", &eve(), run, "100", "999");
        for _ in 0..60 {
            (0..1_000).for_each(|_| _ = story.cluster.append("cyd", story.doc, "lou", None, ""));
            story.cluster.pass(10);
        }
        assert_eq!(story.marks(), ["eve: 999"], "{how}");
        assert!(story.cluster.node("ada").counters().transfers + story.cluster.node("ben").counters().transfers > 0);
    }
}

#[test]
fn what_someone_writes_once_they_are_let_in_again_is_not_marked() {
    let mut story = Story::new();
    let run = story.open("cyd", &eve());
    story.cluster.isolate("cyd");
    story.shut_out("removal");
    story.replace("cyd", &eve(), run, "100", "999");
    assert_eq!(story.marks(), ["eve: 999"]);
    story.share("ada", "clerk", None);
    story.replace("cyd", &eve(), run, "records", "books");
    assert_eq!(story.marks(), ["eve: 999"]);
}

#[test]
fn a_server_that_lacks_a_readmission_marks_nothing_that_came_after_it() {
    let mut story = Story::new();
    let run = story.open("cyd", &eve());
    story.cluster.isolate("cyd");
    story.shut_out("removal");
    story.replace("cyd", &eve(), run, "100", "999");
    story.cluster.isolate("ada");
    story.cluster.mend("ben", "cyd");
    story.cluster.pass(8_000);
    story.share("ada", "clerk", Some(&["clerk", "eve"]));
    story.replace("ada", &eve(), run, "records", "books");
    assert_eq!(story.marks(), ["eve: 999"]);
}

#[test]
fn an_edit_on_an_old_base_is_not_marked_if_it_overtakes_its_authors_readmission() {
    for in_old_run in [false, true] {
        let mut story = Story::new();
        let run = in_old_run.then(|| story.open("ben", &eve())).flatten();
        story.replace("ben", &eve(), run, "notice", "word");
        let now = story.cluster.now();
        let base = story.cluster.node("ben").read(now, story.doc, |document| document.version()).unwrap();
        story.shut_out("removal");
        story.cluster.isolate("cyd");
        story.share("ada", "clerk", Some(&["clerk", "eve"]));
        story.cluster.mend("ben", "cyd");
        let steps = [Step::Typed(Splice { at: 4, delete: 3, insert: "200" })];
        let edit = EditRequest { run, base: Some(&base), steps: &steps, unit: Unit::Scalar, key: None };
        let now = story.cluster.now();
        story.cluster.node("ben").edit(now, story.doc, &eve(), &edit).unwrap();
        story.cluster.pass(200);
        assert_eq!(story.marks(), [""; 0], "{in_old_run}");
    }
}

#[test]
fn earlier_work_is_not_marked_because_the_first_server_to_hear_was_behind() {
    for how in ["token", "name"] {
        let mut story = Story::new();
        story.cluster.isolate("ada");
        let run = story.open("ben", &eve());
        story.replace("ben", &eve(), run, "100", "200");
        story.cluster.pass(30_000);
        story.cluster.heal();
        story.shut_out(how);
        assert_eq!(story.marks(), [""; 0], "{how}");
    }
}

#[test]
fn earlier_work_is_not_marked_by_a_server_that_heard_first_and_gets_its_copy_later() {
    let mut story = Story::new();
    story.cluster.add("dan", |_| {});
    story.cluster.pass(20_000);
    let holders = story.cluster.holders(story.doc);
    let apart = story.cluster.names().into_iter().find(|name| !holders.contains(name)).unwrap();
    let run = story.open(holders[0], &eve());
    story.replace(holders[0], &eve(), run, "100", "200");
    holders.iter().for_each(|name| story.restart(name));
    story.revoke(apart, Revocation::Id(format!("{:016x}", 1)));
    holders.iter().for_each(|name| story.restart(name));
    story.cluster.drain(apart, holders[2]).unwrap();
    story.cluster.pass(30_000);
    story.cluster.read(apart, story.doc).unwrap();
    let now = story.cluster.now();
    assert_eq!(story.cluster.node(apart).read(now, story.doc, |document| document.places().check).unwrap(), []);
}

#[test]
fn the_guest_of_someone_who_was_being_removed_is_marked() {
    for opens in [false, true] {
        let mut story = Story::new();
        story.share("ada", "clerk", Some(&["clerk", "eve"]));
        story.cluster.isolate("cyd");
        story.share("ada", "clerk", Some(&["clerk"]));
        if opens {
            story.share("cyd", "clerk", None);
        } else {
            story.share("cyd", "eve", Some(&["clerk", "eve", "max"]));
        }
        story.replace("cyd", &writer("max"), None, "100", "999");
        assert_eq!(story.marks(), ["max: 999"], "{opens}");
    }
}

#[test]
fn a_deletion_a_move_and_a_revert_are_marked() {
    for how in WAYS {
        for (act, marked) in [("delete", "eve: Pay"), ("move", "eve: Keep records."), ("revert", "eve: notice.")] {
            let mut story = Story::new();
            let run = story.replace("ada", &writer("lou"), None, "notice", "word");
            story.cluster.isolate("cyd");
            story.shut_out(how);
            let at = story.cluster.own_text("cyd", story.doc).find("Keep").unwrap();
            match act {
                "delete" => story.replace("cyd", &eve(), None, " 100", ""),
                "move" => story.step("cyd", &eve(), None, Step::Move { at, len: 14, to: 0 }),
                _ => story.write("cyd", &eve(), |document, by| document.revert(&Selection::Runs(vec![run]), by, None)),
            };
            assert_eq!(story.marks().concat().trim_end(), marked, "{how}");
        }
    }
}

#[test]
fn a_mark_goes_when_it_is_settled_or_its_run_is_taken_back() {
    let mut story = Story::new();
    story.cluster.isolate("cyd");
    story.shut_out("token");
    story.replace("cyd", &eve(), None, "100", "999");
    let second = story.open("cyd", &eve());
    story.replace("cyd", &eve(), second, "records", "books");
    assert_eq!(story.marks(), ["eve: 999", "eve: books."]);
    story.write("ben", &writer("lou"), |document, by| {
        let plan = document.plan(&document.places().check[0].id, Action::Leave, false).unwrap();
        document.settle(plan, by, None)
    });
    assert_eq!(story.marks(), ["eve: books."]);
    story.write("ben", &writer("lou"), |document, by| {
        document.revert(&Selection::Runs(Vec::from_iter(second)), by, None)
    });
    assert_eq!(story.marks(), [""; 0]);
}

/// The marks of an edit in a run that was open when a server without a copy, and cut off, took the revocation.
fn marks_where_no_holder_heard(restarts: bool) -> Vec<String> {
    let mut story = Story::new();
    story.cluster.add("dan", |_| {});
    story.cluster.pass(20_000);
    let holders = story.cluster.holders(story.doc);
    let apart = story.cluster.names().into_iter().find(|name| !holders.contains(name)).unwrap();
    let run = story.open(holders[0], &eve());
    story.cluster.isolate(apart);
    story.revoke(apart, Revocation::Id(format!("{:016x}", 1)));
    story.replace(holders[0], &eve(), run, "100", "999");
    holders.into_iter().filter(|_| restarts).for_each(|name| story.restart(name));
    story.marks()
}

#[test]
fn an_open_run_is_marked_if_no_holder_heard_of_the_revocation_in_time() {
    assert_eq!(marks_where_no_holder_heard(false), ["eve: 999"]);
}

#[test]
fn a_restart_of_all_holders_hides_no_edit_of_a_revoked_token() {
    assert_eq!(marks_where_no_holder_heard(true), ["eve: 999"]);
}

#[test]
fn a_title_that_is_set_after_access_has_ended_is_marked_while_it_stands() {
    let rename = |story: &mut Story, name, by: &Writer, title| {
        story.write(name, by, |document, by| document.set_attributes(&[(attribute::TITLE, title)], by, None))
    };
    for (how, is_late) in WAYS.into_iter().flat_map(|how| [(how, false), (how, true)]) {
        let mut story = Story::new();
        rename(&mut story, "cyd", &eve(), "Terms");
        story.cluster.isolate("cyd");
        story.shut_out(how);
        if is_late {
            rename(&mut story, "cyd", &eve(), "Void");
            assert_eq!(story.marks_for(Why::Renamed), ["eve: "], "{how}");
            rename(&mut story, "ada", &writer("lou"), "Terms");
        }
        assert_eq!(story.marks_for(Why::Renamed), [""; 0], "{how} {is_late}");
    }
}

#[test]
fn a_revocation_on_a_cut_off_holder_marks_no_earlier_work() {
    for (is_automatic, goes_on, is_reloaded) in
        [(false, false, false), (true, false, false), (false, true, false), (false, false, true)]
    {
        let mut story = Story::new();
        story.cluster.isolate("ada");
        let run = (!is_automatic).then(|| story.open("ben", &eve())).flatten();
        story.replace("ben", &eve(), run, "100", "200");
        story.cluster.pass(if is_automatic { 2_000 } else { 30_000 });
        story.shut_out("token");
        if is_reloaded {
            story.restart("ben");
            story.restart("cyd");
            story.cluster.isolate("ada");
        }
        if goes_on {
            story.replace("ben", &eve(), run, "records", "books");
        }
        story.cluster.pass(story.cluster.tuning.run_pause_ms + 2_000);
        let marked = Vec::from_iter(goes_on.then_some("eve: books."));
        assert_eq!(story.marks(), marked, "{is_automatic} {goes_on} {is_reloaded}");
    }
}

#[test]
fn a_restart_of_all_holders_marks_no_run_that_was_left_open_long_before() {
    let mut story = Story::new();
    story.cluster.add("dan", |_| {});
    story.cluster.pass(20_000);
    let holders = story.cluster.holders(story.doc);
    let apart = story.cluster.names().into_iter().find(|name| !holders.contains(name)).unwrap();
    let run = story.open(holders[0], &eve());
    story.replace(holders[0], &eve(), run, "100", "200");
    story.cluster.pass(60_000);
    story.cluster.isolate(apart);
    story.revoke(apart, Revocation::Id(format!("{:016x}", 1)));
    holders.into_iter().for_each(|name| story.restart(name));
    assert_eq!(story.marks(), [""; 0]);
}

#[test]
fn a_holder_that_was_down_marks_nothing_that_the_others_had_saved_before_they_restarted() {
    let mut story = Story::new();
    story.cluster.add("dan", |_| {});
    story.cluster.pass(20_000);
    let holders = story.cluster.holders(story.doc);
    let apart = story.cluster.names().into_iter().find(|name| !holders.contains(name)).unwrap();
    let (up, down) = (&holders[..2], holders[2]);
    let run = story.open(up[0], &eve());
    story.replace(up[0], &eve(), run, "notice", "word");
    story.cluster.pass(20_000);
    story.cluster.power_off(down);
    story.replace(up[0], &eve(), run, "100", "200");
    story.cluster.pass(20_000);
    up.iter().for_each(|name| story.restart(name));
    story.revoke(apart, Revocation::Id(format!("{:016x}", 1)));
    up.iter().for_each(|name| story.restart(name));
    up.iter().for_each(|name| story.cluster.cut(down, name));
    story.cluster.start(down);
    story.cluster.pass(2_000);
    assert_eq!(story.marks(), [""; 0]);
}

/// The marks after a cut-off holder has revoked the token of an open run that it lacks.
fn marks_of_earlier_work(meanwhile: impl FnOnce(&mut Story)) -> Vec<String> {
    let mut story = Story::new();
    story.cluster.isolate("ada");
    let run = story.open("ben", &eve());
    story.replace("ben", &eve(), run, "100", "200");
    story.cluster.pass(30_000);
    story.shut_out("token");
    meanwhile(&mut story);
    story.marks()
}

#[test]
fn a_revocation_on_a_cut_off_holder_that_then_restarts_marks_no_earlier_work() {
    assert_eq!(marks_of_earlier_work(|story| story.restart("ada")), [""; 0]);
}

#[test]
fn nor_does_it_if_the_other_holders_take_a_colleagues_edit_and_restart() {
    let marks = marks_of_earlier_work(|story| {
        story.replace("ben", &writer("lou"), None, "notice", "word");
        ["ben", "cyd"].into_iter().for_each(|name| story.restart(name));
    });
    assert_eq!(marks, [""; 0]);
}

/// The marks after a cut-off holder has taken an edit in an open run, and its token is then revoked.
fn marks_of_unsaved_work(restarts_before: bool, restarts_after: bool) -> Vec<String> {
    let mut story = Story::new();
    let run = story.open("cyd", &eve());
    story.replace("cyd", &eve(), run, "records", "books");
    story.cluster.isolate("cyd");
    story.replace("cyd", &eve(), run, "100", "200");
    story.cluster.pass(30_000);
    restarts_before.then(|| story.restart("cyd"));
    story.shut_out("token");
    restarts_after.then(|| story.restart("cyd"));
    story.marks()
}

#[test]
fn an_unsaved_edit_from_before_the_revocation_is_not_marked() {
    for restarts_before in [false, true] {
        assert_eq!(marks_of_unsaved_work(restarts_before, false), [""; 0], "{restarts_before}");
    }
}

#[test]
fn an_unsaved_edit_from_before_the_revocation_is_not_marked_if_its_server_restarts() {
    assert_eq!(marks_of_unsaved_work(false, true), [""; 0]);
}

#[test]
fn a_server_that_looks_again_just_after_it_has_marked_an_edit_does_not_clear_it() {
    let mut story = Story::new();
    story.cluster.isolate("cyd");
    story.shut_out("token");
    story.replace("cyd", &eve(), None, "100", "999");
    story.cluster.heal();
    for id in 2..1_500 {
        // Each has every run looked at again.
        let now = story.cluster.now();
        story.cluster.node("ada").revoke(now, &Revocation::Id(format!("{id:016x}")).to_string()).unwrap();
        story.cluster.pass(2);
    }
    assert_eq!(story.marks(), ["eve: 999"]);
}

#[test]
fn honest_work_stays_unmarked_however_often_the_copies_grow_restart_and_are_replaced() {
    let mut story = Story::new();
    story.replace("ada", &writer("lou"), None, "records", "books");
    story.cluster.pass(5_000);
    story.replace("ada", &eve(), None, "100", "200");
    story.shut_out("token");
    for _ in 0..60 {
        story.cluster.append("ben", story.doc, "lou", None, "More.");
        story.cluster.pass(20_000);
    }
    SERVERS.into_iter().for_each(|name| story.restart(name));
    assert_eq!(story.marks(), [""; 0]);
    for name in SERVERS {
        story.cluster.restart_with(name, Default::default());
        assert_eq!(story.marks(), [""; 0], "{name}");
    }
}

#[test]
fn a_laptop_saves_with_a_cut_off_home_and_is_marked_if_its_owner_was_removed_meanwhile() {
    for is_removed in [false, true] {
        let (cluster, doc) = office();
        let mut story = Story { cluster, doc };
        for (near, far) in ["laptop", "cyd"].into_iter().flat_map(|near| [(near, "ada"), (near, "ben")]) {
            story.cluster.cut(near, far);
        }
        story.cluster.pass(30_000);
        if is_removed {
            story.share("ada", "clerk", Some(&["clerk"]));
        }
        let change = story.cluster.append("laptop", doc, "lou", None, "\nMine.");
        assert!(story.cluster.is_saved("laptop", doc, change));
        assert_eq!(story.marks(), Vec::from_iter(is_removed.then_some("lou: \nMine.")));
        assert_eq!(story.cluster.read("ben", doc).unwrap(), "Pay.\nMine.");
    }
}

/// Drains the document's holders one after another, each for a new server.
fn move_every_copy(story: &mut Story, spared: Name) {
    let first = story.cluster.holders(story.doc);
    for new in ["new1", "new2", "new3", "new4"] {
        story.cluster.add(new, |_| {});
        story.cluster.peer(new).config.join = vec![first[0].into()];
        story.cluster.cut(new, spared);
        story.restart(new);
    }
    first.iter().for_each(|name| _ = story.cluster.drain("new1", name).unwrap());
    story.cluster.pass(20_000);
}

#[test]
fn an_edit_is_marked_although_every_server_that_held_it_has_dropped_its_copy_before_it_heard() {
    let mut moved = 0;
    for skipped in 0..6 {
        let mut cluster = Cluster::of(&["ada", "ben", "cyd", "dan"]);
        (0..skipped).for_each(|_| _ = cluster.node("ada").new_doc_id());
        let mut story = Story { doc: cluster.create("ada", TEXT), cluster };
        story.cluster.pass(5_000);
        let first = story.cluster.holders(story.doc);
        let apart = story.cluster.names().into_iter().find(|name| !first.contains(name)).unwrap();
        // As on a slow clock, the run's date is from before the revocation.
        let run = story.open(first[0], &eve());
        story.cluster.isolate(apart);
        story.cluster.pass(1_000);
        story.revoke(apart, Revocation::Id(format!("{:016x}", 1)));
        story.replace(first[0], &eve(), run, "100", "999");
        move_every_copy(&mut story, apart);
        moved += usize::from(story.cluster.holders(story.doc).iter().all(|name| !first.contains(name)));
        story.cluster.heal();
        story.cluster.pass(1_000);
        story.cluster.holders(story.doc).into_iter().for_each(|name| story.restart(name));
        assert_eq!(story.marks(), ["eve: 999"], "{skipped}");
    }
    assert!(moved > 0);
}

#[test]
fn earlier_work_stays_unmarked_if_every_copy_moves_after_the_revocation_was_heard() {
    let mut story = Story::new();
    story.replace("ada", &eve(), None, "100", "200");
    story.shut_out("token");
    move_every_copy(&mut story, "nobody");
    assert!(story.cluster.holders(story.doc).iter().all(|name| !SERVERS.contains(name)));
    assert_eq!(story.marks(), [""; 0]);
    for name in story.cluster.holders(story.doc) {
        story.cluster.power_off(name);
        story.cluster.peer(name).disk.remove("blob-roster").unwrap();
        story.cluster.start(name);
        assert_eq!(story.marks(), [""; 0], "{name} hears of it a second time");
    }
}

/// Replaces each disk in turn, and seeds the last from a backup.
fn replace_disks(story: &mut Story, backup: &[u8]) {
    for name in SERVERS {
        let disk = MemoryDisk::default();
        if name == "cyd" {
            Node::restore(backup, &mut Store::open(disk.clone(), Default::default()).unwrap().0).unwrap();
        }
        story.cluster.restart_with(name, disk);
        story.cluster.pass(10_000);
    }
}

#[test]
fn a_restored_copy_leaves_what_its_backup_lacks_to_the_servers_that_bring_it() {
    for (is_open, is_abused) in [(false, false), (true, false), (true, true)] {
        let (mut story, mut backup) = (Story::new(), Vec::new());
        let run = is_open.then(|| story.open("ada", &eve())).flatten();
        story.replace("ada", &eve(), run, "now", "soon");
        story.cluster.pass(10_000);
        Node::back_up(&story.cluster.peer("cyd").disk.durable_copy(), &mut backup).unwrap();
        story.replace("ada", &eve(), run, "100", "200");
        story.cluster.pass(2_000);
        story.cluster.isolate("ben");
        story.shut_out("token");
        let marks =
            Vec::from_iter(is_abused.then(|| story.replace("ben", &eve(), run, "Keep", "Burn")).map(|_| "eve: Burn"));
        assert_eq!(story.marks(), marks);
        replace_disks(&mut story, &backup);
        assert_eq!(story.marks(), marks, "{is_open}");
        story.restart("cyd");
        assert_eq!(story.marks(), marks, "{is_open}, after a restart");
    }
}
