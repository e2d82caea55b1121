//! No work takes more memory than its [`Bulk`] has foreseen, whatever a file or a text is made of.

#[allow(dead_code)]
#[path = "files/build.rs"]
mod build;

use build::{File, field, hyperlink, ins, item, levels, list, marked, p, p_with, row, run, styled, table};
use retract_word::{
    Bulk, Export, Layout, OBJECT, Source, State, View, compare, compare_text, export, export_text, open,
};

/// Just past a power of two, where a vector has the most room to spare.
const MANY: usize = 8_200;

#[derive(Default)]
struct Excesses(Vec<String>);

impl Excesses {
    fn check<T>(&mut self, what: &str, foreseen: usize, work: impl FnOnce() -> T) -> T {
        let mut result = None;
        let taken = allocation_counter::measure(|| result = Some(work())).bytes_max as usize;
        println!("{what:40} takes {:7} KiB of {:7}", taken >> 10, foreseen >> 10);
        self.0.extend((taken > foreseen).then(|| what.to_owned()));
        result.unwrap()
    }
}

fn prose() -> String {
    "The Supplier shall pay the fees within 30 days. ".repeat(10)
}

/// With a letter of so many changed.
fn rewritten(state: &State, every: usize) -> State {
    let (mut other, mut letters) = (State::default(), (1..=every).cycle());
    let changed = |c: char| if c == OBJECT || c.is_alphanumeric() && letters.next() == Some(1) { 'z' } else { c };
    other.push(&String::from_iter(state.text().chars().map(changed)), Some(1 << 30), Source::Like(0), None);
    other
}

