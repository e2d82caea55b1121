use retract_api::{Edit, Rewrite};
use retract_text::{AuthorKind, Document, Selection, Signature};

use super::*;
use crate::resolve::Resolver;

/// They share many words, as the sentences of a contract do.
const SENTENCES: [&str; 20] = [
    "Third Party Platforms are not part of the Cloud Service.",
    "Neither is liable at its own expense.",
    "The indemnified party may take part at its own expense.",
    "Either party may update its address with notice to the other party.",
    "Provider may also send operational notices through the Cloud Service.",
    "Customer will comply with the Documentation in using the Cloud Service.",
    "If no term is in effect, either party may terminate this Agreement with notice to the other party.",
    "Fees and expenses are exclusive of Taxes.",
    "Customer will pay the fees described in the Order within 30 days.",
    "Late payments bear a charge of 1.5% per month or the most that the law allows.",
    "Provider will give Support for the Cloud Service as described in the Order.",
    "Neither party may assign this Agreement without the prior consent of the other party.",
    "Each party will protect the Confidential Information of the other party.",
    "Provider may use the feedback without restriction or obligation.",
    "Any amendments to this Agreement must be in writing.",
    "Ohio law applies.",
    "Customer is responsible for the acts of its Users under this Agreement.",
    "Provider will delete Customer Data within 60 days of a request.",
    "The parties are independent contractors, not agents or partners.",
    "Customer may export its Customer Data from the Cloud Service at any time.",
];

pub(super) fn by(kind: AuthorKind, nonce: u64) -> Signature {
    let (author, label, origin) = (format!("{kind:?}"), String::new(), String::new());
    Signature { author, kind, label, origin, time_ms: 0, nonce, automatic: false, token: None }
}

/// An agent's run that makes `old` into `new` with one whole text.
fn rewritten(old: &str, new: &str) -> Result<(Document, RunId)> {
    let (mut document, unit) = (Document::new(), Unit::Scalar);
    document.create(&by(AuthorKind::Person, 1), old, &[], None)?;
    let run = document.open_run(&by(AuthorKind::Agent, 2), None)?.id.run;
    let edits = [Edit::Rewrite(Rewrite { text: new.into(), ..Default::default() })];
    let resolved = Resolver::new(old.to_owned(), unit).go_on(&edits, usize::MAX)?.resolved;
    document.edit(&retract_text::Edit { run, base: None, steps: &resolved.steps(), unit, key: None })?;
    assert_eq!(document.text(), new);
    Ok((document, run))
}

/// What the revert of one clause comes to.
#[derive(Debug)]
enum Outcome {
    Taken(String),
    /// The texts that its reviewer can get from the passages that the refusal lists.
    Asked(Vec<String>),
}

impl Outcome {
    /// No wrong text without a question, and the right one among the answers to that.
    fn allows(&self, is_right: impl Fn(&str) -> bool) -> bool {
        match self {
            Self::Taken(text) => is_right(text),
            Self::Asked(texts) => texts.iter().any(|text| is_right(text)),
        }
    }
}

fn without(document: &Document, run: RunId, ids: Vec<String>) -> Result<String> {
    let mut copy = document.clone();
    copy.revert(&Selection::Passages { run, ids }, &by(AuthorKind::Person, 3), None)?;
    Ok(copy.text())
}

/// Takes back one clause of such a run, with no preview. Of the related passages, the reviewer adds up to two.
fn taken_back(old: &str, new: &str, clause: &str) -> Result<Outcome> {
    let (document, run) = rewritten(old, new)?;
    let found =
        InClause::find(&Outlined::new(String::new(), new.to_owned()), document.passages(run)?, clause, Unit::Scalar)?;
    let error = match found.unseen(String::new()) {
        Ok(ids) => return Ok(Outcome::Taken(without(&document, run, ids)?)),
        Err(failure) => failure.0,
    };
    let related = |index: usize| error.related.get(index).cloned();
    let pairs = (0..=error.related.len()).flat_map(|first| (0..=first).map(move |second| [first, second]));
    let choices =
        pairs.map(|pair| error.selected.iter().cloned().chain(pair.into_iter().filter_map(related)).collect());
    Ok(Outcome::Asked(choices.map(|ids| without(&document, run, ids)).collect::<Result<_>>()?))
}

