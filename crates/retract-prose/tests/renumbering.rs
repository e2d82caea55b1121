//! New clauses, and the numbers and citations that follow.

use retract_prose::{AddError, Difference, Page, RenumberError, Side, find_clause};

/// The text, and the citations that were left.
type Outcome = Result<(String, Vec<String>), RenumberError>;

fn renumbered(page: &Page, steps: &[Difference]) -> Outcome {
    let edited = page.after(steps);
    let (steps, doubts) = edited.renumber(page, steps)?;
    Ok((edited.after(&steps).text, doubts.into_iter().map(|doubt| doubt.words).collect()))
}

fn add(text: &str, side: Side, name: &str, new: &str) -> Outcome {
    let (page, clauses) = (Page::from(text), retract_prose::outline(text));
    renumbered(&page, &page.add_clause(&clauses, (side, find_clause(&clauses, name).unwrap()), new).unwrap().steps)
}

fn relocate(text: &str, name: &str, side: Side, target: &str) -> Outcome {
    let (page, clauses) = (Page::from(text), retract_prose::outline(text));
    let [moved, target] = [name, target].map(|name| &find_clause(&clauses, name).unwrap().span);
    renumbered(&page, &page.relocate(&clauses, moved, (side, target)).unwrap())
}

fn delete(text: &str, name: &str) -> Outcome {
    let (page, clauses) = (Page::from(text), retract_prose::outline(text));
    renumbered(
        &page,
        &page.rewrite_clause(&clauses, find_clause(&clauses, name).unwrap(), "", 0..text.len(), &[]).unwrap().steps,
    )
}

/// Both sides of a text in which `{old|new}` marks what changes.
fn sides(marked: &str) -> [String; 2] {
    [0, 1].map(|side| marked.split(['{', '}']).map(|part| part.split('|').nth(side).unwrap_or(part)).collect())
}

#[test]
fn a_new_clause_is_written_like_its_sibling() {
    use Side::{After, Before};
    for (side, name, new, marked) in [
        (After, "1", "New.", "1. Fees.\n1.1 Pay.\n{|2. New.\n}{2|3}. Law.\n{2|3}.1 Ours.\n{2|3}.1.1 All of it.\n"),
        (Before, "1", "New.", "{|1. New.\r\n\r\n}{1|2}. Fees.\r\n\r\n{2|3}. Law.\r\n"),
        (After, "1", "The \"Cap\" is Al's.", "1. The “Fees” are Al’s.{|\n\n2. The “Cap” is Al’s.}"),
        (Before, "1", "New.", "{|1. New.\r\r}{1|2}. Fees.\r\r{2|3}. Law.\r"),
        (After, "1", "New.", "1. Fees.\n{|2. New.\n}{2|3}. Law.\n{2|3}.1.1 Ours.\n{2|3}.1.2 See clause {2|3}.1.1.\n"),
        (After, "2", "New.", "1) Fees.\n2) Law.{|\n3) New.}"),
        (After, "1", "Tax\n\nAdd it.", "## 1. Fees\n\nPay.\n\n{|## 2. Tax\n\nAdd it.\n\n}## {2|3}. Law\n\nOurs.\n"),
        (After, "Fees", "Tax\n\nAdd it.", "## Fees\n\nPay.\n\n{|## Tax\n\nAdd it.\n\n}## Law\n"),
        (After, "1", "Tax", "**1. Fees**\n\nPay.\n\n{|**2. Tax**\n\n}**{2|3}. Law**\n"),
        (After, "1", "**Tax.** Add it.", "**1. Fees.** Pay.\n{|**2. Tax.** Add it.\n}**{2|3}. Law.** Ours.\n"),
        (After, "1", "Tax. Add it.", "1. **Fees.** Pay.\n{|2. Tax. Add it.\n}{2|3}. **Law.** Ours.\n"),
        (After, "1", "Tax.\n9.1 Add it.\n(a) now", "1. Fees.\n{|2. Tax.\n2.1 Add it.\n(a) now\n}{2|3}. Law.\n"),
        (Before, "1(a)(i)", "new;", "1. Fees.\n(a) Pay:\n{|(i) new;\n}({i|ii}) now;\n({ii|iii}) all.\n(b) Tax.\n"),
        (After, "1(a)", "new;", "1. Fees. (a) Pay;\n{|(b) new;\n}({b|c}) Tax.\n2. Law.\n"),
        (After, "1", "New.", "1. Fees.\n    1. Pay.\n{|2. New.\n}{2|3}. Law.\n    1. See Section {2|3}.1.\n"),
        (After, "1", "New.", "1. Fees.\n{|1. New.\n}1. Law.\n1. See Section {2|3}.\n"),
        (
            After,
            "Fees",
            "New.",
            "# Money\n\n1. Fees.\n\n{|2. New.\n\n}# Other\n\n{2|3}. Law.\n\n# Exhibit A\n\n1. Goods.\n\n2. Price.\n",
        ),
        (
            Before,
            "II",
            "TAX",
            "ARTICLE I FEES\n1.01 See Article {2|3}.\n{|ARTICLE II TAX\n}ARTICLE {II|III} LAW\n{2|3}.01 Ours.\n",
        ),
        (After, "1.01", "New.", "ARTICLE I FEES\nSection 1.01 Pay.\n{|Section 1.02 New.\n}Section {1.02|1.03} Tax.\n"),
        (Before, "Exhibit A", "Plan", "1. See Exhibit {A|B}.\n\n{|# Exhibit A Plan\n\n}# Exhibit {A|B}\n\nGoods.\n"),
    ] {
        let [old, wanted] = sides(marked);
        assert_eq!(add(&old, side, name, new), Ok((wanted, vec![])));
    }
}

