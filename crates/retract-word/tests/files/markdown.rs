//! Text and Markdown, out and back.

use retract_word::{Export, Source, State, View, compare_text, export_text, open, text_warnings};

use crate::build::{File, MAIN, styled};
use crate::drafting::Draft;
use crate::seeded::{applied, assert_sound, each_seed};
use crate::writing::marked_up;

/// Each piece has slots of its own, which follow from its place in the list.
fn state(pieces: &[&str]) -> State {
    let mut state = State::default();
    pieces.iter().zip(0..).for_each(|(text, index)| state.push(text, Some(1000 * index), Source::Like(0), None));
    state
}

fn clean(state: &State) -> Vec<u8> {
    export_text(&Export::clean(state)).unwrap().file
}

#[test]
fn marks_become_format_and_all_else_stays_as_typed() {
    let cases = [
        ("# Terms\n\n\n**1. Fees.** Pay *now*.\r\n  - one", "# Terms\n\n**1. Fees.** Pay *now*.\n\n- one\n"),
        ("7. Due on ____ __, 20__ at $____ or [__] or [__].", "7. Due on ____ __, 20__ at $____ or [__] or [__].\n"),
        ("a <span class=\"x\">b</span> <Name> &amp; ~5 or 6~ _c_", "a b <Name> & ~5 or 6~ *c*\n"),
        ("a <!-- one -->b <!-- two\n\nlines --> c\n<!-- alone -->\n", "a b  c\n"),
        (
            "A | B\n--|--\n| 1 \\| 2 |\n\nend\u{1}\u{fffc}",
            "| **A** | **B** |\n| --- | --- |\n| 1 \\| 2 |  |\n\nend\u{fffd}\u{fffd}\n",
        ),
        ("```\n# *x*\n```\n", "# \\*x\\*\n"),
        ("", ""),
    ];
    for (text, expected) in cases {
        assert_eq!(Draft::read(&clean(&state(&[text]))).view(View::Markdown), expected);
    }
    let file = File::unpack(&clean(&state(&["[a](https://example.com/a___b?c=1&d) [b](file:///etc)"])));
    let links = file.text("word/_rels/document.xml.rels");
    assert!(links.contains("https://example.com/a___b?c=1&amp;d") && !links.contains("file:"), "{links}");
}

#[test]
fn a_redline_follows_the_slots_through_the_marks() {
    let base = state(&["Pay **in ", "30", "", " days**.\n\n| A |\n|--|\n", "| 1 |\n", "", "| 2 |\n\nEnd"]);
    let now = state(&["Pay **in ", "", "60", " days**.\n\n| A |\n|--|\n", "", "| 3 |\n", "| 2 |\n\nEnd"]);
    let file = export_text(&Export { base: Some(&base), ..Export::clean(&now) }).unwrap().file;
    assert_eq!(marked_up(&file), "Pay in [30]{60} days.\nA\n[1\n]{3\n}2\nEnd\n");
}

#[test]
fn their_edits_come_back_as_markdown() {
    let text =
        "## Fees\n\nPay **in 30 days** or *never*.\n\n- one\n- two\n\n| A | B |\n|--|--|\n| x | y |\n| z | |\n\nEnd\n";
    let base = state(&[text]);
    let sent = Draft::read(&clean(&base));
    let cases = [
        (sent.clone().replace("30", "60"), text.replace("30", "60")),
        (sent.clone().replace(" or never", ""), text.replace(" or *never*", "")),
        (
            sent.clone().replace("Fees\n", "").replace("one\n", ""),
            text.replace("## Fees\n\n", "").replace("- one\n", ""),
        ),
        (sent.clone().before("Fees", "First\n").after("End", "\nLast"), format!("First\n\n{text}\nLast\n")),
        (sent.clone().replace("x\ny\n", "").after("z\n", "a|b"), text.replace("| x | y |\n| z | |", "| z | a\\|b|")),
    ];
    for (theirs, expected) in cases {
        let reply = compare_text(&base, &open(&theirs.redline(&sent, "Bob")).unwrap()).unwrap();
        assert_eq!(applied(text, &reply.changes), expected);
    }
}