/// Clauses before and after a whole text, which leaves, rewrites, extends, deletes or adds each but the first.
fn story(seed: u64) -> Vec<[String; 2]> {
    let (mut rng, mut sentences) = (fastrand::Rng::with_seed(seed), SENTENCES.to_vec());
    rng.shuffle(&mut sentences);
    let (end, is_headed, is_closed) = (["\n", "\n\n"][rng.usize(..2)], rng.bool(), rng.bool());
    let clause = |number: usize| {
        let mut next = || sentences.pop().unwrap();
        let head = if is_headed { format!("## {number}. Part {number}{end}") } else { format!("{number}. ") };
        let (body, other) = (next(), next());
        let old = format!("{head}{body}{end}");
        let new = match rng.usize(..if number == 1 || (number == 5 && is_closed) { 1 } else { 7 }) {
            0 => old.clone(),
            1 | 2 => format!("{head}{other}{end}"),
            3 => format!("{old}{other}{end}"),
            4 => format!("{head}{body} {other}{end}"),
            5 => String::new(),
            _ => return [String::new(), old],
        };
        if rng.usize(..4) == 0 && !new.is_empty() { [new, old] } else { [old, new] }
    };
    (1..=5).map(clause).collect()
}

#[test]
fn taking_back_one_clause_of_a_whole_text_leaves_the_others() {
    for seed in 0..1_500 {
        let clauses = story(seed);
        let text = |is_old: &dyn Fn(usize) -> bool| -> String {
            let all = clauses.iter().enumerate().map(|(index, it)| &it[usize::from(!is_old(index))][..]);
            if seed % 3 == 0 { String::from_iter(all).trim_end().into() } else { all.collect() }
        };
        let (old, new) = (text(&|_| true), text(&|_| false));
        for index in (0..clauses.len()).filter(|&index| clauses[index][0] != clauses[index][1]) {
            let (got, wanted) = (taken_back(&old, &new, &(index + 1).to_string()).unwrap(), text(&|it| it == index));
            assert!(got.allows(|it| it == wanted), "seed {seed}, clause {}: {old:?} to {new:?}: {got:?}", index + 1);
        }
    }
}

/// The lines of each clause before and after a whole text, and the clauses' new order. No line stands twice.
fn reordering(seed: u64) -> (Vec<[Vec<String>; 2]>, Vec<usize>) {
    let (mut rng, mut sentences) = (fastrand::Rng::with_seed(seed), SENTENCES.to_vec());
    // A comparison takes these two for one.
    sentences.retain(|it| !it.starts_with("If no term"));
    rng.shuffle(&mut sentences);
    let has_subclauses = rng.usize(..3) == 0;
    let clause = |number: usize| {
        let mut line = |index: usize| match (index, sentences.pop().unwrap_or("No jury sits.")) {
            (0, words) => format!("{number}. {words}"),
            (_, words) if has_subclauses => format!("{number}.{index} {words}"),
            (_, words) => words.into(),
        };
        let old: Vec<String> = (0..rng.usize(1..4)).map(&mut line).collect();
        let (mut new, at) = (old.clone(), rng.usize(..old.len()));
        match rng.usize(..9) {
            0 | 1 => new[at] = format!("{} in {}.", old[at].trim_end_matches('.'), 2030 + number),
            2 => new.push(line(old.len())),
            3 if at > 0 => _ = new.remove(at),
            4 => new[at] = line(at),
            5 if number > 2 => new.clear(),
            _ => {}
        }
        [old, new]
    };
    let (clauses, mut order) = ((1..=5).map(clause).collect(), Vec::from_iter(0..5));
    for _ in 0..rng.usize(1..3) {
        let moved = order.remove(rng.usize(..5));
        order.insert(rng.usize(..5), moved);
    }
    (clauses, order)
}

#[test]
fn one_of_some_reordered_clauses_goes_back_whole_or_is_asked_about() {
    let (all, taken, unanswered) = take_back_reordered_clauses();
    // The redline can show a change to a moved clause under the clause that it left, or as one edit with another's words.
    assert!(unanswered * 10 < all && taken * 3 > all);
}

