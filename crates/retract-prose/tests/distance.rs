//! What a revert breaks at a distance.
//!
//! A scene is the text after the revert, with `<removed|restored>` for each of the revert's hunks and `{deleted|written}`
//! for each edit by others. An edit that was made with the revert in view starts with `!`.

use std::cell::Cell;
use std::ops::Range;

use retract_prose::distance::{Aftermath, Edit, Held, Hunk, breaks};

fn parse(scene: &str) -> (String, Vec<Hunk>, Vec<Edit>) {
    let (mut text, mut revert, mut others) = (String::new(), Vec::new(), Vec::new());
    for part in scene.split_inclusive(['>', '}']) {
        let (same, hunk) = part.split_once(['<', '{']).unwrap_or((part, ""));
        text += same;
        let Some((before, now)) = hunk.trim_end_matches(['>', '}']).split_once('|') else { continue };
        let hunk = Hunk::new(text.chars().count(), now, before.trim_start_matches('!'));
        text += now;
        if part.ends_with('>') {
            revert.push(hunk)
        } else {
            others.push(Edit { hunk, saw_revert: before.starts_with('!') })
        }
    }
    (text, revert, others)
}

fn check(scenes: &[(&str, &str)]) {
    let wrong = scenes.iter().filter_map(|&(scene, wanted)| {
        let (text, revert, others) = parse(scene);
        let held = Held::new(&text, &others);
        let marks = breaks(&revert, &held).into_iter().map(|mark| format!("{:?} {}", mark.why, held.text(mark.range)));
        let got = marks.collect::<Vec<_>>().join("; ");
        (got != wanted).then(|| format!("{scene:?} gave {got:?}\n"))
    });
    assert_eq!(wrong.collect::<String>(), "");
}

#[test]
fn five_of_the_runs_words_in_a_row_are_a_copy() {
    check(&[
        (
            "Pay.< Either side may audit the other once a year.|>\nKeep.{| A regulator may audit the other once told.}\nLaw.{| Either side may audit costs.}",
            "Copied may audit the other once",
        ),
        (
            "Buyer pays.< Buyer may audit it once a year.|>{!| Buyer may audit it once a year.}",
            "Copied Buyer may audit it once a year",
        ),
        ("<It may audit once a year.\n|>Law.\n<|It may audit once a year.\n>{|We may audit once a year.}", ""),
        ("Audit.{ It may audit yearly.|} Visits need notice.\n<Records. It may audit yearly.\n|>Law.", "Copied "),
        ("Audit.{ It may audit yearly.|}\n<It may audit yearly.\n|>Law. It may audit yearly.", ""),
    ]);
}

#[test]
fn numbers_that_the_revert_leaves_out_of_sequence_are_marked() {
    check(&[
        ("1. Fees.\n\n<2. Audit.\n\n|><3|2>. Term.\n\n<4|3>. Law.\n\n{|5. Notices.\n}", "Numbering 5."),
        ("Pay:\n(a) fees;\n<|(b) tax;\n>(<b|c>) costs; and\n(<c|d>) duties.\n{|(d) interest.\n}", "Numbering (d)"),
        ("1. Fees.\n\n<2. Audit.\n\n|>{|3. Tax.\n\n}{2|4}. Term.\n\n{3|5}. Law.\n\n", "Numbering 3."),
        ("## 1 Fees\n<## 2 Audit\n|>## <3|2> Term\n<3.1|2.1> One\n{|3.2 Two\n}", "Numbering 3.2"),
        ("(h) eight\n(i) nine\n<(j) ten\n|>{|(k) more\n}", "Numbering (k)"),
        ("(a) one\n(i) sub\n<(ii) sub two\n|>{|(iii) more\n}(b) two", "Numbering (iii)"),
        // The lawyer's own slip, the original's gap, and an edit with the revert in view.
        ("1. Fees.\n<2. Audit.\n|><3|2>. Term.\n{|9. Tax.\n}", ""),
        ("1. Fees.\n<2|3>. Term.\n(a) one\n{|(b) two\n}", ""),
        ("1. Fees.\n<2. Audit.\n|>{!|3. Tax.\n}", ""),
        ("1. Fees.\n<2. Audit.\n|>Part 2\n1. One.\n{|2. Two.\n}", ""),
    ]);
}