#[test]
fn any_two_texts_give_a_sound_redline_that_comes_back_unchanged() {
    let pieces = [
        "one ",
        "two",
        " ",
        "é𝒳",
        "**",
        "*",
        "_",
        "___",
        "`",
        "~",
        "~~",
        "\\",
        "[",
        "](https://a.example)",
        "![",
        "<b>",
        "<br>",
        "<!--",
        "-->",
        "&amp;",
        "\n",
        "\n\n",
        "\r\n",
        "\r",
        "\t",
        "\0",
        "\n# ",
        "\n- ",
        "\n> ",
        "|",
        "\n| a | b |\n|--|--|\n",
        "\n```\n",
        "\n---\n",
    ];
    each_seed(|rng| {
        let all = Vec::from_iter((0..40).map(|_| pieces[rng.usize(..pieces.len())]));
        let [base, now] =
            [(); 2].map(|()| state(&Vec::from_iter(all.iter().map(|&piece| if rng.u8(..8) > 0 { piece } else { "" }))));
        let file = export_text(&Export { base: Some(&base), ..Export::clean(&now) }).unwrap().file;
        assert_sound(&file);
        let back = open(&file).unwrap();
        assert_eq!(back.accepted().text().trim_end(), Draft::read(&clean(&now)).text().trim_end());
        assert_eq!(back.original().text().trim_end(), Draft::read(&clean(&base)).text().trim_end());
        assert_eq!(compare_text(&now, &back).unwrap().changes, []);
        applied(base.text(), &compare_text(&base, &back).unwrap().changes);
    });
}

#[test]
fn a_heading_typed_at_the_end_of_a_paragraph_is_no_change_of_format() {
    let [short, long] = ["", "\n\n# Tax"].map(|new| state(&["Pay.", new, "\n\n# Law\n"]));
    for (base, now) in [(&short, &long), (&long, &short)] {
        let file = export_text(&Export { base: Some(base), ..Export::clean(now) }).unwrap().file;
        assert!(!File::unpack(&file).text(MAIN).contains("pPrChange"));
    }
}

#[test]
fn front_matter_stays_at_home() {
    assert_eq!(Draft::read(&clean(&state(&["---\nnote: walk away\n---\n# Terms\n"]))).text(), "Terms\n");
}

const SIGNS: [&str; 10] = [
    "Rate*Hours*Uplift at __:__ on __.__.2027 or __-__-2027, called “__” or “__”.",
    "Fee = 12*30*5 dollars. Price [***] and rebate [***].",
    "The crate is 2*3*4 feet, as L*W*H, or 2*(a+b)*3.",
    "See Section [4](b) and [5](a)(ii).",
    "On the __th day of 20__ at noon.",
    "Dated __/__/20__",
    "It pays [$500](\"Fee\") on [date](dd/mm/yyyy).",
    "> 5% late: no bonus",
    "+ $5 a day",
    "~~~ signed in Oslo",
];

#[test]
fn sums_blanks_and_brackets_are_no_marks() {
    for line in SIGNS {
        assert_eq!(Draft::read(&clean(&state(&[line]))).text(), format!("{line}\n"));
    }
    let marked = "**12*30*5** [Terms](https://a.example/4_5) [Annex [1]](annex.md) _$5_ un*believ*able m*a*y _clause 20_ ___all___ __Clause 19__ [t](Terms.PDF)";
    assert_eq!(
        Draft::read(&clean(&state(&[marked]))).text(),
        "12*30*5 Terms Annex [1] $5 unbelievable may clause 20 all Clause 19 t\n"
    );
}

#[test]
fn a_text_file_goes_out_and_comes_back_with_every_sign() {
    let text = "---\nto: all\n---\n# 1 **a** _b_ `c` \\\\files\\_x\n- <b>&amp;<!-- d -->\na|b\n-|-\n```\n> e\n";
    let mut base = state(&[text]);
    base.dialect = retract_word::Dialect::Plain;
    let sent = Draft::read(&clean(&base));
    assert_eq!(sent.text(), text);
    let theirs = open(&sent.clone().after("> e", " *f* `g`").redline(&sent, "Bob")).unwrap();
    assert_eq!(applied(text, &compare_text(&base, &theirs).unwrap().changes), text.replace("> e", "> e *f* `g`"));
}