fn files() -> Vec<(&'static str, File)> {
    let long = "x".repeat(100_000);
    let style = format!(r#"<w:style w:type="paragraph" w:styleId="S"><w:name w:val="{long}"/></w:style>"#);
    let numbers = levels(0, &[("chicago", &"%1".repeat(127))]) + &list(1, 0, "");
    let cited = p(&marked(1, &run(&long[..2_000])));
    vec![
        ("prose", File::new(&p(&run(&prose())).repeat(550))),
        ("one paragraph", File::new(&p(&run(&prose().repeat(550))))),
        ("signs", File::new(&p(&run(&"a,".repeat(240))).repeat(550))),
        ("long words", File::new(&p(&run(&format!("{} ", "a".repeat(39)).repeat(12))).repeat(550))),
        ("short words", File::new(&p(&run(&"a ".repeat(240))).repeat(550))),
        ("Chinese", File::new(&p(&run(&"漢".repeat(480))).repeat(550))),
        ("empty paragraphs", File::new(&"<w:p/>".repeat(MANY))),
        ("short paragraphs", File::new(&p(&run("a")).repeat(MANY))),
        ("cells", File::new(&table(&vec![row(&vec![p(&run("a")); 20]); MANY / 20]))),
        ("runs", File::new(&p(&(styled("<w:b/>", "a") + &run("b")).repeat(10)).repeat(MANY / 10))),
        ("tabs", File::new(&p(&format!("<w:r>{}</w:r>", "<w:tab/>".repeat(8 * MANY))))),
        ("objects", File::new(&p(&format!("<w:r>{}</w:r>", "<w:pict/>".repeat(8 * MANY))))),
        ("tracked changes", File::new(&p(&(ins("Bo", &run("a ")) + &run("b ")).repeat(10)).repeat(MANY / 10))),
        ("a long style", File::new(&p_with(r#"<w:pStyle w:val="S"/>"#, "").repeat(MANY)).part("styles", &style)),
        ("long numbers", File::new(&item(1, 0, "").repeat(MANY)).part("numbering", &numbers)),
        ("long references", File::new(&(cited + &p(&field("REF _Ref1", "a")).repeat(MANY)))),
        (
            "long addresses",
            File::new(&p(&hyperlink("a", &run("a")).repeat(MANY))).link(
                "document",
                "a",
                "hyperlink",
                &format!("https://{long}"),
            ),
        ),
        ("long properties", File::new(&p_with(&format!(r#"<w:jc w:val="{long}"/>"#), &run("a")))),
    ]
}

#[test]
fn work_on_a_word_document_fits_its_estimate() {
    let mut excesses = Excesses::default();
    for (name, file) in files() {
        let file = file.pack();
        let opened = excesses.check(&format!("{name}: open"), Bulk::of_file(&file).unwrap().to_open(), || open(&file));
        let opened = opened.unwrap();
        let (map, first, mut now) = (&opened.map, opened.accepted(), State::default());
        let own = Bulk::of_opened(&opened);
        excesses.check(&format!("{name}: keep"), own.to_keep(), || opened.clone());
        excesses.check(&format!("{name}: read"), own.to_read(), || {
            let map = map.clone();
            Layout::new(&map, &first).view(View::Markdown, 0..u32::MAX)
        });
        let empty = open(&File::new(&p("")).pack()).unwrap();
        let foreseen = Bulk::of_opened(&empty).to_compare(map, &first);
        excesses.check(&format!("{name}: compare, deleted"), foreseen, || compare(&map.clone(), &first, &empty));
        now.push(&"New\n".repeat(1_000), Some(1 << 30), Source::Like(0), None);
        for (side, now) in [("same", &first), ("short", &now), ("other", &rewritten(&first, 1))] {
            let redline = Export { base: Some(&first), is_for_stranger: true, ..Export::clean(now) };
            excesses.check(&format!("{name}: redline, {side}"), Bulk::to_export(map, &redline), || {
                drop(export(&file, &map.clone(), &redline))
            });
            let foreseen = own.to_compare(map, now);
            excesses.check(&format!("{name}: compare, {side}"), foreseen, || compare(&map.clone(), now, &opened));
        }
        for every in [2, 5, 15]
            .into_iter()
            .filter(|_| ["prose", "signs", "long words", "short words", "Chinese"].contains(&name))
        {
            let now = &rewritten(&first, every);
            let foreseen = own.to_compare(map, now);
            excesses.check(&format!("{name}: compare, {every}"), foreseen, || compare(&map.clone(), now, &opened));
        }
    }
    assert_eq!(excesses.0, [""; 0]);
}

#[test]
fn work_on_a_text_fits_its_estimate() {
    let head = "|a".repeat(63) + "|\n" + &"|-".repeat(63) + "|\n";
    let texts = [
        ("prose", (prose() + "\n\n").repeat(550)),
        ("one line", prose().repeat(550)),
        ("Chinese", ("漢".repeat(480) + "\n").repeat(550)),
        ("short words", ("a ".repeat(240) + "a\n").repeat(550)),
        ("quotation marks", ("\"".repeat(480) + "\n").repeat(550)),
        ("short lines", "a\n".repeat(MANY)),
        ("bullets", "- a\n".repeat(MANY)),
        ("short rows", head.clone() + &"|\n".repeat(MANY / 63)),
        ("rows between notes", head + &"|\n<!--\na\n-->\n".repeat(MANY / 63)),
        ("emphasis", "*a* `b` ".repeat(MANY)),
        ("links", "<http://a> ".repeat(MANY)),
        ("tabs", "a\t".repeat(MANY)),
    ];
    let mut excesses = Excesses::default();
    for (name, text) in texts {
        let mut state = State::default();
        state.push(&text, Some(0), Source::Like(0), None);
        let (other, clean) = (rewritten(&state, 1), Export::clean(&state));
        let redline = Export { base: Some(&other), ..clean };
        excesses.check(&format!("{name}: redline"), Bulk::to_export_text(&redline), || export_text(&redline)).unwrap();
        let sent = excesses.check(&format!("{name}: export"), Bulk::to_export_text(&clean), || export_text(&clean));
        let back = open(&sent.unwrap().file).unwrap();
        let foreseen = Bulk::of_opened(&back).to_compare_text(&other);
        excesses.check(&format!("{name}: compare"), foreseen, || compare_text(&other, &back)).unwrap();
    }
    assert_eq!(excesses.0, [""; 0]);
}
