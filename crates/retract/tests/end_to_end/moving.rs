//! Moves, from the command line and through the Rust client.

use retract_client::api;
use retract_client::live::Session;

use crate::cluster::{Cluster, fail, replace, splice, succeed};
use crate::commands::{assert_has, id_beside, json};

const FEES: &str = "1. Fees. Pay in 30 days. Pay in euros.\n\n";
const NOTICES: &str = "2. Notices. Reply by post.\n\n";
const LAW: &str = "3. Law. The law of Ohio applies.";

fn terms() -> String {
    format!("{FEES}{NOTICES}{LAW}\n")
}

#[tokio::test(flavor = "multi_thread")]
async fn a_clause_or_a_sentence_moves_and_a_place_that_makes_no_sense_is_refused() {
    let cluster = Cluster::start(3).await;
    cluster.import("Terms", &terms()).await;
    let command = |rest: &[&str]| cluster.command(0, "Rosa", &[&["move", "Terms"], rest].concat());
    let print = || succeed(&mut cluster.command(0, "Rosa", &["print", "Terms"]));
    assert_has(&fail(&mut command(&["--clause", "1"]), 2), &["--before-clause"]);
    assert_has(&fail(&mut command(&["Pay in", "--after-clause", "2"]), 1), &["30 days", "euros"]);
    assert_has(&fail(&mut command(&["--clause", "9", "--after-clause", "2"]), 1), &["clause"]);
    assert_has(&fail(&mut command(&["Pay in 30 days.", "--after", "Pay in 30"]), 1), &["inside"]);
    assert_has(&succeed(&mut command(&["--clause", "2", "--after-clause", "1"])), &["there already"]);
    assert_eq!(print(), terms());

    succeed(&mut command(&["Pay in euros.", "--before", "Pay in 30"]));
    let fees = "1. Fees. Pay in euros. Pay in 30 days.";
    assert_has(&succeed(&mut command(&["--clause", "Fees", "--after-clause", "3"])), &["without renumbering"]);
    assert_eq!(print(), format!("{NOTICES}{LAW}\n\n{fees}\n"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_move_is_one_change_and_goes_back_with_what_others_typed_in_it() {
    let cluster = Cluster::start(3).await;
    cluster.import("Terms", &terms()).await;
    let run = |author, arguments: &[&str]| succeed(&mut cluster.command(0, author, arguments));
    for (clause, place, other) in
        [("2", "--before-clause", "1"), ("3", "--before-clause", "1"), ("1", "--after-clause", "3")]
    {
        let before = run("Rosa", &["print", "Terms"]);
        let moved = json(&run("agent", &["move", "Terms", "--clause", clause, place, other, "--json"]));
        let moved = moved["run"].as_str().unwrap();
        let word = [("1", "euros"), ("2", "post"), ("3", "Ohio")].into_iter().find(|it| it.0 == clause).unwrap().1;
        run("Lee", &["edit", "Terms", word, &word.to_uppercase()]);
        let from = if place == "--before-clause" { "below" } else { "above" };
        assert_has(
            &run("Rosa", &["show", "Terms", moved]),
            &["1 change", &format!("[moved here from {from}: {clause}. ")],
        );
        assert_has(&run("Rosa", &["revert", "Terms", moved, "--dry-run"]), &["moved", "take back 1 change"]);
        let change = id_beside(&run("Rosa", &["show", "Terms", moved]), "moved here");
        let revert = json(&run("Rosa", &["revert", "Terms", moved, "--change", &change, "--json"]));
        assert_eq!(run("Rosa", &["print", "Terms"]), before.replace(word, &word.to_uppercase()));
        assert_has(&run("Rosa", &["history", "Terms", revert["revert"].as_str().unwrap()]), &["moved"]);
    }
}

/// Lee cuts a clause that holds an agent's number. Rosa takes that back before Lee pastes it.
async fn cut_then_revert(cluster: &Cluster) -> (retract_client::Doc, retract_client::Run, String) {
    let id = cluster.import("Terms", &terms()).await.id().to_owned();
    let agent = replace(&cluster.client(0, "agent").doc(&id), "30", "120").await;
    let doc = cluster.client(0, "Lee").doc(&id);
    let (mut run, cut) = (doc.start_run("Reorder").await.unwrap(), FEES.replace("30", "120"));
    run.edit(vec![api::Edit::Splice(splice(0, cut.len(), ""))]).await.unwrap();
    let revert = api::RevertRequest { run: Some(agent), ..Default::default() };
    run.base = cluster.client(0, "Rosa").doc(&id).revert(revert).await.unwrap().version;
    (doc, run, cut)
}

#[tokio::test(flavor = "multi_thread")]
async fn after_an_adjusted_paste_a_run_takes_no_offsets_until_it_has_read() {
    let cluster = Cluster::start(3).await;
    let (_, mut run, cut) = cut_then_revert(&cluster).await;
    assert!(run.edit(vec![api::Edit::Splice(splice(NOTICES.len(), 0, &cut))]).await.unwrap().adjusted);
    let quote = api::Quote::new("Ohio", "Utah");
    run.edit(vec![api::Edit::Quote(quote)]).await.unwrap();
    let moved = api::Move { at: 0, len: NOTICES.len() as u32, to: (NOTICES.len() + FEES.len()) as u32 };
    let back = || vec![api::Edit::Move(api::MoveEdit { moved })];
    assert_eq!(run.edit(back()).await.unwrap_err().code(), Some(api::Code::Conflict));
    assert!(run.read().await.unwrap().text.starts_with(&format!("{NOTICES}{FEES}")));
    run.edit(back()).await.unwrap();
    assert_eq!(run.read().await.unwrap().text, terms().replace("Ohio", "Utah"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_live_session_writes_nothing_after_an_adjusted_paste() {
    let cluster = Cluster::start(3).await;
    for waits in [true, false] {
        let (doc, run, cut) = cut_then_revert(&cluster).await;
        let mut session = Session::start(&doc, &run.id, &run.base).await.unwrap();
        session.edit(vec![splice(NOTICES.len(), 0, &cut)]).await.unwrap();
        if waits {
            session.flush().await.unwrap();
        }
        let typed = async {
            session.edit(vec![splice(NOTICES.len() + cut.len(), 0, "X")]).await?;
            session.flush().await
        };
        assert_eq!(typed.await.unwrap_err().code(), Some(api::Code::Conflict));
        assert!(session.is_adjusted());
        let version = session.flush().await.unwrap();
        assert_eq!(doc.read().await.unwrap().text, format!("{NOTICES}{FEES}{LAW}\n"));

        let mut session = Session::start(&doc, &run.id, &version).await.unwrap();
        let moved = api::Move { at: NOTICES.len() as u32, len: FEES.len() as u32, to: 0 };
        session.edit(vec![api::live::LiveStep::Move(api::MoveEdit { moved })]).await.unwrap();
        session.flush().await.unwrap();
        assert_eq!(doc.read().await.unwrap().text, terms());
    }
}