#[test]
fn their_signs_go_out_again_as_they_wrote_them() {
    let text = "Each sheet* is 2*3 feet.\n\nEnd\n";
    let (base, others) =
        (state(&[text]), ["*a* `b` \\_c <b> &amp; ~~d~~", "# e", "- f", "> g", "<!-- h -->", "[i](j.md)"]);
    let sent = Draft::read(&clean(&base));
    for words in SIGNS.into_iter().chain(others) {
        for theirs in
            [sent.clone().after("feet.", &format!(" {words}")), sent.clone().before("End", &format!("{words}\n"))]
        {
            let result =
                applied(text, &compare_text(&base, &open(&theirs.redline(&sent, "Bob")).unwrap()).unwrap().changes);
            assert_eq!(Draft::read(&clean(&state(&[&result]))).text(), theirs.text());
            assert!(!result.contains('\\') || others.contains(&words), "{result}");
        }
    }
}

#[test]
fn notes_stay_at_home_wherever_they_stand() {
    let notes = [
        "<!-- | low | 6 | -->",
        "<!-- low\n\n| 6 | -->",
        "<!-- it`s low -->",
        "<script>low</script>",
        "<style>low</style>",
    ];
    let text = "# A`s¤\n\n| B¤ | C |\n|--|--|\n| 1 | 9¤ |\n§| 2 | 8 |¤\n\n¤**End**¤\n";
    let view = |note: &str, line: &str| {
        Draft::read(&clean(&state(&[&text.replace('¤', note).replace('§', line)]))).view(View::Markdown)
    };
    for note in notes {
        assert_eq!(view(note, &format!("{note}\n")), view("", ""));
    }
    assert_eq!(view("", "[//]: # (low | 6)\n"), view("", ""));
}

#[test]
fn a_format_that_their_new_words_lose_is_listed() {
    let base = state(&["Pay **now**.\n\nEnd\n"]);
    let theirs = File::unpack(&clean(&base)).replace(
        MAIN,
        "End</w:t></w:r>",
        &("End</w:t></w:r>".to_owned() + &styled("<w:b/>", " for good")),
    );
    let listed = compare_text(&base, &open(&theirs.pack()).unwrap()).unwrap().not_applied;
    assert_eq!(Vec::from_iter(listed.iter().map(|it| (&it.text[..], it.at))), [("for good", 17)]);
}

#[test]
fn whatever_they_do_to_paragraphs_goes_out_again_as_they_wrote_it_and_our_notes_stay() {
    let blocks = [
        "@ @. @ @.",
        "## @ @",
        "**@ @. @ @.**",
        "@ *@ @* @ **@ [@ @](https://a.example) @** `@ @`",
        "1. @ @\n1. @ @\n1. @",
        "- @ @\n- **@**",
        "<!-- note -->",
        "[//]: # (note)",
        "@ <!-- note -->@ @",
    ];
    let lines = |text: String| Vec::from_iter(text.lines().map(|it| it.trim().to_owned()).filter(|it| !it.is_empty()));
    each_seed(|rng| {
        let mut words = (0..).map(|number| format!("word{number}x"));
        let mut filled =
            |form: &str| String::from_iter(form.split_inclusive('@').map(|it| it.replace('@', &words.next().unwrap())));
        let text =
            filled(&(String::from_iter((0..6).flat_map(|_| [blocks[rng.usize(..blocks.len())], "\n\n"])) + "@\n"));
        let base = state(&[&text]);
        let sent = Draft::read(&clean(&base));
        let mut theirs = sent.clone();
        for _ in 0..2 {
            let starts =
                Vec::from_iter((0..theirs.chars.len()).filter(|&at| at == 0 || theirs.chars[at - 1].0.is_whitespace()));
            let first = rng.usize(..starts.len());
            let last = starts[(first + [0, 0, 1, 2, 4][rng.usize(..5)]).min(starts.len() - 1)];
            theirs.splice(starts[first]..last, &filled(["", "", "\n", "@ ", "4. @\n", "@\n@ "][rng.usize(..6)]));
        }
        let reply = compare_text(&base, &open(&theirs.redline(&sent, "Bob")).unwrap()).unwrap();
        let now = applied(&text, &reply.changes);
        let (ours, theirs) = (lines(Draft::read(&clean(&state(&[&now]))).text()), lines(theirs.text()));
        // A note that ends with its line cannot stand within one, so there their line is listed.
        let is_listed = |line: &String| ours.contains(line) || reply.not_applied.iter().any(|it| it.text == *line);
        let is_parted = now.lines().any(|it| it.find("[//]") > Some(0)) && theirs.iter().all(is_listed);
        assert!(ours == theirs || is_parted, "{text:?} is {now:?}, and not {theirs:?}");
        assert_eq!(now.matches("note").count(), text.matches("note").count());
    });
}

