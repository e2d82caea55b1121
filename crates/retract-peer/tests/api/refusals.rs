//! What a person has taken back stays so.

use serde_json::{Value, json};

use crate::playbooks::{TERMS, passages, rule, with};
use crate::support::{Cluster, column, list};

const CLAUSES: &str = "1. Fees. Pay in 30 days by cheque.\n\n2. Cap. It is low, as clause 1 says.\n\n3. Law. Ours.\n\n4. End. By notice.\n";

fn task(edit: Value) -> Value {
    json!({"task": "terms", "edits": [edit]})
}

#[test]
fn all_skips_and_lists_the_matches_that_were_taken_back() {
    let cluster = Cluster::start(3);
    let (doc, agent, ada) = (cluster.document(TERMS), cluster.agent(0), cluster.person(0, "ada"));
    let send = |request| agent.post(&format!("{doc}/edits"), request).ok();
    let first = send(with(rule("30 days", "45 days"), json!({"key": "k"})));
    let last = passages(&ada, &doc, &first["run"])[2]["id"].take();
    ada.post(&format!("{doc}/reverts"), json!({"run": first["run"], "passages": [last], "reason": "Agreed"})).ok();
    ada.replace(&doc, None, "Pay in", "Pay \u{1f600} in 30 days, in").ok();

    let again = || send(with(rule("30 days", "45 days"), json!({"key": "second"})));
    let second = again();
    assert_eq!(again(), with(second.clone(), json!({"repeated": true})));
    let by = &second["skipped"][0]["reverted_by"];
    assert_eq!(json!([second["matches"], by["author"], by["reason"]]), json!([2, "ada", "Agreed"]));
    assert_eq!(column(&second["skipped"], "text"), json!(["30\u{a0}days"]));
    let text = cluster.settled_text(&doc);
    assert!(text.contains("in 45 days, in 45 days") && text.contains("Give 30"), "{text}");

    let third = send(rule("30 days", "45 days"));
    assert_eq!(json!([third["changed"], third["run"], list(&third["skipped"]).len()]), json!([false, "", 1]));
    let repeat = send(with(rule("30 days", "45 days"), json!({"key": "k"})));
    assert_eq!([&repeat["change"], &repeat["skipped"]], [&first["change"], &first["skipped"]]);
    assert_eq!(send(with(rule("30 days", "45 days"), json!({"again": true})))["changed"], true);
}

#[test]
fn each_form_of_edit_is_refused_a_second_time_but_its_neighbour_is_not() {
    let quote = |find: &str, replace: &str| json!({"find": find, "replace": replace});
    let add = |text: &str| json!({"add_clause": {"text": text, "after": "1"}});
    let relocate = |after: &str| json!({"move": {"clause": "2"}, "after": {"clause": after}});
    let rewrite = json!({"clause": "1", "text": "1. Fees. Pay in 45 days by wire."});
    let cluster = Cluster::start(3);
    for (made, repeat, other) in [
        (quote("30 days", "45 days"), quote("Pay in 30", "Pay in 45"), quote("30 days", "60 days")),
        (quote("30 days", "45 days"), rewrite.clone(), quote("30 days", "45 working days")),
        (rewrite, quote("cheque", "wire"), quote("cheque", "card")),
        (quote(" by cheque", ""), quote("days by cheque.", "days."), quote("by cheque", "in cash")),
        (
            quote("Ours.", "Ours. No appeal."),
            quote("Law. Ours.", "Law. Ours. No appeal."),
            quote("low,", "low, No appeal."),
        ),
        (add("Tax. Add 20%."), add("Tax. Add 20%."), add("Tax. Add 10%.")),
        (relocate("3"), relocate("3"), relocate("4")),
    ] {
        let (doc, agent, ada) = (cluster.document(CLAUSES), cluster.agent(0), cluster.person(0, "ada"));
        let send = |edit: &Value, base: Value| {
            agent.post(&format!("{doc}/edits"), with(task(edit.clone()), json!({"base": base, "renumber": true})))
        };
        let first = json!(agent.version(&doc));
        let run = send(&made, first.clone()).ok()["run"].take();
        ada.post(&format!("{doc}/reverts"), json!({"run": run, "reason": "No"})).ok();
        let reverted = json!(agent.version(&doc));
        ada.post(&format!("{doc}/edits"), json!({"base": reverted, "edits": [{"at": 0, "insert": "Terms\n\n"}]})).ok();
        for base in [first, reverted, json!(agent.version(&doc))] {
            let answer = send(&repeat, base);
            assert_eq!(answer.code, 409, "{made} and then {repeat}");
            assert_eq!(answer.refused(409, "taken_back")["reverted_by"]["reason"], "No");
        }
        assert_eq!(send(&other, json!(agent.version(&doc))).code, 200, "{made} and then {other}");
    }
}