const TERMS: &str = "1. Fees.\n{|2. New.\n}{2|3}. Term.\n{2|3}.1 It ends:\n(a) on notice;\n(b) on breach.\n{2|3}.2 It renews.\n{3|4}. Law. ";

#[test]
fn citations_follow_unless_they_may_mean_another_text() {
    for (marked, left) in [
        ("Section {2|3}, clause {2|3}.1(b), § {3|4} and Subsection {2|3}.2.", &[][..]),
        ("Sections 1 (Fees), {2|3} (Term) and/or {3|4} survive.", &[]),
        ("SECTIONS {2|3} AND {3|4} SHALL APPLY, as does **Section\n{2|3}** of this Agreement.", &[]),
        ("Section {2|3}.1 or {2|3}.2, Section 1 and 30 days, 2 days, and Section 9.", &[]),
        ("Sections 2 and 3 of the Act, and Section 1 of the Act.", &["Sections 2", "Sections 2 and 3"]),
        ("See 15 U.S.C. § 2 and also Article 3 GDPR.", &["§ 2", "Article 3"]),
        ("This clause “{2|3}.1”.", &[]),
        ("Section 1 or 2.", &["Section 1 or 2"]),
        ("Under clause {2|3}, 3 (three) months pass, and under clause {2|3}, 3 (full) terms.", &["3"]),
        ("Under clause {3|4}, 2.1 tonnes go, and clause {2|3}.1 or {2|3}.2 applies.", &["2.1"]),
        ("UCC ARTICLE 2 DOES NOT APPLY, EXCEPT UNDER SECTION {3|4}.", &["ARTICLE 2"]),
        ("Selon l’article 2 du Code civil. Es gilt § 3 UStG. Sections {2|3} and {3|4} do not.", &["article 2", "§ 3"]),
        ("The Bribery Act 2010, in particular section 2. ISO/IEC 27001:2013, clause 3.", &["section 2", "clause 3"]),
        ("It is in this Agreement, including Section {2|3}, and the Fees in Section {3|4}.", &[]),
        ("These survive: 1 (Fees) and 2 (Term).", &["2"]),
        ("Clause {2|3}.1 (b) and Section {2|3}.0 survive.", &[]),
        ("It is as in Regulation 2016/679, Article 2(1) or any later law.", &["Article 2(1)"]),
        ("It is as in Regulation (EU) 2016/679, Article 2 and Article 3.", &["Article 2", "Article 3"]),
        ("It is as in the GDPR (Article 3).", &["Article 3"]),
        ("Under the Data Protection Act 2018, section 3. Under Bribery Act 2010 s. 2.", &["section 3", "s. 2"]),
        ("See the Master Agreement, Section 2. See Section 3 in the Order Form.", &["Section 2", "Section 3"]),
        ("See the lease, section 2. See section 3 Companies Act 2006.", &["section 2", "section 3"]),
        ("See Section 2 and Section 3 of the Act.", &["Section 2", "Section 3"]),
        ("See Section {2|3} above and Section 3 of the Act.", &["Section 3"]),
        ("However, Section {2|3} applies. In this Master Agreement, Section {3|4} applies.", &[]),
        ("Section 2.2(c) and Section {3|4}(i) apply unless (i) it is late.", &["Section 2.2(c)"]),
        ("Sections {2|3} above and {3|4} below, and Sections {2|3} & {3|4}.", &[]),
        ("Sections 1 (Fees); {2|3} (Term); and {3|4} (Law).", &[]),
        ("Section [{3|4}](#law), [Section {2|3}](#term), Sec. {2|3}, Secs. {2|3} and {3|4}, cl {2|3}.1.", &[]),
        ("Section {2|3}, paragraph 2.", &["paragraph 2"]),
        ("Sections {2|3} and {3|4}, 2 days after notice, at 2.1% or $2.2 million.", &[]),
        ("Sections {2|3} and {3|4}, 2 copies.", &["2"]),
        ("Sections 1 as well as 3 apply, subject to 2.1 and to 2 above.", &["Sections 1 as well as 3", "2.1", "2"]),
        ("Sections {2|3} to {3|4}, Sections {2|3}.1-{2|3}.2 and Sections 1 through 3.", &["Sections 1 through 3"]),
        ("See clause {2|3}.\n\nSchedule 1\n\n1. See clause 2 and clause {3|4}.\n2. Goods.\n", &["clause 2"]),
    ] {
        let [old, wanted] = sides(&format!("{TERMS}{marked}"));
        let (text, doubts) = add(&old, Side::After, "Fees", "New.").unwrap();
        assert_eq!((text, Vec::from_iter(doubts.iter().map(|it| &it[..]))), (wanted, left.to_vec()));
    }
    let [old, wanted] =
        sides("1. Pay:\n{|(a) as in paragraph (b);\n}({a|b}) now;\n({b|c}) all.\n2. Clauses 1({a|b}) and ({b|c}).\n");
    assert_eq!(add(&old, Side::Before, "1(a)", "as in paragraph (a);"), Ok((wanted, vec![])));
}

