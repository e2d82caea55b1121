//! Every write on every clause of contracts whose headings are damaged at random.
//!
//! `RETRACT_CONTRACTS` may name a folder of real contracts, as text or Markdown, to try as well.

use std::ops::Range;

use fastrand::Rng;
use retract_prose::{Clause, Side, apply, doubtful_parts, outline, relocate, rewrite_clause};

const TITLES: [&str; 8] = ["Services", "Fees", "Term", "Audit", "Liability", "Notices", "Publicity", "Governing Law"];
/// The heading of a clause, and that of its parts. `N` is the clause's number, `M` the part's, `L` its letter and `T` the title.
const STYLES: [[&str; 2]; 16] = [
    ["N. T\n\n", "N.M "],
    ["N. T. ", "(L) "],
    ["**N. T**. ", "**N.M.** T. "],
    ["## N. T\n\n", "### N.M T\n\n"],
    ["## T N\n\n", "M. "],
    ["1. **T**. ", "    1. "],
    ["N. **T**. ", "    M. "],
    ["ARTICLE N\nT\n\n", "Section N.M. T. "],
    ["Section N. T. ", "L) "],
    ["§ N T\n\n", "(M) "],
    ["Artículo Nº.- T. ", "L) "],
    ["Article N – T\n\n", "N.M. "],
    ["N § T\n\n", "N.M "],
    ["Madde N - T\n\n", "(M) "],
    ["Статья N. T\n\n", "N.M. "],
    ["第N条（T）\n", "（M）"],
];

/// A contract with the number of its clauses. No two sentences have the same words.
fn contract(rng: &mut Rng) -> (String, usize) {
    let ([clause, part], gap) = (STYLES[rng.usize(..STYLES.len())], ["\n\n", "\n\n", "\n"][rng.usize(..3)]);
    let (mut text, mut count) = (String::from(["", "# Terms\n\n"][rng.usize(..2)]), 0);
    count += usize::from(!text.is_empty());
    let body = |rng: &mut Rng, indent: &str| {
        let mut word = || String::from_iter((0..7).map(|_| rng.lowercase()));
        let mut sentence = || format!("The {} shall {} {} {}.{gap}", word(), word(), word(), word());
        let more = if indent.is_empty() && gap.len() > 1 { [sentence(), sentence()] } else { Default::default() };
        sentence() + &more[..rng.usize(..5).saturating_sub(2)].concat()
    };
    for n in 1..=rng.usize(3..=TITLES.len()) {
        let spell = |style: &str, m: u8| {
            let field = |word: &str| match word.len() < 3
                || word.contains(|c: char| !c.is_ascii_uppercase()) && word != "Madde"
            {
                true => word
                    .replace('N', &n.to_string())
                    .replace('M', &m.to_string())
                    .replace('L', &char::from(b'a' + m - 1).to_string()),
                false => word.to_owned(),
            };
            let numbered = Vec::from_iter(
                style.split(' ').map(|word| if word.starts_with("ARTICLE") { word.into() } else { field(word) }),
            )
            .join(" ");
            let at = numbered.rfind('T').filter(|_| style.contains('T'));
            at.map_or(numbered.clone(), |at| [&numbered[..at], TITLES[n - 1], &numbered[at + 1..]].concat())
        };
        let is_list = part.starts_with(' ');
        text += &(spell(clause, 1) + &body(rng, if is_list { " " } else { "" }));
        let parts = [0, 2, 3][rng.usize(..3)];
        for m in 1..=parts {
            text += &(spell(part, m) + &body(rng, if part.contains('N') { "" } else { " " }));
        }
        count += 1 + usize::from(parts);
    }
    (text, count)
}

/// What a slip or a note does to the heading that starts at `at`: the bytes that go, and what comes.
fn slip(rng: &mut Rng, text: &str, at: usize) -> (Range<usize>, &'static str) {
    let line = &text[at..at + text[at..].find('\n').unwrap_or(text.len() - at)];
    let start = at + line.len() - line.trim_start().len();
    let digits = line.find(|c: char| c.is_ascii_digit()).filter(|&by| by < 16).map(|by| at + by..at + by + 1);
    let typed = ["[", "[Note: check] ", "x", "TODO ", "> ", "~~", "<u>", "\"", "See below: ", "<!-- ", "`"];
    match (rng.usize(..typed.len() + 5).checked_sub(typed.len()), digits) {
        (Some(0), _) => (at..at + line.len(), ""),
        (Some(1), Some(digit)) => (digit, ""),
        (Some(2), Some(digit)) => (digit, ["l", "77", "9"][rng.usize(..3)]),
        (Some(3), _) => (text[..at].trim_end().len()..start, " "),
        (Some(4), _) => (start..text.ceil_char_boundary(start + 1), ""),
        _ => (start..start, typed[rng.usize(..typed.len())]),
    }
}

#[derive(Debug, Default)]
struct Tally {
    writes: usize,
    refused: usize,
    /// Of clauses that the damage has not touched.
    clauses: usize,
    unlisted: usize,
    /// Writes that did not say what they had read, and dropped words which were another clause's before the damage.
    overreaches: Vec<String>,
}

/// Whether a write changed nothing outside some bytes of the text. A line end beside them may have gone or come.
fn stays_inside(before: &str, after: &str, bytes: &Range<usize>) -> bool {
    let (head, tail) = (before[..bytes.start].trim_end(), before[bytes.end..].trim_start());
    after.starts_with(head) && after[head.len()..].ends_with(tail)
}