#[test]
fn only_a_persons_standing_revert_binds_and_only_an_agents_task() {
    let cluster = Cluster::start(3);
    let (doc, agent, ada) = (cluster.document(CLAUSES), cluster.agent(0), cluster.person(0, "ada"));
    let (edits, reverts) = (format!("{doc}/edits"), format!("{doc}/reverts"));
    let edit = json!({"find": "30 days", "replace": "45 days"});
    agent.post(&reverts, json!({"run": agent.post(&edits, task(edit.clone())).ok()["run"]})).ok();
    ada.post(&reverts, json!({"run": agent.post(&edits, task(edit.clone())).ok()["run"]})).ok();

    let run = agent.post(&format!("{doc}/runs"), json!({"label": "Night", "task": "other"})).body["run"].take();
    agent.post(&edits, json!({"run": run, "edits": [edit]})).refused(409, "taken_back");
    agent.post(&edits, with(task(edit.clone()), json!({"dry_run": true}))).refused(409, "taken_back");
    for (author, request, warnings) in [
        (&agent, json!({"label": "No task", "edits": [edit]}), 1),
        (&agent, task(with(edit.clone(), json!({"again": true}))), 0),
        (&ada, task(edit.clone()), 0),
    ] {
        let reply = author.post(&edits, request).ok();
        assert_eq!((&reply["changed"], reply["warnings"].as_array().map_or(0, Vec::len)), (&json!(true), warnings));
        ada.post(&reverts, json!({"run": reply["run"]})).ok();
    }
}

#[test]
fn any_edit_can_insist_by_itself() {
    let cluster = Cluster::start(3);
    let cheque = json!({"find": "cheque", "replace": "wire"});
    for edit in [
        json!({"clause": "3", "text": "3. Law. Theirs."}),
        json!({"add_clause": {"text": "Tax. Add 20%.", "after": "2"}}),
        json!({"move": {"clause": "3"}, "after": {"clause": "4"}}),
    ] {
        let (doc, agent, ada) = (cluster.document(CLAUSES), cluster.agent(0), cluster.person(0, "ada"));
        let send = |edits: Value| {
            agent.post(&format!("{doc}/edits"), json!({"task": "terms", "base": agent.version(&doc), "edits": edits}))
        };
        let (run, made) = (send(json!([edit, cheque])).ok()["run"].take(), agent.get(&doc).ok()["text"].take());
        ada.post(&format!("{doc}/reverts"), json!({"run": run})).ok();
        let saying = |again: bool| with(edit.clone(), json!({"again": again, "note": "Asked for"}));
        assert_eq!(send(json!([saying(false)])).refused(409, "taken_back")["edit"], 0, "{edit}");
        assert_eq!(send(json!([saying(true), cheque])).refused(409, "taken_back")["edit"], 1, "{edit}");
        send(json!([saying(true), with(cheque.clone(), json!({"again": true}))])).ok();
        assert_eq!(agent.get(&doc).ok()["text"], made);
    }
}

/// For clauses that have the titles of [`CLAUSES`]: two of them are swapped, that is taken back, and no way to say it passes.
pub fn assert_swap_stays_refused(cluster: &Cluster, create: impl Fn() -> String) {
    let relocate = |clause: &str, side: &str, of: &str| json!({"move": {"clause": clause}, side: {"clause": of}});
    for (upper, lower, other) in [("Fees", "Cap", "End"), ("Cap", "Law", "End"), ("Law", "End", "Fees")] {
        let ways = [relocate(upper, "after", lower), relocate(lower, "before", upper)];
        for (made, renumber) in ways.iter().flat_map(|made| [(made, false), (made, true)]) {
            let (doc, agent, ada) = (create(), cluster.agent(0), cluster.person(0, "ada"));
            let send = |edit: &Value| {
                agent.post(&format!("{doc}/edits"), with(task(edit.clone()), json!({"renumber": renumber})))
            };
            ada.post(&format!("{doc}/reverts"), json!({"run": send(made).ok()["run"]})).ok();
            let text = ada.get(&doc).ok()["text"].take();
            for way in &ways {
                assert_eq!(send(way).body["error"]["code"], "taken_back", "{made} and then {way} in {text}");
            }
            assert_eq!(send(&relocate(upper, "after", other)).code, 200, "{made} in {text}");
        }
    }
}