#[test]
fn a_citation_of_its_own_sentence_or_annex_does_not_follow_a_namesake() {
    for (marked, before, left) in [
        (
            "1. Pay:\n{|(a) new;\n}({a|b}) if (a) late or (b) short, and under clause (b) in cash;\n({b|c}) all.\n",
            "1(a)",
            1,
        ),
        ("1. Pay:\n{|(a) new;\n}({a|b}) as in this clause ({a|b}) and clause ({b|c});\n({b|c}) all.\n", "1(a)", 0),
        (
            "{|1. new;\n}{1|2}. Pay.\n{2|3}. Tax.\n\nAnnex A\n\nSee paragraph 2 of this Annex. See clause {2|3}.\n",
            "1",
            1,
        ),
    ] {
        let [old, wanted] = sides(marked);
        let (text, doubts) = add(&old, Side::Before, before, "new;").unwrap();
        assert_eq!((text, doubts.len()), (wanted, left));
    }
}

#[test]
fn an_item_is_one_of_the_clause_that_is_cited_beside_it() {
    let terms = "1. Pay:\n{|(a) new;\n}({a|b}) now;\n({b|c}) all.\n2. Ship:\n(a) soon;\n(b) well. ";
    for (marked, left) in [
        ("Clause 1 (a) and (b), and clause 2 (b).", 2),
        ("Clause 1, paragraph (b), applies.", 1),
        ("Under clause 1, paragraph (a) of this clause applies, and under clause 1, paragraph (b) above.", 0),
        ("Paragraph (b) of clause 1.", 1),
        ("Paragraph (b) of clause 2, and paragraph (a).", 0),
        ("Section 1 (b) of the Act.", 1),
    ] {
        let [old, wanted] = sides(&format!("{terms}{marked}"));
        let (text, doubts) = add(&old, Side::Before, "1(a)", "new;").unwrap();
        assert_eq!((text, doubts.len()), (wanted, left), "{doubts:?}");
    }
    let text = "1. Sell:\n(a) test;\n(b) ship, subject to paragraph (a).\n2. Buy:\n(a) pay;\n(b) sign.\n";
    assert_eq!(relocate(text, "1(b)", Side::After, "2(a)").unwrap().1, ["paragraph (a)"]);
}

#[test]
fn moves_and_deletions_renumber_both_lists() {
    let text = "1. Fees.\n1.1 Pay.\n1.2 Tax.\n2. Term.\n2.1 Long.\n3. Law. Sections 1.1, 1.2 and 2.\n";
    let moved = "1. Term.\n1.1 Long.\n2. Fees.\n2.1 Pay.\n2.2 Tax.\n3. Law. Sections 2.1, 2.2 and 1.\n";
    assert_eq!(relocate(text, "2", Side::Before, "1"), Ok((moved.into(), vec![])));
    let moved = "1. Fees.\n1.1 Tax.\n2. Term.\n2.1 Pay.\n2.2 Long.\n3. Law. Sections 2.1, 1.1 and 2.\n";
    assert_eq!(relocate(text, "1.1", Side::Before, "2.1"), Ok((moved.into(), vec![])));
    let (shorter, left) = delete(text, "2").unwrap();
    assert!(shorter.ends_with("\n2. Law. Sections 1.1, 1.2 and 2.\n") && left.len() == 1, "{shorter}");
}