#[test]
#[should_panic(expected = "too many are refused")]
fn under_a_twentieth_of_reordered_clauses_are_refused() {
    let (all, taken, _) = take_back_reordered_clauses();
    assert!((all - taken) * 20 < all, "too many are refused");
}

/// How many there were, how many went back at once, and how many were refused without a right choice.
fn take_back_reordered_clauses() -> (usize, usize, usize) {
    let (mut all, mut taken, mut unanswered) = (0, 0, 0);
    for seed in 0..1_500 {
        let (clauses, mut order) = reordering(seed);
        order.retain(|&it| !clauses[it][1].is_empty());
        let (gap, heading) = (["\n", "\n\n"][seed as usize % 2], ["", "", "## "][seed as usize % 3]);
        let text = |order: &[usize], side: usize| {
            let blocks = order.iter().map(|&it| heading.to_owned() + &clauses[it][side].join("\n"));
            Vec::from_iter(blocks).join(gap) + if seed % 5 == 0 { "" } else { "\n" }
        };
        let (old, new) = (text(&[0, 1, 2, 3, 4], 0), text(&order, 1));
        for index in (0..5).filter(|&index| clauses[index][0] != clauses[index][1]) {
            let wanted = clauses.iter().enumerate().map(|(at, it)| &it[usize::from(at != index)][..]);
            let wanted: Vec<&[String]> = wanted.filter(|it| !it.is_empty()).collect();
            let is_right = |got: &str| {
                let got = got.replace("## ", "");
                let lines: Vec<&str> = got.lines().filter(|line| !line.is_empty()).collect();
                let mut blocks: Vec<&[&str]> = lines.chunk_by(|_, next| next.get(1..3) != Some(". ")).collect();
                blocks.sort();
                blocks == wanted
            };
            let story = format!("seed {seed}, clause {}: {old:?} to {new:?}", index + 1);
            let got = taken_back(&old, &new, &(index + 1).to_string());
            let got = got.unwrap_or_else(|failure| {
                assert!(matches!(failure.code(), Code::NoMatch | Code::NotFound), "{story}: {failure:?}");
                Outcome::Asked(Vec::new())
            });
            let is_taken = matches!(got, Outcome::Taken(_));
            assert!(!is_taken || got.allows(is_right), "{story}: {got:?}");
            (all, taken, unanswered) =
                (all + 1, taken + usize::from(is_taken), unanswered + usize::from(!got.allows(is_right)));
        }
    }
    println!("{all} clauses: {taken} taken at once, {unanswered} refused without a right choice");
    (all, taken, unanswered)
}

#[test]
fn the_name_that_a_redline_gives_a_deleted_clause_selects_that_one() {
    let parts = |clauses: [&str; 3]| clauses.map(|it| format!("1. Scope is as ordered.\n\n{it}")).concat();
    let [audit, tax, law] = ["2. Audits are free.\n\n", "2. Tax is extra.\n\n", "2. Ohio law applies.\n\n"];
    let stories = [
        (parts([audit, tax, law]), parts(["", tax, law])),
        (parts([audit, tax, law]), parts([audit, "", law])),
        (parts([audit, tax, ""]), parts(["", tax, ""])),
        ("1. Pay.\n2. Audits are free.\n3. Tax is extra.\n".into(), "1. Pay.\n2. Tax is extra.\n".into()),
    ];
    for (old, new) in stories {
        let (document, run) = rewritten(&old, &new).unwrap();
        let (passages, outline) = (document.redline(run).unwrap(), retract_prose::outline(&new));
        let [name, _] = Clauses::new(&new, &outline, &passages).names(0).unwrap();
        assert!(taken_back(&old, &new, &name).unwrap().allows(|it| it == old.replace("3. ", "2. ")), "{name}");
    }
}

#[test]
fn a_clause_that_is_split_keeps_its_words() {
    let old = "1. Fees are due monthly in arrears.\n2. Ohio law applies.\n";
    let split = "1. Fees are:\n(a) due monthly; and\n(b) in arrears.\n2. Ohio law applies.\n";
    let deletes = |it: &_| matches!(it, retract_prose::Difference::Splice(it) if it.delete > 1);
    assert!(!retract_prose::compare(old, split, retract_prose::Styles::Keep).iter().any(deletes));
}

