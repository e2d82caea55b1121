//! An agent answers to its reviewers, and taking it back leaves nothing of what it did.

use retract_peer::access::{Claims, Kind, new_claims};
use serde_json::{Value, json};

use crate::support::{CONTRACT, Client, Cluster, Reply, column, eventually, string};

fn rewrite(author: &Client, doc: &str, find: &str, replace: &str) -> String {
    let run = author.open_run(doc);
    author.replace(doc, Some(&run), find, replace).ok();
    author.post(&format!("{doc}/runs/{run}/close"), json!({})).ok();
    run
}

fn undo(client: &Client, doc: &str, reply: &Value) -> Reply {
    client.post(&format!("{doc}/reverts/{}/undo", string(&reply["revert"])), json!({}))
}

#[test]
fn an_agent_cannot_lift_a_persons_revert_by_any_way() {
    let cluster = Cluster::start(3);
    let doc = cluster.document(CONTRACT);
    let (agent, ada) = (cluster.agent(0), cluster.person(0, "ada"));
    let run = json!({"run": rewrite(&agent, &doc, "30", "60")});
    let before = agent.revert(&doc, run.clone()).ok();
    let hers = ada.revert(&doc, run.clone()).ok();
    let after = agent.revert(&doc, run.clone()).ok();
    for revert in [&before, &hers, &after] {
        undo(&agent, &doc, revert).refused(403, "forbidden");
    }
    assert_eq!(cluster.settled_text(&doc), CONTRACT);

    // Once she has restored the run, the agent's own reverts are its to undo again.
    undo(&ada, &doc, &after).ok();
    let own = agent.revert(&doc, run).ok();
    undo(&agent, &doc, &own).ok();

    let sweep = ada.post("/v1/sweeps", json!({"author": "drafter"})).ok();
    let name = string(&sweep["sweep"]);
    agent.post(&format!("/v1/sweeps/{name}/undo"), json!({})).refused(403, "forbidden");
    assert_eq!(agent.post(&format!("{doc}/sweeps/{name}"), json!({"action": "undo"})).body["state"], "failed");
    assert_eq!(cluster.settled_text(&doc), CONTRACT);

    let trusted = cluster.claiming(0, &Claims { reviewer: true, ..new_claims("checker", Kind::Agent) });
    undo(&trusted, &doc, &sweep["docs"][0]).ok();
    let checked = trusted.post("/v1/sweeps", json!({"author": "drafter"})).ok();
    undo(&agent, &doc, &checked["docs"][0]).refused(403, "forbidden");
    assert_eq!(cluster.settled_text(&doc), CONTRACT);
}

#[test]
fn only_a_reviewing_agent_takes_back_another_author() {
    let cluster = Cluster::start(3);
    let doc = cluster.document(CONTRACT);
    let (agent, ada) = (cluster.agent(0), cluster.person(0, "ada"));
    let run = rewrite(&ada, &doc, "England", "Wales");
    let name = string(&ada.post("/v1/sweeps", json!({"author": "ada", "until": 1})).ok()["sweep"]);
    agent.post("/v1/sweeps", json!({"author": "ada"})).refused(403, "forbidden");
    agent.post(&format!("/v1/sweeps/{name}/resume"), json!({})).refused(403, "forbidden");
    agent.post(&format!("{doc}/sweeps/{name}"), json!({"action": "revert"})).refused(403, "forbidden");
    agent.revert(&doc, json!({"author": "ada"})).refused(403, "forbidden");
    agent.post("/v1/sweeps", json!({"author": "ada", "dry_run": true})).ok();
    assert!(cluster.settled_text(&doc).contains("Wales"));
    cluster.reviewing_agent(0).revert(&doc, json!({"run": run})).ok();
    assert_eq!(cluster.settled_text(&doc), CONTRACT);
}

