//! What a returned file comes to.

use std::collections::BinaryHeap;
use std::ops::Range;

use retract_word::{ObjectKind, Reply, Source, Unapplied, compare, open};

use crate::build::*;
use crate::drafting::Draft;
use crate::seeded::{applied, each_seed};

fn reply(base: &Draft, returned: &File) -> Reply {
    compare(&base.opened.map, &base.state(), &open(&returned.pack()).unwrap())
}

/// Each change as its author, what it deletes and what it inserts.
fn changes(sent: &File, returned: &File) -> Vec<String> {
    let (base, authors) = (Draft::of(sent), open(&returned.pack()).unwrap().authors);
    let told = reply(&base, returned).changes.into_iter().map(|change| {
        let gone = change.struck.0
            + &String::from_iter(base.text().chars().skip(change.at as usize).take(change.delete as usize));
        format!("{}: [{gone}]{{{}}}", change.by.map_or("silent", |by| &authors[by as usize].name), change.insert)
    });
    told.collect()
}

#[test]
fn ours_that_are_still_tracked_are_no_change_even_under_their_name() {
    let sent = File::new(&p("Buyer pays in 45 days by wire."));
    let ours = run("Buyer pays in ") + &del("Author", "30");
    let theirs = ours.clone()
        + &ins("Author", "45")
        + &run(" days by ")
        + &del("Author", "wire")
        + &ins("Author", "cheque")
        + &run(".");
    assert_eq!(changes(&sent, &File::new(&p(&theirs))), ["Author: [wire]{cheque}"]);
    let countered = ours + &ins("Author", &del("Bob", "45")) + &ins("Bob", "40") + &run(" days by wire.");
    assert_eq!(changes(&sent, &File::new(&p(&countered))), ["Bob: [45]{40}"]);
    assert_eq!(changes(&sent, &File::new(&p("Buyer pays in 30 days by wire."))), ["silent: [45]{30}"]);
}

#[test]
fn a_silent_edit_cannot_hide_beside_a_tracked_one() {
    let returned = p(&(run("Seller is not ") + &ins("Bob", "fully ") + &run("liable.")));
    assert_eq!(
        changes(&File::new(&p("Seller is liable.")), &File::new(&returned)),
        ["silent: []{not }", "Bob: []{fully }"]
    );
}

#[test]
fn their_new_paragraph_copies_one_of_its_own_level() {
    let file = |middle: &str| {
        File::new(&(item(1, 0, "Fees") + middle + &item(1, 0, "Term") + &item(1, 1, "Long")))
            .part("numbering", &clauses())
    };
    let base = Draft::of(&file(""));
    let change = &reply(&base, &file(&item(1, 1, "New"))).changes[0];
    assert_eq!((change.at, &change.insert[..]), (5, "New\n"));
    assert_eq!(change.sources, [(3, Source::Like(10)), (1, Source::Like(14))]);
}

#[test]
fn what_no_edit_can_say_is_listed_with_its_words() {
    let rows = [row(&["a", "b"]), row(&["new", "row"])];
    let file = |line: &str, rows: &[String], last: &str| {
        File::new(&(p(line) + &table(rows) + &p("Between") + last)).part("footnotes", &note(1, "Not really."))
    };
    let (line, end) = (run("Seller pays.") + &text_box(&p("30 days")), p("End"));
    let cases = [
        (file(&line, &rows, &end), Unapplied::Row, "new\nrow"),
        (
            file(&line, &rows[..1], &(table(&[row(&["1", "2"]), row(&["3", "4"])]) + &end)),
            Unapplied::Table,
            "1\n2\n3\n4",
        ),
        (file(&(line.clone() + &noted(1)), &rows[..1], &end), Unapplied::Note, "[1]Not really."),
        (file(&(line.clone() + &image("a")), &rows[..1], &end), Unapplied::Object(ObjectKind::Image), "[image]"),
        (file(&line.replace("30", "90"), &rows[..1], &end), Unapplied::Object(ObjectKind::TextBox), "90 days"),
        (
            file(&line.replacen("<w:r>", "<w:r><w:rPr><w:vanish/></w:rPr>", 1), &rows[..1], &end),
            Unapplied::HiddenText,
            "Seller pays.",
        ),
        (
            file(&line.replacen("<w:r>", "<w:r><w:rPr><w:strike/></w:rPr>", 1), &rows[..1], &end),
            Unapplied::Format,
            "Seller pays. <struck through>",
        ),
    ];
    for (returned, kind, text) in cases {
        let Reply { changes, not_applied, .. } = reply(&Draft::of(&file(&line, &rows[..1], &end)), &returned);
        assert_eq!(
            (changes, Vec::from_iter(not_applied.iter().map(|it| (it.kind, &it.text[..])))),
            (vec![], vec![(kind, text)])
        );
    }
}