#[test]
fn a_refused_move_does_not_pass_as_its_neighbours_move_the_other_way() {
    let cluster = Cluster::start(3);
    let letters = "(a) Fees. Pay in 30 days.\n(b) Cap. It is low.\n(c) Law. Ours.\n(d) End. By notice.";
    for text in [CLAUSES, CLAUSES.trim_end(), letters] {
        assert_swap_stays_refused(&cluster, || cluster.document(text));
    }
    let (doc, agent) = (cluster.document("Pay at once. Use a cheque. Keep the slip.\n"), cluster.agent(0));
    let send = |find: &str, side: &str, of: &str| {
        agent.post(&format!("{doc}/edits"), task(json!({"move": {"find": find}, side: {"find": of}})))
    };
    let run = send("Pay at once.", "after", "Keep the slip.").ok()["run"].take();
    cluster.person(0, "ada").post(&format!("{doc}/reverts"), json!({"run": run})).ok();
    send("Use a cheque. Keep the slip.", "before", "Pay at once.").refused(409, "taken_back");
    send("Use a cheque.", "before", "Pay at once.").ok();
}

/// Has each edit made and taken back, and sees that it is then refused, also after a clause has come in above, and that the
/// other is not.
pub fn assert_stays_refused(cluster: &Cluster, create: impl Fn() -> String, edits: &[(Value, Value)]) {
    for (made, other) in edits {
        let (doc, agent, ada) = (create(), cluster.agent(0), cluster.person(0, "ada"));
        let text = || ada.get(&doc).ok()["text"].take();
        let send = |edit: &Value| {
            let more = json!({"base": agent.version(&doc), "renumber": true});
            agent.post(&format!("{doc}/edits"), with(task(edit.clone()), more))
        };
        let (before, run, after) = (text(), send(made).ok()["run"].take(), text());
        ada.post(&format!("{doc}/reverts"), json!({"run": run})).ok();
        assert!(text() == before && before != after, "{made} in {before}");
        assert_eq!(send(made).body["error"]["code"], "taken_back", "{made} in {before}");
        let first = json!({"add_clause": {"text": "Scope. All of it.", "before": "Fees"}});
        ada.post(&format!("{doc}/edits"), json!({"edits": [first]})).ok();
        assert_eq!(send(made).body["error"]["code"], "taken_back", "{made} in {}", text());
        assert_eq!(send(other).code, 200, "{made} and then {other} in {}", text());
    }
}

/// For clauses that have the titles of [`CLAUSES`].
pub fn new_and_moved_clauses() -> Vec<(Value, Value)> {
    let add = |text: &str, side: &str, of: &str| json!({"add_clause": {"text": text, side: of}});
    let relocate = |clause: &str, side: &str, of: &str| json!({"move": {"clause": clause}, side: {"clause": of}});
    vec![
        (add("Tax. Add 20%.", "after", "Fees"), add("Tax. Add 10%.", "after", "Fees")),
        (add("Tax. Add it.", "before", "Law"), add("Tax. Add it.", "after", "End")),
        (add("Tax. Add it.", "after", "End"), add("Tax. Add it all.", "after", "End")),
        (relocate("Cap", "after", "Law"), relocate("Cap", "after", "End")),
        (relocate("End", "before", "Cap"), relocate("Law", "before", "Cap")),
        (relocate("Cap", "after", "End"), relocate("Law", "after", "End")),
    ]
}

#[test]
fn a_new_clause_stays_refused_though_it_renumbers_what_it_cites() {
    let cluster = Cluster::start(3);
    let add = |text: String| json!({"add_clause": {"text": text, "after": "Fees"}});
    let cases = ["clause 1", "clause 3", "Sections 2 and 3"]
        .map(|cited| [20, 10].map(|rate| add(format!("Tax. Add {rate}%, subject to {cited}."))).into());
    assert_stays_refused(&cluster, || cluster.document(CLAUSES), &cases);
}

#[test]
fn a_new_or_moved_clause_stays_refused_whatever_its_label() {
    let cluster = Cluster::start(3);
    let clauses = ["Fees. Pay in 30 days.", "Cap. It is low.", "Law. Ours.", "End. By notice."];
    for (labels, gap) in [
        (["(a)", "(b)", "(c)", "(d)"], "\n"),
        (["(i)", "(ii)", "(iii)", "(iv)"], "\n\n"),
        (["Section 1.", "Section 2.", "Section 3.", "Section 4."], "\n\n"),
        (["**Article I.**", "**Article II.**", "**Article III.**", "**Article IV.**"], "\n\n"),
        (["A.", "B.", "C.", "D."], "\n\n"),
        (["1.1", "1.2", "1.3", "1.4"], "\n"),
    ] {
        let text =
            Vec::from_iter(labels.iter().zip(clauses).map(|(label, it)| format!("{label} {it}"))).join(gap) + "\n";
        assert_stays_refused(&cluster, || cluster.document(&text), &new_and_moved_clauses());
    }
}