#[test]
fn taking_back_an_author_lifts_the_reverts_that_only_they_made() {
    let cluster = Cluster::start(3);
    let (agent, ada, ben) = (cluster.reviewing_agent(0), cluster.person(0, "ada"), cluster.person(0, "ben"));
    let [wrote_too, only_reverted, agreed] = [(); 3].map(|()| cluster.document(CONTRACT));
    for doc in [&wrote_too, &only_reverted, &agreed] {
        let runs = [rewrite(&ada, doc, "England", "Wales"), rewrite(&ada, doc, "one year", "two years")];
        // An earlier revert that was undone holds nothing.
        undo(&ben, doc, &ben.revert(doc, json!({"run": runs[0]})).ok()).ok();
        runs.iter().for_each(|run| drop(agent.revert(doc, json!({"run": run})).ok()));
        if doc == &agreed {
            ben.revert(doc, json!({"run": runs[1]})).ok();
        }
    }
    rewrite(&agent, &wrote_too, "30", "60");
    agent.revert(&wrote_too, json!({"run": rewrite(&agent, &wrote_too, "90", "10")})).ok();
    let texts = || [&wrote_too, &only_reverted, &agreed].map(|doc| cluster.settled_text(doc));
    let (before, wales) = (texts(), CONTRACT.replace("England", "Wales"));
    let hers = wales.replace("one year", "two years");

    let preview = ada.revert(&wrote_too, json!({"author": "drafter", "dry_run": true})).ok();
    assert_eq!(column(&preview["hunks"], "inserted"), json!(["30", "two years", "Wales"]));
    let sweep = ada.post("/v1/sweeps", json!({"author": "drafter"})).ok();
    assert_eq!(column(&sweep["docs"], "state"), json!(vec!["reverted"; 3]));
    assert_eq!(texts(), [hers.clone(), hers.clone(), wales]);
    let undone = ada.post(&format!("/v1/sweeps/{}/undo", string(&sweep["sweep"])), json!({})).ok();
    assert_eq!((column(&undone["docs"], "state"), texts()), (json!(vec!["restored"; 3]), before));

    let doc = cluster.document(CONTRACT);
    let revert = agent.revert(&doc, json!({"run": rewrite(&ada, &doc, "England", "Wales")})).ok();
    let taken = ada.revert(&doc, json!({"author": "drafter"})).ok();
    assert_eq!((&taken["lifts"], &taken["changed"]), (&json!([revert["revert"]]), &json!(true)));
    assert!(cluster.settled_text(&doc).contains("Wales"));
}

#[test]
fn a_revert_that_several_authors_made_stands_until_each_is_taken_back() {
    let cluster = Cluster::start(3);
    let (ada, ben) = (cluster.person(0, "ada"), cluster.person(0, "ben"));
    // A letter's author reverts the run, its capital takes them back, and a digit undoes the step with that number.
    // The second string says after each step whether the run shows.
    let stories = [
        ("xyXY", "---+"),
        ("xyXXY", "----+"),
        ("xyXY2X", "---+-+"),
        ("xyXY3245", "---+---+"),
        ("xyX2YX", "-----+"),
        ("xyXxY", "-----"),
        ("xyzXY3456", "---------"),
        ("xXyY1", "-+-+-"),
        ("xXy13", "-+---"),
    ];
    for (steps, wanted) in stories {
        let doc = cluster.document(CONTRACT);
        let (run, mut replies) = (rewrite(&ada, &doc, "England", "Wales"), Vec::<Value>::new());
        let mut shows = CONTRACT.replace("England", "Wales");
        for (step, wanted) in steps.chars().zip(wanted.chars()) {
            let author = step.to_lowercase().to_string();
            let reply = match step.to_digit(10) {
                Some(earlier) => undo(&ben, &doc, &replies[earlier as usize]).ok(),
                None if step.is_uppercase() => ben.revert(&doc, json!({"author": author})).ok(),
                None => cluster.person(0, &author).revert(&doc, json!({"run": run})).ok(),
            };
            let before = std::mem::replace(&mut shows, cluster.settled_text(&doc));
            assert_eq!(shows.contains("Wales"), wanted == '+', "step {} of {steps}", replies.len());
            assert_eq!(reply["changed"] == true, before != shows, "step {} of {steps}", replies.len());
            replies.push(reply);
        }
    }
}

#[test]
fn a_sweep_that_changes_no_text_is_listed_and_undone_like_any_other() {
    let cluster = Cluster::start(3);
    let (agent, ada, doc) = (cluster.agent(0), cluster.person(0, "ada"), cluster.document(CONTRACT));
    let run = rewrite(&ada, &doc, "England", "Wales");
    let shared = cluster.reviewing_agent(0).revert(&doc, json!({"run": run})).ok();
    cluster.person(0, "ben").revert(&doc, json!({"run": run})).ok();
    let previewed = ada.post("/v1/sweeps", json!({"author": "drafter", "dry_run": true})).ok()["preview"].take();
    let sweep = ada.post("/v1/sweeps", json!({"author": "drafter", "previewed": previewed})).ok();
    let (path, swept) = (format!("/v1/sweeps/{}", string(&sweep["sweep"])), &sweep["docs"][0]);
    assert_eq!((&swept["state"], &swept["lifts"]), (&json!("reverted"), &json!([shared["revert"]])));
    let listed = ada.get(&format!("{doc}/reverts/{}", string(&swept["revert"]))).ok();
    let fields = ["lifts", "runs", "redundant", "takes_back", "state"].map(|field| listed[field].clone());
    assert_eq!(json!(fields), json!([[shared["revert"]], [], false, true, "reverted"]));
    undo(&agent, &doc, swept).refused(403, "forbidden");

    ada.revert(&doc, json!({"author": "ben"})).ok();
    assert!(cluster.settled_text(&doc).contains("Wales"));
    for _ in 0..2 {
        assert_eq!(column(&ada.post(&format!("{path}/undo"), json!({})).ok()["docs"], "state"), json!(["restored"]));
        assert_eq!(cluster.settled_text(&doc), CONTRACT);
    }
    assert_eq!(ada.get(&path).ok()["complete"], true);
    assert_eq!(column(&ada.get(&format!("{doc}/reverts")).ok()["reverts"], "author").as_array().unwrap().len(), 5);
}