/// Sections of one-line clauses. Each has an identity, which it keeps when it is moved or reworded.
type Sections = Vec<Vec<(usize, String)>>;

/// Four sections, before and after a run has amended, rewritten, added, deleted or moved one to three clauses.
fn drafting(seed: u64) -> [Sections; 2] {
    const PARTS: [&[&str]; 4] = [
        &["The Buyer", "The Seller", "Each party", "The Agent", "The Carrier", "Neither party"],
        &["shall pay", "may inspect", "must insure", "will store", "shall return", "may audit", "must label"],
        &["all goods", "the records", "each invoice", "any samples", "the tooling", "spare parts", "the reports"],
        &["within thirty days", "at its own cost", "on written demand", "before each delivery", "without delay"],
    ];
    let (mut rng, mut pool) = (fastrand::Rng::with_seed(seed), std::collections::BTreeSet::new());
    while pool.len() < 20 {
        pool.insert(PARTS.map(|it| it[rng.usize(..it.len())]).join(" ") + ".");
    }
    let mut pool = Vec::from_iter(pool.into_iter().enumerate());
    rng.shuffle(&mut pool);
    let old: Sections = (0..4).map(|_| pool.drain(..4).collect()).collect();
    let (mut new, mut done) = (old.clone(), Vec::new());
    for year in 2030..rng.usize(2031..2034) {
        let (from, to, fresh) = (rng.usize(..4), rng.usize(..4), pool.remove(0));
        let at = rng.usize(..new[from].len());
        let (name, words) = new[from][at].clone();
        if done.contains(&name) {
            continue;
        }
        done.extend([name, fresh.0]);
        let amended = format!("{} in {year}.", words.trim_end_matches('.'));
        let (kind, reworded) = (rng.usize(..10), (name, if rng.bool() { amended } else { fresh.1.clone() }));
        if kind < 6 {
            new[from][at] = reworded;
            continue;
        } else if kind > 6 {
            new[from].remove(at);
        }
        let place = rng.usize(..=new[to].len());
        new[to].splice(place..place, [Some(fresh), None, Some(reworded.clone()), Some(reworded)][kind - 6].take());
    }
    [old, new]
}

fn spell(sections: &Sections) -> String {
    let section = |(n, lines): (usize, &Vec<(usize, String)>)| {
        format!("{n}. Part {n}\n") + &String::from_iter((1..).zip(lines).map(|(m, it)| format!("{n}.{m} {}\n", it.1)))
    };
    (1..).zip(sections).map(section).collect()
}

/// The clauses' words without their numbers, in no order.
fn bodies(text: &str) -> Vec<&str> {
    let lines = text.lines().filter(|line| !line.contains("Part"));
    let mut bodies =
        Vec::from_iter(lines.map(|it| it.trim_start_matches(|c: char| c.is_numeric() || ". ".contains(c))));
    bodies.sort_unstable();
    bodies
}