#[test]
fn headers_and_notes_are_compared_under_any_name() {
    let file = |header: &str, head: &str, id, words: &str| {
        let section = format!(r#"<w:sectPr><w:headerReference w:type="default" r:id="{header}"/></w:sectPr>"#);
        File::new(&(p(&noted(id)) + &section)).part(header, &p(head)).part("footnotes", &note(id, words))
    };
    let sent = file("header1", "Draft of the lease", 1, "See the first annex.");
    let returned = file("header3", "Copy of the lease", 7, "See the last annex.").part("header1", &p(""));
    assert_eq!(changes(&sent, &returned), ["silent: [first]{last}", "silent: [Draft]{Copy}"]);
}

fn listed(sent: &File, returned: &File) -> Vec<(Unapplied, String)> {
    reply(&Draft::of(sent), returned).not_applied.into_iter().map(|it| (it.kind, it.text)).collect()
}

/// Three offers, which may or may not look alike.
fn offers(rng: &mut fastrand::Rng) -> [&'static str; 3] {
    let mut all = ["30", "45", "20", "40", "46", "120", "300", "sixty", "ninety", "a few", "ten working"];
    rng.shuffle(&mut all);
    [all[0], all[1], all[2]]
}

fn terms(offer: &str) -> File {
    File::new(&p(&(run("Buyer shall pay within ") + offer + &run(" days of delivery."))))
}

#[test]
fn a_counter_offer_replaces_the_words_that_rejecting_ours_brought_back() {
    each_seed(|rng| {
        let [first, ours, theirs] = offers(rng);
        let mut halves = [del("Bob", first), ins("Bob", theirs)];
        rng.shuffle(&mut halves);
        assert_eq!(
            changes(&terms(&run(ours)), &terms(&halves.concat())),
            [format!("silent: [{ours}]{{}}"), format!("Bob: [{first}]{{{theirs}}}")]
        );
    });
}

#[test]
fn retyping_their_own_open_change_is_not_silent() {
    each_seed(|rng| {
        let [first, old, new] = offers(rng);
        let [sent, returned] =
            [old, new].map(|it| open(&terms(&(del("Bob", first) + &ins("Bob", it))).pack()).unwrap());
        let found = compare(&sent.map, &sent.accepted(), &returned).changes;
        let told = Vec::from_iter(found.iter().map(|it| (it.by, it.delete as usize, &it.struck.0[..], &it.insert[..])));
        assert_eq!(told, [(Some(0), old.len(), "", new)]);
    });
}

#[test]
fn no_row_or_paragraph_that_they_only_moved_leaves_the_text() {
    each_seed(|rng| {
        let lines = ["Fees are due monthly.", "Tax is extra.", "No refunds.", "Prices may rise."];
        let file = |rows: &[usize], boxed: Range<usize>| {
            let rows = Vec::from_iter(rows.iter().map(|it| row(&[format!("Item{it}"), format!("${it}00")])));
            let plain = |lines: &[&str]| String::from_iter(lines.iter().map(|it| p(it)));
            let boxes = Vec::from_iter(lines[boxed.clone()].iter().map(|it| row(&[it])));
            let boxes = if boxes.is_empty() { String::new() } else { table(&boxes) };
            let (before, after) = (plain(&lines[..boxed.start]), plain(&lines[boxed.end..]));
            File::new(&[p("Fees"), table(&rows), p("So:"), before, boxes, after, p("End.")].concat())
        };
        let (base, mut order) = (Draft::of(&file(&[0, 1, 2, 3, 4], 0..0)), Vec::from_iter(0..rng.usize(5..8)));
        rng.shuffle(&mut order);
        let start = rng.usize(..4);
        let result = applied(&base.text(), &reply(&base, &file(&order, start..rng.usize(start..=4))).changes);
        let sorted = |text: &str| BinaryHeap::from_iter(text.lines().map(str::to_owned)).into_sorted_vec();
        assert_eq!(sorted(&result), sorted(&base.text()));
        assert!((0..5).all(|it| result.contains(&format!("Item{it}\n${it}00\n"))), "{result}");
    });
}

#[test]
fn a_tracked_move_of_a_row_keeps_it_and_a_deletion_does_not() {
    let tracked = |how: &str, cell: String| {
        row(&[p_tracked(how, "Bob", &cell)])
            .replace("<w:tr>", &format!("<w:tr><w:trPr><w:{how} {}/></w:trPr>", by("Bob")))
    };
    let file = |rows: &[String]| File::new(&(table(rows) + &p("End.")));
    let sent = file(&[row(&["Setup"]), row(&["Support"])]);
    let rows = [tracked("del", del("Bob", "Setup")), row(&["Support"]), tracked("ins", ins("Bob", "Setup"))];
    assert_eq!(changes(&sent, &file(&rows)), [""; 0]);
    assert_eq!(listed(&sent, &file(&rows)), [(Unapplied::Row, "Setup".into())]);
    assert_eq!(changes(&sent, &file(&rows[..2])), ["Bob: [Setup\n]{}"]);
}

#[test]
fn words_that_can_no_longer_be_read_are_listed() {
    let file = |props: &str| File::new(&p(&(run("Seller is ") + &styled(props, "not ") + &run("liable."))));
    for props in [
        r#"<w:color w:val="FFFFFF"/>"#,
        r#"<w:color w:val="fefdfe"/>"#,
        r#"<w:sz w:val="2"/>"#,
        r#"<w:highlight w:val="black"/>"#,
        r#"<w:shd w:val="clear" w:fill="000000"/>"#,
    ] {
        assert_eq!(listed(&file(""), &file(props)), [(Unapplied::HiddenText, "not".into())]);
    }
    assert_eq!(listed(&file(""), &file(r#"<w:color w:val="000000"/><w:sz w:val="20"/><w:shd w:fill="auto"/>"#)), []);
}

#[test]
fn a_link_that_leads_elsewhere_is_listed_however_it_is_written() {
    let link = |to: &str| File::new(&p(&hyperlink("a", "Our terms"))).link("document", "a", "hyperlink", to);
    let coded = |to: &str| File::new(&p(&field(&format!(r#"HYPERLINK "{to}" \l "fees""#), "Our terms")));
    let sent = link("https://example.com/v%201#fees");
    assert_eq!(listed(&sent, &coded("https://example.com/v 1")), []);
    for returned in [link("https://example.com/v2#fees"), coded("https://example.com/v2")] {
        let text = "Our terms <https://example.com/v2#fees>";
        assert_eq!(listed(&sent, &returned), [(Unapplied::Object(ObjectKind::Field), text.into())]);
    }
}

#[test]
fn numbers_are_listed_unless_their_edits_explain_them() {
    let file = |first: &str, lists: &str| {
        File::new(&[first, &item(1, 0, "Fees"), &item(1, 2, "Tax"), &item(1, 0, "Term")].concat())
            .part("numbering", lists)
    };
    let (sent, later) = (file("", &clauses()), clauses().replacen(r#"start w:val="1""#, r#"start w:val="4""#, 1));
    assert_eq!(listed(&sent, &file("", &later)), [(Unapplied::Format, "4. Fees".into())]);
    assert_eq!(listed(&sent, &file(&item(1, 0, "Scope"), &clauses())), []);
}

#[test]
fn joining_paragraphs_of_two_styles_is_no_change_of_format_whoever_did_it() {
    let bold = r#"<w:style w:type="paragraph" w:styleId="Loud"><w:rPr><w:b/></w:rPr></w:style>"#;
    let file = File::new(&(p("These parts apply.") + &p_with(r#"<w:pStyle w:val="Loud"/>"#, "Part A: staff")));
    let first = Draft::of(&file.part("styles", bold));
    let joined = first.clone().replace("apply.\nPart A:", "name");
    for base in [&joined, &first] {
        assert_eq!(reply(base, &File::unpack(&joined.redline(&first, "Ann"))).not_applied, []);
    }
}

#[test]
fn a_counter_offer_is_tracked_whatever_digits_the_offers_share() {
    let sums = &["30", "45", "60", "75", "90", "120"];
    let offers = sums.iter().flat_map(|a| sums.iter().flat_map(move |b| sums.iter().map(move |c| [a, b, c])));
    for [first, asked, ours] in offers.filter(|[a, b, c]| a != b && b != c && a != c) {
        for last in sums.iter().filter(|it| ![first, ours].contains(it)) {
            let earlier = [del("Bob", first), ins("Bob", &del("Ada", asked)), ins("Ada", &del("Bob", ours))].concat();
            let file = |offer: String| File::new(&p(&(run("Buyer pays within ") + &offer + &run(" days."))));
            let found = changes(&file(run(ours)), &file(earlier + &ins("Bob", last)));
            assert_eq!(found, [format!("Bob: [{ours}]{{{last}}}")], "after {first} and {asked}");
        }
    }
}

#[test]
fn a_long_table_is_paired_as_a_short_one_is() {
    let prices = |items: &mut dyn Iterator<Item = usize>, rise: usize| {
        let line = |n: usize| row(&[format!("Item{n} licence 12 months"), format!("{}.00", 100 + rise + n % 7 * 50)]);
        File::new(&(table(&Vec::from_iter(items.map(line))) + &p("Signed.")))
    };
    for count in [10, 120, 3_000] {
        let base = Draft::of(&prices(&mut (0..count), 0));
        let found = reply(&base, &prices(&mut (1..count).filter(|&n| n != count / 2), 5));
        let renamed = found.changes.iter().filter(|it| it.insert.contains(char::is_alphabetic)).count();
        let priced = found.changes.iter().filter(|it| !it.insert.is_empty()).count();
        assert_eq!((renamed, priced), (0, count - 2), "of {count} rows");
    }
}
