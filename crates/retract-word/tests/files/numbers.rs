//! Automatic numbers, and the references to them.

use retract_word::{Layout, View, WarningKind, open};

use crate::build::*;
use crate::drafting::Draft;

fn numbers(file: &File) -> String {
    Vec::from_iter(Draft::of(file).paragraphs().into_iter().map(|line| line.number.unwrap_or("-".into()))).join(" ")
}

fn items(numbering: &str, items: &[(u32, u32)]) -> String {
    let body = String::from_iter(items.iter().map(|&(list, level)| item(list, level, "x")));
    numbers(&File::new(&body).part("numbering", numbering))
}

#[test]
fn lists_count_by_their_abstract_list_and_restart_at_first_use() {
    let restart = r#"<w:lvlOverride w:ilvl="0"><w:startOverride w:val="7"/></w:lvlOverride>"#;
    let numbering = clauses() + &list(2, 0, "") + &list(3, 0, restart);
    let used = [(1, 0), (1, 2), (2, 1), (2, 0), (0, 0), (9, 0), (1, 8), (3, 0), (3, 1), (3, 0), (1, 0)];
    assert_eq!(items(&numbering, &used), "1. (a) 1.2 2. - - - 7. 7.1 8. 9.");
}

#[test]
fn a_level_can_be_legal_or_never_restart() {
    let numbering = levels(0, &[("upperRoman", "Art.%1"), ("decimalZero", "%1.%2")]) + &list(1, 0, "");
    let with = |more: &str| numbering.replace(r#"<w:lvl w:ilvl="1">"#, &format!(r#"<w:lvl w:ilvl="1">{more}"#));
    let used = [(1, 0), (1, 1), (1, 0), (1, 1)];
    assert_eq!(items(&with("<w:isLgl/>"), &used), "Art.I 1.01 Art.II 2.01");
    assert_eq!(items(&with(r#"<w:lvlRestart w:val="0"/>"#), &used), "Art.I I.01 Art.II II.02");
}

/// What a list of one item shows, if that starts at `count`.
fn spelt(count: &str, numbering: &str) -> String {
    items(&(numbering.replace(r#"start w:val="1""#, &format!(r#"start w:val="{count}""#)) + &list(1, 0, "")), &[(1, 0)])
}

/// Each format of ISO 29500-1, 17.18.59, and some counts with their spellings.
const FORMATS: &str = "\
    aiueo 1:ｱ 46:ﾝ 47:ｱ; aiueoFullWidth 2:イ 45:ヲ; arabicAbjad 3:ج 29:أأ; arabicAlpha 3:ت 28:ي; bahtText 7:7
    cardinalText 342:Three_hundred_forty-two 12000:Twelve_thousand; chicago 4:§ 6:††
    chineseCounting 10:十 21:二十一 101:一○一; chineseCountingThousand 11:十一 110:一百一十 1001:一千零一 10020:一万零二十
    chineseLegalSimplified 3:叁 12:壹拾贰; chosung 4:ㄹ 15:ㄱ; decimal 0:0; decimalEnclosedCircle 20:⑳ 21:21
    decimalEnclosedCircleChinese 3:③; decimalEnclosedFullstop 12:⒓ 21:21; decimalEnclosedParen 1:⑴ 20:⒇
    decimalFullWidth 0:０ 42:４２; decimalFullWidth2 42:４２; decimalHalfWidth 42:42; decimalZero 7:07 12:12; dollarText 7:7
    ganada 3:다 14:하; hebrew1 11:יא 15:טו 116:קטז 500:תק; hebrew2 11:כ 22:ת 24:בת; hex 10:A 255:FF
    hindiConsonants 1:अ 18:अः; hindiCounting 3:तीन 50:पचास 99:निन्यानबे 201:दो_सौ_एक; hindiNumbers 20:२०; hindiVowels 1:क 37:ह
    ideographDigital 10:一〇; ideographEnclosedCircle 2:㈡ 11:11; ideographLegalTraditional 23:貳拾參
    ideographTraditional 3:丙 11:11; ideographZodiac 12:亥 13:13; ideographZodiacTraditional 2:乙丑 60:癸亥 61:甲子
    iroha 2:ﾛ 48:ﾝ; irohaFullWidth 3:ハ 49:イ; japaneseCounting 111:百十一 1001:千一 10000:一万
    japaneseDigitalTenThousand 102:一〇二; japaneseLegal 2:弐 15:壱拾伍; koreanCounting 11:십일 10101:만백일
    koreanDigital 10:일영; koreanDigital2 10:一零; koreanLegal 1:하나 29:스물아홉 101:백일; lowerLetter 28:bb
    lowerRoman 1994:mcmxciv; numberInDash 3:-_3_-; ordinal 112:112th 23:23rd; ordinalText 20:Twentieth
    russianLower 10:к 30:аа; russianUpper 29:Я; taiwaneseCounting 20:二十; taiwaneseCountingThousand 101:一百零一
    taiwaneseDigital 20:二○; thaiCounting 2:สอง 21:ยี่สิบเอ็ด; thaiLetters 4:ง 41:ฮ 42:กก; thaiNumbers 10:๑๐
    upperLetter 27:AA 4294967295:4294967295; upperRoman 4001:MMMMI; vietnameseCounting 2:hai 15:mười_lăm";

#[test]
fn each_format_is_spelt() {
    for line in FORMATS.split([';', '\n']) {
        let (format, cases) = line.trim().split_once(' ').unwrap();
        for (count, wanted) in cases.split(' ').map(|it| it.split_once(':').unwrap()) {
            assert_eq!(spelt(count, &levels(0, &[(format, "%1")])), wanted.replace('_', " "), "{format}");
        }
    }
}

#[test]
fn a_custom_format_is_spelt_by_its_pattern_or_else_falls_back() {
    let cases = [("001, 002, 003, ...", "012"), ("α, β, γ, ...", "ιβ"), ("A, Ç, Ĝ, ...", "İ"), ("?, ...", "xii")];
    for (pattern, wanted) in cases {
        let plain = r#"<w:numFmt w:val="lowerRoman"/>"#;
        let both = alternatives("w14", &format!(r#"<w:numFmt w:val="custom" w:format="{pattern}"/>"#), plain);
        assert_eq!(spelt("12", &levels(0, &[("lowerRoman", "%1")]).replace(plain, &both)), wanted);
    }
}

#[test]
fn words_are_in_the_language_of_their_list() {
    let numbering = levels(0, &[("ordinalText", "%1"), ("cardinalText", "%2"), ("ordinal", "%3")]) + &list(1, 0, "");
    let body = [0, 0, 1, 2].map(|level| item(1, level, "x")).concat();
    let said = |language: &str| format!(r#"<w:rPr><w:lang w:val="{language}"/></w:rPr>"#);
    let numbers = |language: &str, numbering: &str| {
        let styles = format!("<w:docDefaults><w:rPrDefault>{}</w:rPrDefault></w:docDefaults>", said(language));
        numbers(&File::new(&body).part("numbering", numbering).part("styles", &styles))
    };
    assert_eq!(numbers("de-DE", &numbering), "Erste Zweite Eins 1.");
    assert_eq!(numbers("en-GB", &numbering), "First Second One 1st");
    let own = numbering.replace("</w:lvl>", &(said("pt-BR") + "</w:lvl>"));
    assert_eq!(numbers("de-DE", &own), "Primeiro Segundo Um 1.º");
}

#[test]
fn fields_count_in_their_lists() {
    let after = |code: &str, words: &str| bare_field(code) + &run(words);
    let body = [
        item(1, 1, &(run("Fees. ") + &after("LISTNUM", " Rent "))),
        item(1, 2, "Tax"),
        p(&[r"LISTNUM NumberDefault \l 6 \s 2", "LISTNUM"].map(|it| after(it, " x ")).concat()),
        p_with(r#"<w:outlineLvl w:val="0"/>"#, &after("AUTONUMLGL", " One")),
        p(&after("AUTONUMLGL", " Two")),
    ];
    let draft = Draft::of(&File::new(&body.concat()).part("numbering", &clauses()));
    assert_eq!(draft.numbered(), "1.1 Fees. (a) Rent \n(b) Tax\n(ii) x (iii) x \n1. One\n1.1. Two\n");
    assert!(draft.replace("￼ Rent ", "").numbered().starts_with("1.1 Fees. \n(a) Tax\n"));
}

#[test]
fn counts_and_references_keep_the_format_of_their_switch_unless_they_are_locked() {
    let title = |letter: &str| run("Annex ") + &field(r"SEQ Annex \* ALPHABETIC", letter);
    let locked = format!(r#"<w:fldSimple w:instr="REF _Ref1 \n" w:fldLock="1">{}</w:fldSimple>"#, run("2"));
    let cited = field(r"REF _Ref1 \n \* CardText", "two") + &run(" or ") + &locked;
    let body = [item(1, 0, &title("A")), item(1, 0, &marked(1, &title("B"))), p(&cited)];
    let draft = Draft::of(&File::new(&body.concat()).part("numbering", &clauses())).replace("Annex ￼\n", "");
    assert_eq!(draft.numbered(), "1. Annex A\none or 2\n");
    assert!(File::unpack(&draft.clean()).text(MAIN).contains("fldLock"));
}

#[test]
fn numbers_come_through_styles_and_linked_lists() {
    let styles = r#"<w:style w:styleId="A"><w:pPr><w:numPr><w:numId w:val="2"/></w:numPr></w:pPr></w:style>
        <w:style w:styleId="B"><w:basedOn w:val="A"/><w:pPr><w:numPr><w:ilvl w:val="1"/></w:numPr></w:pPr></w:style>
        <w:style w:styleId="Loop"><w:basedOn w:val="Loop"/></w:style>
        <w:style w:type="numbering" w:styleId="L"><w:pPr><w:numPr><w:numId w:val="1"/></w:numPr></w:pPr></w:style>"#;
    let linked = r#"<w:abstractNum w:abstractNumId="5"><w:numStyleLink w:val="L"/></w:abstractNum>"#;
    let body = ["A", "B", "Loop"].map(|style| p_with(&format!(r#"<w:pStyle w:val="{style}"/>"#), "x")).concat()
        + &item(1, 0, "x");
    let file = File::new(&body).part("styles", styles).part("numbering", &(clauses() + linked + &list(2, 5, "")));
    assert_eq!(numbers(&file), "1. 1.1 - 2.");
}

fn citing(last: &str) -> Draft {
    let body = [
        item(1, 0, "Term"),
        item(1, 0, "Fees"),
        item(1, 1, "Due"),
        item(1, 2, &marked(1, "Late fee")),
        item(1, 2, last),
    ];
    Draft::of(&File::new(&body.concat()).part("numbering", &clauses()))
}

#[test]
fn references_follow_their_target_and_are_tracked_in_a_redline() {
    let fields = [(r"\w", "2.1(a)"), (r"\r", "(a)"), (r"\n \p", "(a) above"), (r"\h", "Late fee")];
    let base = citing(&fields.map(|(switch, stored)| field(&format!("REF _Ref1 {switch}"), stored)).join(&run("|")));
    let now = base.clone().before("Fees", "Scope\n").before("Late", "Tax\n").replace("Late", "Extra");
    assert!(now.numbered().ends_with("(c) 3.1(b)|(b)|(b) above|Extra fee\n"), "{}", now.numbered());
    assert_eq!(now.warnings(), []);
    assert_eq!(Draft::read(&now.clean()).numbered(), now.numbered());
    assert_eq!(open(&now.clean()).unwrap().warnings, []);
    let redline = File::unpack(&now.redline(&base, "Ann")).text(MAIN);
    assert!(redline.contains(">2.1(a</w:delText>") && !redline.contains("delInstrText"), "{redline}");
}

#[test]
fn references_that_cannot_follow_keep_their_words_with_a_warning() {
    let stale = citing(&field(r"REF _Ref1 \w", "9"));
    assert!(stale.numbered().ends_with(" 9\n") && stale.warnings() == [WarningKind::StaleReference]);
    assert!(stale.replace("Term\n", "").numbered().ends_with(" 1.1(a)\n"));

    for gone in ["Late fee\n", "\nLate fee"] {
        let broken = citing(&field(r"REF _Ref1 \w", "2.1(a)")).replace(gone, "");
        assert!(broken.numbered().ends_with(" 2.1(a)\n") && broken.warnings() == [WarningKind::BrokenReference]);
    }

    let typed = citing("Pay 2 fees (see Sections 1 and 2.1).");
    assert_eq!(typed.warnings(), []);
    assert_eq!(typed.before("Fees", "Scope, as in Section 2\n").warnings(), [WarningKind::TypedReference]);
}

#[test]
fn a_table_of_contents_is_one_object_and_is_marked_once_the_headings_change() {
    let contents = control("", &(p(&(field_start("TOC") + &run("One"))) + &p("Two"))) + &p(&sign("end"));
    let draft = Draft::of(&File::new(&(contents + &p_with(r#"<w:outlineLvl w:val="0"/>"#, "First") + &p("words"))));
    assert_eq!(draft.text(), "￼\nFirst\nwords\n");
    let is_marked = |draft: Draft| (File::unpack(&draft.clean()).text(MAIN).contains("w:dirty"), draft.warnings());
    assert_eq!(is_marked(draft.clone().replace("words", "more")), (false, vec![]));
    assert_eq!(is_marked(draft.replace("First", "Last")), (true, vec![WarningKind::StaleContents]));
}

#[test]
fn counts_and_lettered_notes_follow_a_deletion_in_a_stored_map() {
    let title = |number: &str| run("Schedule ") + &field(r"SEQ Schedule \* ARABIC", number);
    let body = [
        p(&(run("See ") + &field("REF _Ref1", "Schedule 2"))),
        p(&(title("1") + &noted(1))),
        p(&(marked(1, &title("2")) + &noted(2))),
        r#"<w:sectPr><w:footnotePr><w:numFmt w:val="lowerLetter"/><w:numStart w:val="3"/></w:footnotePr></w:sectPr>"#
            .into(),
    ];
    let first = Draft::of(&File::new(&body.concat()).part("footnotes", &(note(1, "One") + &note(2, "Two"))));
    assert!(first.numbered().starts_with("See Schedule 2\nSchedule 1[c]\nSchedule 2[d]\n"));
    let (stored, now) =
        (retract_word::Map::decode(&first.opened.map.encode()).unwrap(), first.replace("Schedule ￼￼\n", ""));
    let view = retract_word::Layout::new(&stored, &now.state()).view(retract_word::View::Numbered, 0..u32::MAX);
    for view in [view, Draft::read(&now.clean()).numbered()] {
        assert!(view.starts_with("See Schedule 1\nSchedule 1[c]\n"), "{view}");
    }
}

#[test]
#[should_panic = "it counts in its old list"]
fn a_moved_clause_stays_in_its_new_list_when_its_neighbours_there_are_deleted() {
    let body = [item(1, 0, "Scope."), item(1, 0, "Fees."), p("SCHEDULE 1"), item(2, 0, "Help."), p("Signed.")];
    let kinds = levels(0, &[("decimal", "%1.")]) + &levels(1, &[("decimal", "%1.")]);
    let file = File::new(&body.concat()).part("numbering", &(kinds + &list(1, 0, "") + &list(2, 1, "")));
    let moved = Draft::of(&file).move_before("Fees.\n", "Help.");
    let numbered = |draft: &Draft| {
        let (mut state, at) = (draft.state(), draft.find("Fees.\n"));
        state.moved.push(at.start as u32..at.end as u32);
        state.relisting = state.moved.iter().map(|chars| (chars.clone(), true)).collect();
        Layout::new(&draft.opened.map, &state).view(View::Numbered, 0..u32::MAX)
    };
    assert_eq!(numbered(&moved), "1. Scope.\nSCHEDULE 1\n1. Fees.\n2. Help.\nSigned.\n");
    assert!(numbered(&moved.replace("Help.\n", "")).contains("1. Fees."), "it counts in its old list");
}

#[test]
#[should_panic = "it has no number"]
fn a_clause_in_a_text_box_shows_its_number() {
    let shown = Draft::of(&File::new(&p(&text_box(&item(1, 0, "Fees.")))).part("numbering", &clauses())).numbered();
    assert!(shown.contains("Fees."), "{shown}");
    assert!(shown.contains("1. Fees."), "it has no number");
}
