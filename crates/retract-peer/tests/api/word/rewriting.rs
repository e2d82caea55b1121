//! A rewrite changes only what differs, whichever view it was made from.

use super::build::list;
use super::*;

const VIEWS: [&str; 3] = ["", "?view=numbered", "?view=markdown"];

fn heading(content: &str) -> String {
    p_with(r#"<w:outlineLvl w:val="0"/>"#, content)
}

/// Its lines begin with words that are also its automatic numbers, and its headings and tables are awkward.
fn awkward() -> File {
    let lettered = levels(1, &[("decimal", "%1"), ("lowerLetter", "%2")]) + &list(2, 1, "");
    let body = [
        heading("Order Form"),
        table(&[
            row(&["Goods", "2 routers monthly"]),
            row(&["Start", "1 January next"]),
            row(&["Rate", "1.2 percent"]),
        ]),
        item(1, 0, "The indemnity excludes:"),
        item(1, 1, "(a) discrimination claims; or"),
        item(1, 1, "(b) unfair dismissals."),
        item(1, 0, "2 copies are signed."),
        heading(&(r#"<w:r><w:br w:type="page"/></w:r>"#.to_owned() + &run("Late Payment"))),
        item(2, 0, "Interest accrues on:"),
        item(2, 1, "a claim that succeeds; and"),
        item(2, 1, "a debt which lingers."),
        item(2, 0, "These words apply:"),
        table(&[row(&[p("Fund"), p("county pensions")]), row(&[p("Member"), p("whoever contributes") + "<w:p/>"])]),
        heading("Law"),
        p(&[run("English rules"), styled("<w:i/>", ","), run(" only.")].concat()),
    ];
    let (first, second) = (clauses().replace(&list(1, 0, ""), ""), list(1, 0, ""));
    File::new(&body.concat()).part("numbering", &[first, lettered, second].concat())
}

impl Desk {
    /// Reads a clause in a view, and sends back what `change` makes of it.
    fn rewrite(&self, clause: &str, view: &str, change: impl Fn(&str) -> String) -> (Reply, String) {
        let seen =
            self.get(&format!("/clauses/{}{view}", clause.replace(' ', "%20").replace('#', "%23").replace('>', "%3E")));
        let read = json!({"at": seen["clause"]["at"], "len": seen["clause"]["len"]});
        self.try_edit(json!({"clause": clause, "text": change(&string(&seen["text"])), "read": read}))
    }

    fn markdown(&self) -> String {
        string(&self.get("?view=markdown")["text"])
    }
}

#[test]
fn a_clause_that_is_sent_back_with_one_other_word_changes_only_in_that() {
    let cluster = Cluster::start(3);
    let (ada, _) = Desk::open(&cluster, &awkward(), None);
    let (before, names) = (ada.markdown(), column(&ada.get("/outline")["clauses"], "name"));
    let words =
        "Form routers January percent indemnity discrimination unfair copies Late succeeds lingers county Law rules";
    let mut changed = 0;
    for (name, view) in names.as_array().unwrap().iter().map(string).flat_map(|it| VIEWS.map(|view| (it.clone(), view)))
    {
        let seen = std::cell::RefCell::new(String::new());
        ada.rewrite(&name, view, |text| seen.replace(text.to_owned()) + text).0.ok();
        assert_eq!(ada.markdown(), before, "{name}{view}");
        for word in words.split(' ').filter(|word| seen.borrow().contains(word)) {
            let other = if word.starts_with(char::is_uppercase) { "Zebra" } else { "zebra" };
            let (reply, run) = ada.rewrite(&name, view, |text| text.replace(word, other));
            reply.ok();
            assert_eq!(ada.markdown(), before.replace(word, other), "{word} in {name}{view}");
            ada.revert(&run);
            changed += 1;
        }
    }
    assert!(changed >= 3 * words.split(' ').count(), "{changed}");
}

#[test]
fn values_like_numbers_and_longer_titles_are_taken_as_they_are_written() {
    let cluster = Cluster::start(3);
    let (ada, _) = Desk::open(&cluster, &awkward(), None);
    let before = ada.markdown();
    for (clause, old, new) in [
        ("Order Form", "1.2 percent", "1.1"),
        ("Order Form", "2 routers", "1 router"),
        ("Order Form", "2 copies", "1 copy"),
        ("Late Payment", "Late Payment", "Late Payment and Interest"),
    ] {
        for view in VIEWS {
            let (reply, run) = ada.rewrite(clause, view, |text| text.replace(old, new));
            reply.ok();
            assert_eq!(ada.markdown(), before.replace(old, new), "{new} in {clause}{view}");
            ada.revert(&run);
        }
    }
}

#[test]
fn a_lower_heading_is_no_new_title() {
    let cluster = Cluster::start(3);
    let (ada, _) = Desk::open(&cluster, &awkward(), None);
    let before = ada.numbered();
    ada.rewrite("Law", VIEWS[2], |text| text.replace("# Law", "## General")).0.ok();
    assert_eq!(ada.numbered(), before.replace("Law\n", "Law\nGeneral\n"));
}

#[test]
fn sentences_that_change_places_keep_what_no_view_shows() {
    let cluster = Cluster::start(3);
    let (goods, price) =
        ("The Supplier delivers the goods.", "The price is 500 (we would take 300) euros, net of tax.");
    let hidden = styled("<w:vanish/>", " (we would take 300)");
    let both = run(&format!("{goods} The price is 500")) + &hidden + &run(" euros, net of tax.");
    let file = File::new(&[item(1, 0, "Duties"), p(&both), item(1, 0, "Law")].concat()).part("numbering", &clauses());
    for view in VIEWS {
        let (ada, _) = Desk::open(&cluster, &file, None);
        let hidden = || {
            let formats = ada.get("/paragraphs")["paragraphs"][1]["formats"].take();
            assert_eq!(column(&formats, "hidden"), json!([true]));
            (formats[0]["at"] == ada.at(" (we"), formats[0]["len"].clone())
        };
        ada.rewrite("1", view, |text| text.replace(&format!("{goods} {price}"), &format!("{price} {goods}"))).0.ok();
        assert!(ada.numbered().contains(&format!("\n{price} {goods}\n")));
        assert_eq!(hidden(), (true, json!(20)));
        // A part of a sentence is not moved, so it must not be typed anew.
        let turned = "In euros, net of tax, and (we would take 300) 500 is the price.";
        let turned = format!("{goods} It is so. {turned}");
        let (reply, _) = ada.rewrite("1", view, |text| text.replace(&format!("{price} {goods}"), &turned));
        reply.refused(409, "read_only");
    }
}

#[test]
fn a_colleagues_edit_follows_its_sentence_into_any_order() {
    let cluster = Cluster::start(3);
    let all = ["The fee is fixed for the term.", "Goods go to the warehouse.", "Buyer pays within 30 days of receipt."];
    let text = |order: [usize; 3]| format!("1. Duties. {}\n\n2. Law. English.\n", order.map(|it| all[it]).join(" "));
    for order in [[0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        let ada = Desk { client: cluster.person(0, "Ada"), doc: cluster.document(&text([0, 1, 2])) };
        let (agent, base) = (ada.of(cluster.agent(0)), ada.client.version(&ada.doc));
        let run = agent.client.open_run(&ada.doc);
        ada.replace("30", "45");
        agent.post("edits", json!({"run": run, "base": base, "edits": [{"text": text(order)}]})).ok();
        assert_eq!(ada.get("")["text"], text(order).replace("30", "45"));
        ada.revert(&run);
        assert_eq!(ada.get("")["text"], text([0, 1, 2]).replace("30", "45"));
    }
}