fn try_damage(intact: &str, rng: &mut Rng, tally: &mut Tally, what: &str) {
    let truth = outline(intact);
    let victim = &truth[rng.usize(1..truth.len())];
    let (gone, typed) = slip(rng, intact, victim.span.bytes.start);
    let text = [&intact[..gone.start], typed, &intact[gone.end..]].concat();
    let shift = |at: usize| if at <= gone.start { at } else { at.max(gone.end) + typed.len() - gone.len() };
    let what = format!("{what}, {:?} for {:?} in {}", typed, &intact[gone.clone()], victim.name);
    let clauses = outline(&text);
    for other in truth.iter().filter(|it| !victim.span.bytes.contains(&it.span.bytes.start)) {
        let is_listed =
            clauses.iter().any(|it| it.span.bytes.start == shift(other.span.bytes.start) && it.depth <= other.depth);
        (tally.clauses, tally.unlisted) = (tally.clauses + 1, tally.unlisted + usize::from(!is_listed));
    }
    // The outline of a long contract differs only near the damage.
    let is_new = |it: &&Clause| {
        truth.len() < 40
            || !truth.iter().any(|was| {
                shift(was.span.bytes.start) == it.span.bytes.start && was.span.bytes.len() == it.span.bytes.len()
            })
            || rng.usize(..20) == 0
    };
    for clause in Vec::from_iter(clauses.iter().filter(is_new)) {
        let (span, own) =
            (&clause.span.bytes, truth.iter().find(|it| shift(it.span.bytes.start) == clause.span.bytes.start));
        let meant = own.filter(|it| *it != victim).map(|it| span.start..shift(it.span.bytes.end).max(span.start));
        let page = span.start..text.floor_char_boundary(span.start + span.len() / 2);
        let writes = [
            ("", span.clone()),
            ("Nothing applies.", span.clone()),
            (&text[page.clone()], page.clone()),
            ("", 0..0),
            ("Nothing applies.", 0..0),
        ];
        for (new, read) in writes {
            tally.writes += 1;
            let Ok(steps) = rewrite_clause(&text, &clauses, clause, new, read.clone()) else {
                tally.refused += 1;
                continue;
            };
            let after = apply(&text, &steps);
            assert!(stays_inside(&text, &after, span), "{what}: {} reaches outside", clause.name);
            match (read, &meant) {
                (read, _) if read == page => {
                    let unread = &text[page.end..span.end];
                    // The heading stays if the new text stops short of it.
                    assert!(
                        after.contains(unread.trim()) || !unread.contains(char::is_alphanumeric),
                        "{what}: {} lost its second half",
                        clause.name
                    );
                }
                (read, _) if read == *span => {}
                (_, Some(meant)) if !stays_inside(&text, &after, meant) => {
                    // Without its heading's line, a Markdown section is part of the one above it for every reader.
                    let is_merged = gone.len() > 1 && intact[gone.clone()].starts_with('#');
                    tally.overreaches.extend((!is_merged).then(|| format!("{what}: {}", clause.name)));
                }
                _ => {}
            }
        }
        if doubtful_parts(&text, &clauses, clause).is_empty()
            && let Ok(steps) = relocate(&text, &clauses, &clause.span, (Side::Before, &clauses[0].span))
        {
            let letters = |text: &str| text.chars().filter(|c| !c.is_whitespace()).map(u64::from).sum::<u64>();
            assert_eq!(letters(&apply(&text, &steps)), letters(&text), "{what}: the move of {}", clause.name);
        }
    }
}

#[test]
fn a_damaged_heading_causes_no_loss_and_hides_no_other_clause() {
    let mut tally = Tally::default();
    for seed in 0..1_000 {
        let mut rng = Rng::with_seed(seed);
        let (text, count) = contract(&mut rng);
        assert_eq!(outline(&text).len(), count, "seed {seed}:\n{text}");
        try_damage(&text, &mut rng, &mut tally, &format!("seed {seed}"));
    }
    println!("generated: {tally:?}");
    assert!(tally.overreaches.is_empty() && tally.unlisted == 0);
    tally = Tally::default();
    for file in std::env::var_os("RETRACT_CONTRACTS").into_iter().flat_map(|it| std::fs::read_dir(it).unwrap()) {
        let path = file.unwrap().path();
        let text = std::fs::read_to_string(&path).unwrap();
        (0..100).for_each(|seed| {
            try_damage(&text, &mut Rng::with_seed(seed), &mut tally, &format!("{}, seed {seed}", path.display()))
        });
    }
    println!("real: {tally:?}");
    assert!(tally.overreaches.is_empty());
}

/// Refusing is no way to be safe: an intact clause that was read can be deleted, and the rest stays listed after any move.
#[test]
fn intact_clauses_can_be_written_and_stay_listed_wherever_they_move() {
    for seed in 0..500 {
        let mut rng = Rng::with_seed(seed);
        let (text, _) = contract(&mut rng);
        let clauses = outline(&text);
        let top =
            Vec::from_iter(clauses.iter().filter(|it| it.depth == clauses[usize::from(text.starts_with("# "))].depth));
        for clause in clauses.iter().filter(|it| it.span.bytes.end < text.trim_end().len()) {
            let deleted = rewrite_clause(&text, &clauses, clause, "", clause.span.bytes.clone());
            assert!(deleted.is_ok(), "seed {seed}, clause {}: {deleted:?}", clause.name);
        }
        let [moved, place] = [(); 2].map(|()| top[rng.usize(..top.len())]);
        let Ok(steps) = relocate(&text, &clauses, &moved.span, (Side::After, &place.span)) else { continue };
        let entries = |text: &str| {
            let mut entries =
                Vec::from_iter(outline(text).into_iter().map(|it| (it.depth, text[it.span.bytes].to_owned())));
            entries.retain(|it| !it.1.starts_with("# "));
            entries.sort();
            entries
        };
        let after = apply(&text, &steps);
        assert!(entries(&after) == entries(&text), "seed {seed}, {} after {}:\n{after}", moved.name, place.name);
    }
}