#[test]
fn what_cannot_be_counted_is_refused() {
    for text in ["1. Fees.\n2. Term.\n4. Law.\n", "1. Fees.\n2. Term.\n2A. Tax.\n3. Law.\n"] {
        assert!(matches!(add(text, Side::After, "1", "New."), Err(RenumberError::OutOfSequence(_))), "{text}");
    }
    assert!(add("1. Fees.\n1.1 Pay.\n1.3 Tax.\n2. Law.\n", Side::Before, "1", "New.").unwrap().0.contains("2.3 Tax"));
    let spelt = "ARTICLE ONE\n\nPay.\n\nARTICLE TWO\n\nStay.\n";
    assert!(matches!(add(spelt, Side::After, "Article One", "Tax"), Err(RenumberError::Uncountable(_))));
    let (page, clauses) = (Page::from(spelt), retract_prose::outline(spelt));
    for (new, error) in [(" \n", AddError::Empty), ("2. Tax.", AddError::Numbered)] {
        assert_eq!(page.add_clause(&clauses, (Side::After, &clauses[0]), new), Err(error));
    }
}

/// Each clause is named by a word, has sub-clauses, and cites one of all those.
fn written(clauses: &[(usize, Vec<usize>)], gap: &str) -> String {
    let mut lines = Vec::new();
    for (place, (name, parts)) in (1..).zip(clauses) {
        lines.push((*name, format!("{place}")));
        lines.extend((1..).zip(parts).map(|(part, name)| (*name, format!("{place}.{part}"))));
    }
    let line = |(name, number): &(usize, String)| {
        let (cited, stop) =
            (&lines.iter().find(|it| it.0 == name * 7 % 12).unwrap().1, if number.contains('.') { "" } else { "." });
        let words = if *name < 12 { format!("It is subject to Section {cited}.") } else { "It is new.".to_owned() };
        format!("{number}{stop} Topic{name}. {words}")
    };
    Vec::from_iter(lines.iter().map(line)).join(gap) + "\n"
}

#[test]
fn seeded_additions_and_moves_give_what_a_word_processor_would() {
    for seed in 0..100 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let (mut clauses, gap) =
            (Vec::from_iter((0..4).map(|it| (3 * it, vec![3 * it + 1, 3 * it + 2]))), ["\n", "\n\n"][rng.usize(..2)]);
        for name in 12..32 {
            let (old, after) = (written(&clauses, gap), rng.usize(..2));
            let ([one, other], side) =
                ([(); 2].map(|()| rng.usize(..clauses.len())), [Side::Before, Side::After][after]);
            let [part, target] = [one, other].map(|it| rng.choice(0..clauses[it].1.len()));
            let (new, number) =
                (format!("Topic{name}. It is new."), |it: usize, part: usize| format!("{}.{}", it + 1, part + 1));
            let outcome = match (rng.u8(..4), part, target) {
                (0, Some(part), _) => {
                    clauses[one].1.insert(part + after, name);
                    add(&old, side, &number(one, part), &new)
                }
                (1, Some(part), Some(target)) if one != other => {
                    let moved = clauses[one].1.remove(part);
                    clauses[other].1.insert(target + after, moved);
                    relocate(&old, &number(one, part), side, &number(other, target))
                }
                (2, ..) if one != other => {
                    let moved = clauses.remove(one);
                    clauses.insert(other + after - usize::from(one < other), moved);
                    relocate(&old, &(one + 1).to_string(), side, &(other + 1).to_string())
                }
                _ => {
                    clauses.insert(one + after, (name, Vec::new()));
                    add(&old, side, &(one + 1).to_string(), &new)
                }
            };
            assert_eq!(outcome, Ok((written(&clauses, gap), vec![])), "seed {seed}:\n{old}");
        }
    }
}

/// The topics that a citation such as `2 to 4 & 6` covers in a text.
fn covered(text: &str) -> Vec<String> {
    let citation = text.split_once("Under ").unwrap().1.split_once(" it ends").unwrap().0;
    let (mut numbers, mut is_range) = (Vec::<u32>::new(), false);
    for word in citation.split(|c: char| !c.is_alphanumeric() && c != '–') {
        is_range |= ["to", "through", "–"].contains(&word);
        let Ok(number) = word.parse() else { continue };
        let first = if std::mem::take(&mut is_range) { numbers[numbers.len() - 1] + 1 } else { number };
        numbers.extend(first..=number);
    }
    let topic = |number: u32| text.lines().nth(number as usize - 1).unwrap().split(' ').nth(1).unwrap().to_owned();
    numbers.into_iter().map(topic).collect()
}