#[test]
fn citations_of_changed_numbers_are_marked() {
    check(&[
        (
            "1. Fees.{| Section 1 covers all sums.} Pay.{| Section 3 sets the term.}\n\n<2. Audit.\n\n|><3|2>. Term.\n\n<4|3>. Law.\n",
            "Reference Section 3",
        ),
        ("1. Fees.<| Section 2 sets the term.>\n\n{|2. Tax.\n\n}{2|3}. Term.\n\n{3|4}. Law.\n", "Reference Section 2"),
        (
            "1. Fees.{| See clauses 1, 2.1 and 7, § 2(a), Schedule 2, and section 1 and 2 days.}\n<2. Audit.\n|>",
            "Reference 2.1; Reference § 2(a)",
        ),
        (
            "1. A.\n(a) x\n<(b) y\n|>2. B.\n(a) x\n(b) z{|, as in Section 1(b) and Section 2(b)}",
            "Reference Section 1(b)",
        ),
        ("1. Fees. See Section {1|2}.\n<2. Audit.\n|>", "Reference Section 2"),
        ("1. Fees.{| See Section 2.}\n<2|2. Audit.\n3>. Term.", "Reference Section 2"),
        ("1. Fees.{| See Section 2.}\n2. <|Audit.\n3. >Term.", "Reference Section 2"),
        ("1. Fees.{| See Section 2.}\n2. <Duration|Term>.", ""),
        ("1. Fees.{!| See Section 2.}\n<2. Audit.\n|><3|2>. Term.", ""),
        ("1. Fees.{| See Section 2.}\n<|2. Term.\n>3. Law.\n<2. Term.\n|>", ""),
        ("1. Fees.{| See Section 2.}\n2. Term is <2|3> years.", ""),
    ]);
}

#[test]
fn names_that_only_one_side_still_uses_are_marked() {
    check(&[
        (
            "Acme (“<Vendor|Provider>”) hosts it. <Vendor|Provider> is liable.\n\nLaw.{| Notices go to Vendor by post.}",
            "Term Vendor",
        ),
        (
            "Acme (“{Provider|Vendor}”) hosts it.<| Backups are kept by Provider.>\n\nWrite to {Provider|Vendor}.",
            "Term Provider",
        ),
        ("Pay {Provider|Vendor}.<| Provider’s staff keep backups.>", "Term Provider"),
        (
            "Fees.< “Usage Logs” means all records of access.|>\nData.{| Buyer owns the Usage Logs.}\nTerm.{| The Usage Log is erased.}",
            "Term Usage Logs; Term Usage Log",
        ),
        ("We keep Customer <Content|Data>.{| We erase Customer Content.}", "Term Customer Content"),
        // A name that the text has anyway, one that others define, and capitals that are no names.
        ("Buyer pays< to Buyer|>.{| So Buyer says.}", ""),
        ("Pay <Vendor|Provider>.{| “Vendor” means Bolt. Pay Vendor.}", ""),
        ("Pay.< Taxes are due in March.|>\n{|Taxes rise in March.}\n<- Late sums\n|>{|Late fees}", ""),
        ("Pay{ in Ohio|}.<| Sue in Ohio.>", ""),
        ("Pay {Provider|Vendor} or Provider.<| Sue Provider.>", ""),
    ]);
}