#[test]
fn a_repeated_undo_of_an_earlier_revert_does_not_let_an_agent_lift_a_persons() {
    let cluster = Cluster::start(3);
    let (agent, ada, doc) = (cluster.agent(0), cluster.person(0, "ada"), cluster.document(CONTRACT));
    let run = json!({"run": rewrite(&agent, &doc, "30", "60")});
    let earlier = ada.revert(&doc, run.clone()).ok();
    undo(&ada, &doc, &earlier).ok();
    ada.revert(&doc, run.clone()).ok();
    undo(&ada, &doc, &earlier).ok();
    undo(&agent, &doc, &agent.revert(&doc, run).ok()).refused(403, "forbidden");
}

#[test]
fn taking_back_an_author_names_the_replicas_that_could_not_be_asked() {
    let mut cluster = Cluster::start(3);
    let doc = cluster.document(CONTRACT);
    let ada = cluster.person(0, "ada");
    rewrite(&cluster.agent(0), &doc, "30", "60");
    let lost = cluster.person(2, "ada").get("/v1/me").ok()["peer"].take();
    assert_eq!(ada.revert(&doc, json!({"author": "drafter", "dry_run": true})).ok()["unreachable"], json!(null));
    cluster.stop(2);
    for request in [json!({"author": "drafter", "dry_run": true}), json!({"author": "drafter"}), json!({"author": "x"})]
    {
        let reply = eventually("it answers", || Some(ada.revert(&doc, request.clone())).filter(|it| it.code == 200));
        assert_eq!(reply.body["unreachable"], json!([lost]));
    }
}

#[test]
fn a_partial_revert_is_its_authors_alone_unless_a_person_took_back_the_same_part() {
    let cluster = Cluster::start(3);
    let (agent, ada, ben) = (cluster.agent(0), cluster.person(0, "ada"), cluster.person(0, "ben"));
    for (same_part, swept) in [(false, false), (false, true), (true, false), (true, true)] {
        let doc = cluster.document(CONTRACT);
        let run = ada.open_run(&doc);
        let parts = [("30", "60"), ("England", "Wales")].map(|(find, replace)| {
            let change = ada.replace(&doc, Some(&run), find, replace).ok()["change"].take();
            json!({"first": change, "last": change})
        });
        let own = cluster.reviewing_agent(0).revert(&doc, parts[0].clone()).ok();
        ben.revert(&doc, parts[usize::from(!same_part)].clone()).ok();
        if swept {
            ada.revert(&doc, json!({"author": "drafter"})).ok();
        } else {
            assert_eq!(undo(&agent, &doc, &own).code, if same_part { 403 } else { 200 });
        }
        let wanted = if same_part { CONTRACT.replace("England", "Wales") } else { CONTRACT.replace("30", "60") };
        assert_eq!(cluster.settled_text(&doc), wanted);
    }
}

