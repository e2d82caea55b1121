//! Paging through the cluster's documents while they change and move.

use retract_store::MemoryDisk;
use retract_sync::*;

use crate::cluster::{Cluster, Name};

/// Pages as the service does. `between` runs after each page.
fn page_through(cluster: &mut Cluster, name: Name, limit: u32, mut between: impl FnMut(&mut Cluster)) -> Vec<DocId> {
    let (mut filter, mut seen) = (Filter { limit, ..Filter::default() }, Vec::new());
    loop {
        let page = cluster.survey(name, Query::Documents(filter.clone()));
        assert_eq!(page.silent, []);
        seen.extend(page.documents.iter().map(|(doc, _)| *doc));
        let last = page.documents.get(limit as usize - 1).map(|(doc, listing)| (listing.rank_ms, *doc));
        filter.before = last.or(page.resume);
        filter.as_of_ms.get_or_insert(page.slowest_clock_ms);
        if filter.before.is_none() {
            return seen;
        }
        between(cluster);
    }
}

#[test]
fn documents_that_are_edited_between_pages_keep_their_places() {
    let mut cluster = Cluster::of(&["ada", "ben", "cyd"]);
    let mut docs: Vec<DocId> = (0..7).map(|_| cluster.create("ada", "Pay.")).collect();
    docs.reverse();
    let seen = page_through(&mut cluster, "ben", 2, |cluster| {
        docs.iter().for_each(|doc| cluster.append_saved("ada", *doc, " More."));
        cluster.pass(500);
    });
    assert_eq!(seen, docs);
}

#[test]
fn old_copies_that_were_handed_on_do_not_end_the_list_early() {
    let names = ["ada", "ben", "cyd", "dot", "eve", "fay", "gus", "hal", "ivy"];
    let mut cluster = Cluster::of(&names);
    let mut docs: Vec<DocId> = (0..60).map(|_| cluster.create("ada", "Pay.")).collect();
    cluster.pass(4_000);
    for doc in &docs[10..] {
        let home = cluster.holders(*doc)[0];
        cluster.append_saved(home, *doc, " More.");
    }
    cluster.pass(1_000);
    let mut seen = page_through(&mut cluster, "ben", 4, |_| {});
    seen.sort();
    docs.sort();
    assert_eq!(seen, docs);
}

#[test]
fn the_first_safe_after_a_new_disk_counts_what_it_holds() {
    let mut cluster = Cluster::of(&["ada", "ben", "cyd"]);
    (0..40).for_each(|_| _ = cluster.create("ada", "Pay."));
    for asked_after_ms in (0..200).step_by(10) {
        cluster.pass(4_000);
        cluster.restart_with("ben", MemoryDisk::default());
        cluster.pass(asked_after_ms);
        let safe = (0..2_000).map(|_| cluster.survey("ada", Query::Status)).find(Survey::is_safe).unwrap();
        assert_eq!(Vec::from_iter(safe.statuses.iter().map(|status| status.documents)), [40; 3]);
        assert_eq!(safe.statuses.iter().map(|status| status.first_home_of).sum::<u64>(), 40);
    }
}

#[test]
fn answers_that_were_sifted_against_a_lost_one_do_not_count() {
    for lost_at_ms in 0..6 {
        let mut cluster = Cluster::tuned(&["ada", "ben", "cyd", "dot"], Tuning::default());
        for name in ["ada", "ben"] {
            cluster.peer(name).config.tuning.background_pulls = 0;
        }
        // Only Ben links Ada to the rest, and Ada holds nothing.
        cluster.isolate("ada");
        cluster.power_off("ada");
        cluster.start("ada");
        cluster.pass(3_000);
        let docs: Vec<DocId> = (0..8).map(|_| cluster.create("ben", "Pay.")).collect();
        cluster.mend("ada", "ben");
        cluster.pass(3_000);
        let list = Need::Survey(Query::Documents(Filter { limit: 100, ..Filter::default() }));
        let ticket = cluster.begin("ada", list, 5_000);
        cluster.pass(lost_at_ms);
        cluster.cut("ada", "ben");
        cluster.pass(1);
        cluster.mend("ada", "ben");
        cluster.pass(10);
        cluster.peer("ben").config.join = vec!["cyd".into()];
        cluster.restart_with("ben", MemoryDisk::default());
        cluster.pass(6_000);
        let Some(Ok(Outcome::Surveyed(page))) = cluster.result("ada", ticket) else { panic!("no list") };
        assert!(page.documents.len() == docs.len() || !page.silent.is_empty(), "{lost_at_ms}: {page:?}");
    }
}

#[test]
fn a_document_that_is_edited_again_by_its_last_author_comes_once() {
    let mut cluster = Cluster::of(&["ada", "ben", "cyd"]);
    let docs: Vec<DocId> = (0..7).map(|_| cluster.create("ada", "Pay.")).collect();
    cluster.pass(500);
    cluster.append_saved("ada", docs[0], " More.");
    cluster.pass(500);
    let seen = page_through(&mut cluster, "ben", 2, |cluster| {
        let run = cluster.open_run("ada", docs[0], "lawyer");
        cluster.append("ada", docs[0], "lawyer", Some(run), " More.");
        // Long enough for the document to leave memory, so that a start goes by the stored summary.
        cluster.pass(200_000);
        cluster.power_off("cyd");
        cluster.start("cyd");
        cluster.pass(3_000);
    });
    assert!(docs.iter().all(|doc| seen.contains(doc)));
    assert_eq!(seen.len(), docs.len());
}