const AS_TYPED: [&str; 12] = [
    "Party <A> repays Party <B>, <S>, <I> and <u> on demand.",
    "Enter <code>, <details> and <TABLE>, or ask <HR> in <BR>.",
    "If a <p and q=r> holds, write </b>.",
    "Notices to Ada <ada@example.com> by <date:dd.mm>.",
    "An empty [](https://example.com) box",
    "~~~ End",
    "1. Januar 2031: 840 EUR\n1. April 2031: 840 EUR\n1. Juli 2031: 840 EUR",
    "1. Jan.\n1. Okt. eines Jahres\n1. Ma\u{308}rz",
    "1. ledna\n1. července",
    "1. 4. 2031\n1. 7. 2031",
    "1. Quartal 2031\n1. Quartal 2032",
    "1. Etage links\n1. Etage rechts\n1. Etage hinten",
];

#[test]
fn letters_dates_and_addresses_go_out_as_typed() {
    for lines in AS_TYPED {
        let state = state(&[&lines.replace('\n', "\n\n")]);
        let sent = Draft::read(&clean(&state));
        assert_eq!((sent.text(), text_warnings(&state)), (format!("{lines}\n"), Vec::new()));
        assert!(sent.paragraphs().iter().all(|it| !it.formats.iter().any(|it| it.bold || it.struck || it.italic)));
    }
    let html = "Party <B> is <B>bold</B><br>or <b>\nlong</b>\n<ul><li>a<li>b</ul><https://example.com>";
    assert_eq!(
        Draft::read(&clean(&state(&[html]))).text(),
        "Party <B> is bold\u{2028}or \nlong\na bhttps://example.com\n"
    );
}

#[test]
fn a_list_that_goes_out_with_other_numbers_is_named_once() {
    let counted = state(&["1. Ebene links\n1. Ebene rechts\n1. Ebene hinten\n"]);
    assert_eq!(Draft::read(&clean(&counted)).text(), "1. Ebene links\n2. Ebene rechts\n3. Ebene hinten\n");
    assert_eq!(Vec::from_iter(text_warnings(&counted).iter().map(|it| it.at)), [Some(15)]);
    let escaped = state(&[&counted.text().replace("1.", "1\\.")]);
    assert_eq!(
        (Draft::read(&clean(&escaped)).text(), text_warnings(&escaped)),
        (counted.text().to_owned(), Vec::new())
    );
}

#[test]
fn what_the_last_release_sent_wrongly_comes_back_as_no_change_of_theirs() {
    let mut base = state(&["Party <A> pays:\n\n1. Januar\n\n1. Juli\n"]);
    base.dialect = retract_word::Dialect::Second;
    let file = clean(&base);
    assert_eq!(Draft::read(&file).text(), "Party  pays:\n1. Januar\n2. Juli\n");
    let reply = compare_text(&base, &open(&file).unwrap()).unwrap();
    assert_eq!(reply.changes, []);
    assert_eq!(Vec::from_iter(reply.not_applied.iter().map(|it| &it.text[..])), ["Party  pays:", "2. Juli"]);
}