#[test]
fn taking_back_an_author_leaves_a_revert_as_it_stood_before_they_toggled_it() {
    let cluster = Cluster::start(3);
    let (agent, ada) = (cluster.agent(0), cluster.person(0, "ada"));
    let rogue = cluster.claiming(0, &Claims { reviewer: true, ..new_claims("checker", Kind::Agent) });
    let sixty = CONTRACT.replace("30", "60");
    // Who makes the revert and each undo after it, and the text once the rogue is taken back.
    let stories: [(&[&Client], &str); 6] = [
        (&[&ada, &rogue], CONTRACT),
        (&[&ada, &rogue, &rogue], CONTRACT),
        (&[&ada, &rogue, &rogue, &rogue], CONTRACT),
        (&[&ada, &rogue, &ada, &ada], &sixty),
        (&[&ada, &ada, &rogue], &sixty),
        (&[&rogue, &rogue], &sixty),
    ];
    let docs = stories.map(|(steps, _)| {
        let doc = cluster.document(CONTRACT);
        let revert = steps[0].revert(&doc, json!({"run": rewrite(&agent, &doc, "30", "60")})).ok();
        steps[1..].iter().fold(revert, |last, client| undo(client, &doc, &last).ok());
        doc
    });
    let texts = || docs.each_ref().map(|doc| cluster.settled_text(doc));
    let before = texts();
    let sweep = ada.post("/v1/sweeps", json!({"author": "checker"})).ok();
    assert_eq!(texts(), stories.map(|(_, wanted)| wanted));
    assert_eq!(column(&sweep["docs"], "state"), json!(vec!["reverted"; 6]));
    ada.post(&format!("/v1/sweeps/{}/undo", string(&sweep["sweep"])), json!({})).ok();
    assert_eq!(texts(), before);
}

#[test]
fn a_selection_of_an_author_that_cannot_be_meant_is_refused() {
    let cluster = Cluster::start(3);
    let (doc, ada) = (cluster.document(CONTRACT), cluster.person(0, "ada"));
    rewrite(&cluster.agent(0), &doc, "30", "60");
    for request in
        [json!({"author": "Drafter"}), json!({"author": " "}), json!({"author": "drafter", "since": 2, "until": 1})]
    {
        ada.revert(&doc, request.clone()).refused(400, "bad_request");
        ada.post("/v1/sweeps", request).refused(400, "bad_request");
    }
}

#[test]
fn a_choice_that_comes_too_late_is_told_which_one_stands() {
    let cluster = Cluster::start(3);
    let (agent, ada, ben) = (cluster.agent(0), cluster.person(0, "ada"), cluster.person(0, "ben"));
    for (first, second) in [("original", "keep"), ("exact", "original"), ("keep", "exact"), ("original", "original")] {
        let doc = cluster.document(CONTRACT);
        let run = rewrite(&agent, &doc, "30 days", "2 months");
        rewrite(&ben, &doc, "2 months", "3 months");
        let previewed = ada.version(&doc);
        ada.revert(&doc, json!({"run": run, "contested": first, "previewed": previewed})).ok();
        let late = ben.revert(&doc, json!({"run": run, "contested": second, "previewed": previewed})).ok();
        let lost = late["outvoted"].get(0).map(|it| json!([it["chosen"], it["stands"], it["by"]["author"]]));
        assert_eq!(lost, (first != second).then(|| json!([second, first, "ada"])), "{late}");
    }
}

#[test]
fn a_persons_revert_overrules_what_an_agent_chose_to_keep() {
    let cluster = Cluster::start(3);
    let (agent, ada) = (cluster.agent(0), cluster.person(0, "ada"));
    for by_author in [false, true] {
        let doc = cluster.document(CONTRACT);
        let run = rewrite(&agent, &doc, "the invoice", "receipt of a correct and complete bill");
        rewrite(&ada, &doc, "correct", "valid");
        agent.revert(&doc, json!({"run": run, "contested": "keep"})).ok();
        let kept = cluster.settled_text(&doc);
        let revert = ada.revert(&doc, if by_author { json!({"author": "drafter"}) } else { json!({"run": run}) }).ok();
        assert!(kept.contains("receipt") && !cluster.settled_text(&doc).contains("receipt"));
        if by_author {
            undo(&ada, &doc, &revert).ok();
            assert_eq!(cluster.settled_text(&doc), kept);
        }
    }
}

#[test]
fn undoing_an_author_leaves_the_earlier_revert_of_a_run_that_is_still_open() {
    let cluster = Cluster::start(3);
    let (doc, agent, ada) = (cluster.document(CONTRACT), cluster.agent(0), cluster.person(0, "ada"));
    let change = agent.replace(&doc, None, "30", "60").ok()["change"].take();
    ada.revert(&doc, json!({"first": change, "last": change})).ok();
    undo(&ada, &doc, &ada.revert(&doc, json!({"author": "drafter"})).ok()).ok();
    assert_eq!(cluster.settled_text(&doc), CONTRACT);
}

#[test]
fn an_author_can_be_taken_back_again_and_again_with_their_own_reverts() {
    let cluster = Cluster::start(3);
    let (doc, ada) = (cluster.document(CONTRACT), cluster.person(0, "ada"));
    for _ in 0..40 {
        rewrite(&ada, &doc, "England", "Wales");
        ada.revert(&doc, json!({"author": "ada"})).ok();
    }
    assert_eq!(cluster.settled_text(&doc), CONTRACT);
}