#[test]
fn marks_that_the_revert_unpairs_are_marked() {
    check(&[
        ("The Buyer <**|>pays{|**} all {|**}fees<**|> monthly.", "Markup **; Markup **"),
        ("Pay {|**}<promptly|>{|**} now.", "Markup ****"),
        ("Pay <**|>now{|** or **then}<**|>.\n* a_b {|**c**}", "Markup **; Markup **"),
        ("Pay <**|>now<**|> and {|**then**}, 2 * 3 of ____.", ""),
        ("Pay *now <_|>or<_|> {|soon}.", ""),
    ]);
}

#[test]
fn a_run_that_nobody_came_near_has_no_marks() {
    let run = "1. Fees. <Vendor|Provider> bills as in Section <3|2>.\n\n<2. Audit. Buyer may audit it once a year.\n\n|><3|2>. Term.\n\n<4|3>. Law. <*Texas*|**New York**> law governs";
    check(&[
        (run, ""),
        (&format!("{run}{{| all 3 disputes}}.{{| Notices go by post.}}"), ""),
        (
            "Fees. Buyer pays <yearly|monthly>. Late sums bear {|simple }interest.\nTerm.<| It renews unless cancelled.>\nLaw. {English|Irish} law.",
            "",
        ),
    ]);
}

/// Counts the characters that are asked for, of the text and of the range of others' edits.
struct Counted<'a>(Held<'a>, Cell<usize>);

impl Aftermath for Counted<'_> {
    fn length(&self) -> usize {
        self.0.length()
    }

    fn text(&self, range: Range<usize>) -> String {
        self.1.set(self.1.get() + range.len());
        self.0.text(range)
    }

    fn others(&self, range: Range<usize>) -> Vec<Edit> {
        self.1.set(self.1.get() + range.len());
        self.0.others(range)
    }
}

#[test]
fn what_is_read_does_not_grow_with_the_document() {
    let read = |lines: usize| {
        let filler = "Buyer pays {in 3|by 4} days.\n".repeat(lines);
        let (text, revert, others) = parse(&format!("{filler}Pay <60|30> <**late**|early> sums< at once|>.\n{filler}"));
        let counted = Counted(Held::new(&text, &others), Cell::new(0));
        assert_eq!(breaks(&revert, &counted), []);
        counted.1.get()
    };
    assert_eq!(read(20), read(2000));
}

#[test]
fn any_scene_gives_marks_within_the_text_and_none_without_others() {
    let pieces = [
        "1. ",
        "2.1 ",
        "(a) ",
        "(ii)",
        "\n",
        "\n",
        " ",
        "Section ",
        "Sections 1 and ",
        "§",
        "Vendor",
        "“",
        "”",
        "’s",
        "**",
        "_",
        "[",
        "]",
        "we pay it all now. ",
        "é",
        "契",
    ];
    for seed in 0..5000 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut some = || (0..rng.usize(..4)).map(|_| pieces[rng.usize(..pieces.len())]).collect::<String>();
        let scene: String =
            (0..6).map(|_| format!("{}<{}|{}>{}{{{}|{}}}", some(), some(), some(), some(), some(), some())).collect();
        let (text, revert, others) = parse(&scene);
        let marks = breaks(&revert, &Held::new(&text, &others));
        assert!(marks.iter().all(|mark| mark.range.end <= text.chars().count()), "seed {seed}");
        assert_eq!(breaks(&revert, &Held::new(&text, &[])), [], "seed {seed}");
    }
}

#[test]
fn a_term_is_the_same_however_its_letters_are_encoded() {
    let marks = |usage: &str, other: &str| {
        let (text, revert, others) =
            parse(&format!("Pay.< The “Gebühr” is ten.|>\nKeep.{{| Send the {usage} now.}}\n{other}"));
        breaks(&revert, &Held::new(&text, &others)).len()
    };
    assert_eq!(
        [marks("Gebühr", ""), marks("Gebu\u{308}hr", ""), marks("Gebühr", "A “Gebu\u{308}hr” is due.")],
        [1, 1, 0]
    );
}