#[test]
fn a_revert_by_clause_loses_and_doubles_no_line_unasked() {
    let (mut all, mut asked, mut in_place, mut asked_in_place) = (0, 0, 0, 0);
    let mut unknowable = 0;
    for seed in 0..1_000 {
        let [old, new] = drafting(seed);
        let (before, after) = (spell(&old), spell(&new));
        let names =
            |sections: &Sections| Vec::from_iter(sections.iter().map(|it| Vec::from_iter(it.iter().map(|it| it.0))));
        // Two lines with wholly new words are the very same request as a line that was moved over another and reworded.
        let is_new = |(was, now): &(&(usize, String), &(usize, String))| was != now && !now.1.contains(" in 203");
        let rewritten = old.iter().flatten().zip(new.iter().flatten()).filter(is_new).count();
        let is_in_place = names(&old) == names(&new);
        for (n, m, (name, words)) in (1..).zip(&new).flat_map(|(n, it)| (1..).zip(it).map(move |(m, it)| (n, m, it))) {
            let was = old.iter().flatten().find(|it| it.0 == *name).map(|it| &it.1);
            if was == Some(words) {
                continue;
            }
            let wanted =
                after.replace(&format!("{n}.{m} {words}\n"), &was.map_or(String::new(), |it| format!("{it}\n")));
            let got = taken_back(&before, &after, &format!("{n}.{m}")).unwrap();
            let is_asked = usize::from(matches!(got, Outcome::Asked(_)));
            (all, asked) = (all + 1, asked + is_asked);
            in_place += usize::from(is_in_place);
            if is_in_place && is_asked == 1 {
                // Only a question that cannot be avoided, and has a right answer, is counted apart.
                let is_one_of_two = rewritten > 1 && !words.contains(" in 203");
                let is_one_of_two = is_one_of_two && got.allows(|it| bodies(it) == bodies(&wanted));
                *if is_one_of_two { &mut unknowable } else { &mut asked_in_place } += 1;
            }
            let Outcome::Taken(got) = got else { continue };
            assert_eq!(bodies(&got), bodies(&wanted), "seed {seed}, clause {n}.{m}: {before}\n{after}\n{got}");
        }
    }
    println!(
        "{all} clauses: {asked} asked; of {in_place} in place {asked_in_place}, and {unknowable} rewritten in pairs"
    );
    assert!(asked_in_place * 100 < in_place && unknowable * 7 < in_place && asked * 2 < all);
}

#[test]
fn a_line_that_was_moved_over_a_like_one_is_asked_about() {
    let text = |first: &str, last: &str| {
        format!("1. Part 1\n{first}1.2 No jury sits.\n2. Part 2\n2.1 Ohio law applies.\n{last}")
    };
    let line = |number, party, deed, end| format!("{number} The {party} {deed} within thirty days{end}.\n");
    let (pay, store) = ("shall pay each invoice", "will store any samples");
    let over_a_phrase = [
        text(&line("1.1", "Buyer", pay, " of receipt"), &line("2.2", "Buyer", pay, " of its date")),
        text(&line("1.1", "Buyer", pay, " of its due date"), ""),
    ];
    let exchanged = [
        text(&line("1.1", "Buyer", pay, ""), &line("2.2", "Agent", store, "")),
        text(&line("1.1", "Agent", store, " in 2030"), &line("2.2", "Buyer", pay, " in 2031")),
    ];
    for [old, new] in [over_a_phrase, exchanged] {
        let got = taken_back(&old, &new, "1.1").unwrap();
        assert!(matches!(got, Outcome::Asked(_)) && got.allows(|it| it == old), "{got:?}");
    }
    let fresh = "1.1 Nobody waives a right by delay.\n";
    let moved_on = text(fresh, "2.2 Each invoice falls due a month after it is sent.\n");
    let old = text(&line("1.1", "Buyer", pay, ""), &line("2.2", "Agent", store, ""));
    for clause in ["1.1", "2.2"] {
        assert!(matches!(taken_back(&old, &moved_on, clause).unwrap(), Outcome::Asked(_)));
    }
    let mirrors = text(&line("1.1", "Buyer", pay, ""), &line("2.2", "Agent", pay, ""));
    let got = taken_back(&mirrors, &mirrors.replace("thirty", "sixty"), "1.1").unwrap();
    assert!(matches!(got, Outcome::Taken(_)), "{got:?}");
}

#[test]
fn a_previewed_clause_keeps_its_passages_while_the_text_moves_on() {
    let old = "1. Fees are due in 30 days.\n2. Ohio law applies.\n";
    let (mut document, run) = rewritten(old, &old.replace("30", "60").replace("Ohio", "Utah")).unwrap();
    let (version, seen) = (document.version(), (document.text(), document.passages(run).unwrap()));
    let text = "1. Audits are free.\n2. Fees are due in 60 or 90 weeks.\n3. Utah law applies.\n";
    let edits = [Edit::Rewrite(Rewrite { text: text.into(), ..Default::default() })];
    let resolved = Resolver::new(document.text(), Unit::Scalar).go_on(&edits, usize::MAX).unwrap().resolved;
    document
        .edit(&retract_text::Edit { run, base: None, steps: &resolved.steps(), unit: Unit::Scalar, key: None })
        .unwrap();
    assert_eq!(document.passages_at(run, &version).unwrap(), seen);
    assert_eq!(document.text(), text);
}