#[test]
fn a_seeded_citation_means_the_same_clauses_or_is_left_and_listed() {
    let mut followed = 0;
    for seed in 0..3_000 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut pick = |all: &[&'static str]| *rng.choice(all).unwrap();
        let (word, link) =
            (pick(&["Sections", "clauses", "Secs.", "§§"]), pick(&[" to ", " through ", " – ", " & ", "; ", " or "]));
        let (title, [lead, trail]) = (
            pick(&["", " (Topic)"]),
            pick(&["|", "|", "|", "the Sale Act 1979, |", "| of the Lease"]).split_once('|').unwrap().into(),
        );
        let first = rng.u32(1..6);
        let citation =
            format!("Under {lead}{word} {first}{title}{link}{}{title}{trail} it ends", rng.u32(first + 1..8));
        let text = String::from_iter(
            (1..=8).map(|n| format!("{n}. Topic{n}. {}.\n", if n == 8 { &citation } else { "It holds" })),
        );
        let ([one, other], side) =
            ([(); 2].map(|()| rng.u32(1..=8).to_string()), [Side::Before, Side::After][rng.usize(..2)]);
        let outcome = if one == other || rng.bool() {
            add(&text, side, &one, "New. It holds.")
        } else {
            relocate(&text, &one, side, &other)
        };
        let (new, left) = outcome.unwrap();
        if lead == trail && left.is_empty() {
            assert_eq!(covered(&new), covered(&text), "seed {seed}:\n{new}");
            followed += usize::from(!new.contains(&citation));
        } else {
            assert!(new.contains(&citation), "seed {seed}:\n{new}");
        }
    }
    assert!(followed > 700, "only {followed} citations followed");
}

#[test]
fn beside_any_clause_of_any_outline_only_numbers_change() {
    let lines = Vec::from_iter(include_str!("outlines.txt").lines());
    let words = |text: &str| text.split(|c: char| !c.is_alphabetic()).filter(|word| word.chars().count() > 7).count();
    for text in lines.chunks(12).map(|lines| lines.join("\n")) {
        let (page, clauses) = (Page::from(&text), retract_prose::outline(&text));
        for place in clauses.iter().flat_map(|clause| [(Side::Before, clause), (Side::After, clause)]) {
            let Ok(mut added) = page.add_clause(&clauses, place, "Newcomer") else { continue };
            let step = added.steps.remove(0);
            let Ok((new, _)) = renumbered(&page, &[step]) else { continue };
            assert!(new.contains("Newcomer") && words(&new) > words(&text), "{text}\n\n{new}");
        }
    }
}

#[test]
fn a_date_is_no_clause() {
    for marked in [
        "1. Sache.\n\n{|2. New.\n\n}{2|3}. Recht.\n\nUnterzeichnet in Erlbach\n\n3. März 2031\n",
        "1. Sache.\n\n{|2. New.\n\n}{2|3}. Recht.\n\n3. 4. 2031\n",
        "1. Sache.\n\n{|2. New.\n\n}{2|3}. Frist.\n\n2.2.2031 Abnahme\n",
        "1. Sache.\n\n{|2. New.\n\n}{2|3}. Frist.\n\n3. Mai bis 4. Juni\n\n{3|4}. Recht.\n",
        "1 Fees\n\nPay.\n\n{|2 New.\n\n}{2|3} Law\n\nOurs.\n\n3 March 2031\n",
        "1. Fees.\n{|2. New.\n}{2|3}. March Payment.\n{3|4}. May end it.\n{4|5}. August Meier GmbH.\n",
        "1. Fees.\n{|2. New.\n}{2|3}. Term.\n{3|4}. March-in Rights.\n",
        "1. Fees.\n{|2. New.\n}{2|3}. Term.\n{3|4}. December invoices are due.\n{4|5}. SEP Licensing\n",
        "1. Fees.\n{|2. New.\n}{2|3}. Term.\n{3|4}. December 2030 Accounts\n",
        "1. January Delivery.\n{|2. New.\n}{2|3}. June Delivery.\n{3|4}. December Delivery.\n",
        "1. Sache.\n\n{|2. New.\n\n}{2|3}. Recht.\n\n3. März\n",
    ] {
        let [before, after] = sides(marked);
        assert_eq!(add(&before, Side::After, "1", "New.").unwrap().0, after);
    }
}
