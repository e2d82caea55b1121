//! What has text of its own within a paragraph reads as Word shows it, goes out as it came, and cannot be changed unnoticed.

use retract_word::{Export, Reply, View, compare, export, open, to_store};

use crate::build::*;
use crate::drafting::Draft;

/// Short for math: `f{num{'1'}den{'2'}}`, with `name=value;` for a property.
fn math(short: &str) -> String {
    let (mut out, mut open, mut rest) = (String::new(), Vec::new(), short);
    while let Some(at) = rest.find(['{', '}', '\'', '=']) {
        let (name, after) = (&rest[..at], &rest[at + 1..]);
        rest = after;
        match short.as_bytes()[short.len() - after.len() - 1] {
            b'{' => {
                out += &format!("<m:{name}>");
                open.push(name);
            }
            b'}' => out += &format!("</m:{}>", open.pop().unwrap()),
            sign => {
                let value;
                (value, rest) = after.split_once(if sign == b'=' { ';' } else { '\'' }).unwrap();
                out += &match sign {
                    b'=' => format!(r#"<m:{name} m:val="{value}"/>"#),
                    _ => format!("<m:r><m:t>{value}</m:t></m:r>"),
                };
            }
        }
    }
    format!("<m:oMath>{out}</m:oMath>")
}

fn form(data: &str, code: &str) -> String {
    let begin = format!(r#"<w:r><w:fldChar w:fldCharType="begin"><w:ffData>{data}</w:ffData></w:fldChar></w:r>"#);
    bare_field(code).replace(&sign("begin"), &begin)
}

fn dropdown(said: &str) -> String {
    let entries = [30, 60, 90].map(|days| format!(r#"<w:listEntry w:val="{days}"/>"#)).concat();
    form(&format!("<w:ddList>{said}{entries}</w:ddList>"), "FORMDROPDOWN")
}

/// Its XML, what it reads as, and a change to the XML that shows something else.
fn cases() -> Vec<(String, &'static str, [&'static str; 2])> {
    let in_run = |inside: &str| format!("<w:r>{inside}</w:r>");
    let greek = styled(r#"<w:rFonts w:ascii="Symbol"/>"#, "m");
    let ruby = in_run(&format!("<w:ruby><w:rt>{}</w:rt><w:rubyBase>{}</w:rubyBase></w:ruby>", run("こう"), run("甲")));
    let emoji =
        alternatives("w16se", r#"<w16se:symEx w16se:font="Segoe UI Emoji" w16se:char="2611"/>"#, "<w:t>☑</w:t>");
    let ticked = form(r#"<w:checkBox><w:default w:val="1"/></w:checkBox>"#, "FORMCHECKBOX");
    vec![
        (dropdown(r#"<w:default w:val="2"/>"#), "90", [r#"default w:val="2""#, r#"default w:val="1""#]),
        (dropdown(r#"<w:result w:val="0"/><w:default w:val="2"/>"#), "30", [r#"<w:result w:val="0"/>"#, ""]),
        (ticked.clone(), "☒", [r#"w:val="1""#, r#"w:val="0""#]),
        (ruby, "甲(こう)", ["こう", "おつ"]),
        (in_run(&emoji), "☑", ["2611", "2610"]),
        (alternatives("other", &run("30"), &run("60")), "60", ["60", "90"]),
        (
            in_run("<w:dayShort/><w:monthLong/><w:yearLong/><w:pgNum/>"),
            "[day][month][year][page]",
            ["dayShort", "yearShort"],
        ),
        (run("a") + &in_run("<w:noBreakHyphen/><w:softHyphen/>"), "a\u{2011}\u{ad}", ["<w:noBreakHyphen/>", ""]),
        (format!("<w:smartTag>{}</w:smartTag>", run("Paris")), "Paris", ["Paris", "Rome"]),
        (format!(r#"<w:bdo w:val="ltr">{}</w:bdo>"#, run("12")), "12", ["ltr", "rtl"]),
        (control("<w:comboBox/>", "Net 30"), "Net 30", ["30", "60"]),
        (styled(r#"<w:rStyle w:val="Greek"/>"#, "m"), "μ", [">m<", ">n<"]),
        (field("DOCPROPERTY Unit", &(greek.clone() + &run("g"))), "μg", [">m<", ">n<"]),
        (bare_field(r#"SYMBOL 163 \f "Symbol""#), "≤", ["163", "179"]),
        (r#"<w:fldSimple w:instr="SYMBOL 0x80"/>"#.to_owned(), "€", ["0x80", "0xA3"]),
        (bare_field("MACROBUTTON NoMacro [Name of Buyer]"), "[Name of Buyer]", ["Buyer", "Seller"]),
        (run("2") + &bare_field(r"EQ \f(1,12)"), "2 1/12", ["12", "2"]),
        (bare_field(r"EQ \b\bc\[(\r(3,x+1))\s\up4(2)"), "[√[3](x+1)]^2", ["up4", "do4"]),
        (bare_field(r#"EQ \* jc2 \* "Font:MS Mincho" \* hps10 \o\ad(\s\up 9(こう),甲)"#), "甲(こう)", ["甲", "乙"]),
        (bare_field(r"LISTNUM NumberDefault \l 5"), "(a)", [r"\l 5", r"\l 6"]),
        (
            text_box(&p(&(ticked + &dropdown(r#"<w:result w:val="1"/>"#) + &greek))),
            "☒60μ",
            ["result w:val=\"1", "result w:val=\"2"],
        ),
        (text_box(&p("1 2")), "1 2", ["1 2", "12"]),
        (math("'max'd{dPr{sepChr=,;}e{'2'}e{'75'}}"), "max(2,75)", [r#"",""#, r#"".""#]),
        (math("d{dPr{begChr=⌊;endChr=⌋;}e{'days'}}"), "⌊days⌋", ["⌋", "⌉"]),
        (math("d{dPr{begChr=[;endChr=;}e{eqArr{e{'1'}e{'2'}}}e{'3'}}"), "[1; 2|3", ["[", "("]),
        (
            math("'2'f{num{'1'}den{'2'}}'3'"),
            "2 1/2 3",
            ["<m:r><m:t>2</m:t></m:r><m:f><m:num>", "<m:f><m:num><m:r><m:t>2</m:t></m:r>"],
        ),
        (run("2") + &math("f{fPr{type=noBar;}num{'5'}den{'n-1'}}"), "2 5¦(n-1)", ["noBar", "bar"]),
        (math("rad{radPr{degHide=0;}deg{'3'}e{'8'}}"), "√[3]8", [r#""0""#, r#""1""#]),
        (math("nary{naryPr{chr=∑;}sub{'i=1'}sup{'12'}e{'2x'}}"), "∑_(i=1)^12 2x", ["∑", "∏"]),
        (math("nary{naryPr{supHide=1;}sub{}sup{'9'}e{'x'}}"), "∫ x", ["supHide", "subHide"]),
        (math("sSup{e{f{num{'a'}den{'b'}}}sup{'2'}}"), "(a/b)^2", [">2<", ">3<"]),
        (math("func{fName{limLow{e{'min'}lim{'t'}}}e{'x'}}"), "min_t x", ["limLow", "limUpp"]),
        (math("m{mr{e{'1'}e{'2'}}mr{e{'3'}e{'4'}}}"), "1 & 2; 3 & 4", ["</m:mr><m:mr>", ""]),
        (math("bar{barPr{pos=top;}e{'x'}}acc{e{'y'}}"), "‾(x)y\u{302}", ["top", "bot"]),
        (math("'1'phant{phantPr{show=0;}e{'0'}}"), "1", [r#""0""#, r#""1""#]),
        (math("borderBox{borderBoxPr{strikeH=1;}e{'5'}}"), "[struck: 5]", [r#""1""#, r#""0""#]),
        (math("'15'"), "15", ["<m:t>", "<w:rPr><w:vanish/></w:rPr><m:t>"]),
    ]
}

fn holding(content: &str) -> File {
    let greek =
        r#"<w:style w:type="character" w:styleId="Greek"><w:rPr><w:rFonts w:ascii="Symbol"/></w:rPr></w:style>"#;
    File::new(&p(&(run("Pay ") + content + &run(" now.")))).part("styles", greek)
}

fn is_noticed(sent: &Draft, returned: &[u8]) -> bool {
    let Reply { changes, not_applied, .. } = compare(&sent.opened.map, &sent.state(), &open(returned).unwrap());
    !changes.is_empty() || !not_applied.is_empty()
}

#[test]
fn each_reads_as_it_shows_and_goes_out_so() {
    for (content, shown, _) in cases() {
        let first = Draft::of(&holding(&content));
        assert_eq!(first.numbered(), format!("Pay {shown} now.\n"));
        let now = first.clone().replace("now", "soon");
        let state = now.state();
        let to_party = Export { is_for_stranger: true, ..Export::clean(&state) };
        for file in
            [now.clean(), now.redline(&first, "Ann"), export(&now.file, &now.opened.map, &to_party).unwrap().file]
        {
            assert_eq!(Draft::read(&file).numbered(), format!("Pay {shown} soon.\n"));
            assert!(!is_noticed(&now, &file), "{shown}");
        }
    }
}

#[test]
fn a_change_to_each_is_noticed() {
    for (content, shown, [old, new]) in cases() {
        assert!(content.contains(old), "{content}");
        assert!(is_noticed(&Draft::of(&holding(&content)), &holding(&content.replace(old, new)).pack()), "{shown}");
    }
}

#[test]
fn words_that_are_kept_whole_cannot_move_unnoticed() {
    let own = alternatives("w14", &run("not "), "");
    let sent = Draft::of(&holding(&(own.clone() + &run("fees and tax"))));
    assert!(is_noticed(&sent, &holding(&(run("fees and ") + &own + &run("tax"))).pack()));
}

#[test]
fn a_fraction_that_divides_is_in_brackets() {
    assert_eq!(Draft::of(&holding(&math("'P÷'f{num{'a'}den{'b'}}"))).numbered(), "Pay P÷(a/b) now.\n");
}

#[test]
fn a_diagram_reads_as_its_words() {
    let words = "<dataModel><pt><t><p><r><t>Parent</t></r></p></t></pt></dataModel>";
    let file = holding(r#"<w:r><w:drawing><relIds r:dm="data"/></w:drawing></w:r>"#);
    let file = file.link("document", "data", "diagramData", "data.xml").with("word/data.xml", words);
    assert_eq!(Draft::of(&file).numbered(), "Pay Parent now.\n");
}

#[test]
fn a_row_that_starts_late_has_its_cells_under_their_headings() {
    let late = row(&["900"]).replace("<w:tr>", r#"<w:tr><w:trPr><w:gridBefore w:val="2"/></w:trPr>"#);
    let draft = Draft::of(&File::new(&(table(&[row(&["Item", "Deposit", "Balance"]), late]) + &p("End"))));
    let view = draft.view(View::Markdown);
    assert_eq!(view, "| Item | Deposit | Balance |\n| --- | --- | --- |\n|  |  | 900 |\n\nEnd\n");
    let (state, map) = (draft.state(), &draft.opened.map);
    let rewritten =
        |new: &str| retract_word::Layout::new(map, &state).without_view(0..99, &view.replace("|  | 900", new));
    assert_eq!(rewritten("|  | 950").unwrap().text, "Item\nDeposit\nBalance\n950\nEnd\n");
    assert!(rewritten("| 50 | 900").is_err());
}

/// A keyed create counts once only if every release stores the same bytes for it.
#[test]
fn the_stored_map_is_that_of_earlier_releases() {
    let numbering = levels(0, &[("hex", "%1"), ("ordinalText", "%2"), ("chineseCounting", "%3")]) + &list(1, 0, "");
    let numbering = numbering.replace(r#"start w:val="1""#, r#"start w:val="100""#);
    let body = String::from_iter(cases().iter().zip(0..).map(|(it, index)| item(1, index % 3, &it.0)));
    let stored = to_store(&File::new(&body).part("numbering", &numbering).pack()).unwrap().0;
    assert_eq!(&blake3::hash(&stored).to_hex()[..16], "99b71c243d38eaec");
}
