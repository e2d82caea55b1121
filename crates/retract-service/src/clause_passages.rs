//! Which of a run's passages a revert by clause takes back.

use retract_api::{Code, Excerpt};
use retract_prose::Clause;
use retract_text::{Clauses, Document, Passage, Reordered, RunId, Unit};

use super::failure::{Failure, Result};
use super::reading::find_clause_to_write;

/// The names of a run's passages in a clause, also if it has reordered clauses. That reads the whole text several times.
pub fn select_anywhere(document: &mut Document, run: RunId, clause: &str, unit: Unit) -> Result<Vec<String>> {
    let passages = document.redline(run)?;
    let reordering = document.reordering(run, &passages)?;
    let found = match reordering.clause(document, clause)? {
        // A redline can list a clause whose number is out of order under the one before it.
        Some(Reordered::Passages(chosen)) if chosen.is_empty() => {
            let text = document.text();
            let outline = retract_prose::outline(&text);
            let clauses = Clauses::new(&text, &outline, &passages);
            let is_listed = |&index: &usize| clauses.names(index).is_some_and(|[inner, _]| inner == clause);
            let listed: Vec<usize> = (0..passages.len()).filter(is_listed).collect();
            // Anything but a move may have its other half elsewhere.
            if listed.iter().any(|&index| passages[index].moved_from.is_none()) {
                return Err(Failure::new(
                    Code::NoMatch,
                    "what is listed under that clause is another one, which the run put out of order; name that one",
                ));
            }
            Reordered::Passages(listed)
        }
        Some(found) => found,
        None => {
            let text = document.text();
            reordering.complete(document, &inside(&text, &retract_prose::outline(&text), &passages, clause, unit)?)?
        }
    };
    match found {
        Reordered::Passages(chosen) => names(&passages, chosen),
        Reordered::Entangled => Err(entangled()),
        Reordered::Unsure(candidates) => Err(unsure(&document.text(), &passages, candidates, unit)),
    }
}

/// The names of the passages of a redline that are in a clause, where the clauses are in their old order.
pub fn select(text: &str, outline: &[Clause], passages: Vec<Passage>, clause: &str, unit: Unit) -> Result<Vec<String>> {
    names(&passages, inside(text, outline, &passages, clause, unit)?)
}

fn inside(text: &str, outline: &[Clause], passages: &[Passage], clause: &str, unit: Unit) -> Result<Vec<usize>> {
    let clauses = Clauses::new(text, outline, passages);
    let (span, present) = match find_clause_to_write(text, outline, clause, unit) {
        Ok(found) => (clauses.widen(found), Some(&found.span.chars)),
        // One that the run deleted goes by its old number.
        Err(failure) if failure.code() == Code::NotFound => {
            let name = clause.strip_suffix(Clauses::DELETED).unwrap_or(clause);
            (find_clause_to_write(text, clauses.outline(), name, unit).map_err(|_| failure)?.span.chars.clone(), None)
        }
        Err(failure) => return Err(failure),
    };
    // With the hidden clauses put back, a doubled number can make the next clause read as part of this one.
    let shows_outside = |passage: &Passage| {
        let Some(clause) = present.filter(|_| passage.moved_from.is_none()) else { return false };
        let mut chars = passage.present.chars().zip(passage.at.chars as usize..);
        chars.any(|(c, at)| !c.is_whitespace() && !clause.contains(&at))
    };
    let sticks_out = |index| clauses.sticks_out(index, &span) || shows_outside(&passages[index]);
    if (0..passages.len()).any(|index| clauses.is_in(index, &span) && sticks_out(index)) {
        return Err(entangled());
    }
    Ok((0..passages.len()).filter(|&index| clauses.is_in(index, &span)).collect())
}

fn entangled() -> Failure {
    let message = "one edit of the run changed both this clause and text outside it, so the clause cannot be taken \
            back alone; choose among the run's passages instead";
    Failure::new(Code::Conflict, message)
}

/// Shows what each candidate wrote, or else what it deleted.
fn unsure(text: &str, passages: &[Passage], candidates: Vec<usize>, unit: Unit) -> Failure {
    let outline = retract_prose::outline(text);
    let clauses = Clauses::new(text, &outline, passages);
    let excerpt = |index: usize| {
        let Passage { at, original, written, .. } = &passages[index];
        let text = if written.trim().is_empty() { original } else { written }.trim().to_owned();
        let clause = clauses.names(index).map(|[inner, _]| inner);
        Excerpt { at: at.get(unit), text, before: String::new(), after: String::new(), clause }
    };
    let message = "the run deleted a line and wrote one like it elsewhere, and only one of the two is in this clause; \
            it may have moved that line, so choose among the run's passages instead";
    Failure::new(Code::Ambiguous, message).with(|error| error.passages = candidates.into_iter().map(excerpt).collect())
}

fn names(passages: &[Passage], chosen: Vec<usize>) -> Result<Vec<String>> {
    let ids: Vec<String> = chosen.into_iter().map(|index| passages[index].id.clone()).collect();
    if ids.is_empty() { Err(Failure::new(Code::NoMatch, "the run changed nothing in that clause")) } else { Ok(ids) }
}

#[cfg(test)]
mod tests {
    mod moved;
    use retract_api::{Edit, Rewrite};
    use retract_text::{AuthorKind, Selection, Signature};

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

    fn by(kind: AuthorKind, nonce: u64) -> Signature {
        let (author, label, origin) = (format!("{kind:?}"), String::new(), String::new());
        Signature { author, kind, label, origin, time_ms: 0, nonce, automatic: false, token: None }
    }

    /// An agent's run that makes `old` into `new` with one whole text.
    fn rewritten(old: &str, new: &str) -> Result<(Document, RunId)> {
        let (mut document, unit) = (Document::new(), Unit::Scalar);
        document.create(&by(AuthorKind::Person, 1), old, &[], None)?;
        let run = document.open_run(&by(AuthorKind::Agent, 2), None)?.id.run;
        let edits = [Edit::Rewrite(Rewrite { text: new.into(), clause: None })];
        let resolved = Resolver::new(old.into(), unit).go_on(&edits, usize::MAX)?.resolved;
        document.edit(&retract_text::Edit { run, base: None, steps: &resolved.steps(), unit, key: None })?;
        assert_eq!(document.text(), new);
        Ok((document, run))
    }

    /// The text after one clause of that run is taken back.
    fn taken_back(old: &str, new: &str, clause: &str) -> Result<String> {
        let ((mut document, run), unit) = (rewritten(old, new)?, Unit::Scalar);
        let passages = document.redline(run)?;
        let ids = if Reordered::may_be(&passages) {
            select_anywhere(&mut document, run, clause, unit)?
        } else {
            select(new, &retract_prose::outline(new), passages, clause, unit)?
        };
        document.revert(&Selection::Passages { run, ids }, &by(AuthorKind::Person, 3), None)?;
        Ok(document.text())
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
                let got = taken_back(&old, &new, &(index + 1).to_string()).map_err(|it| it.0.message);
                assert_eq!(got, Ok(text(&|it| it == index)), "seed {seed}, clause {}: {old:?} to {new:?}", index + 1);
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

    /// Where the comparison has made one edit of two clauses' words, a refusal is right.
    #[test]
    fn taking_back_one_of_some_reordered_clauses_leaves_each_whole() {
        let (mut all, mut refused) = (0, 0);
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
                all += 1;
                let got = match taken_back(&old, &new, &(index + 1).to_string()) {
                    Err(failure) if failure.code() == Code::Conflict => {
                        refused += 1;
                        continue;
                    }
                    got => got.unwrap_or_else(|it| it.0.message).replace("## ", ""),
                };
                let lines: Vec<&str> = got.lines().filter(|line| !line.is_empty()).collect();
                let mut blocks: Vec<&[&str]> = lines.chunk_by(|_, next| next.get(1..3) != Some(". ")).collect();
                blocks.sort();
                let wanted = clauses.iter().enumerate().map(|(at, it)| &it[usize::from(at != index)][..]);
                let wanted: Vec<&[String]> = wanted.filter(|it| !it.is_empty()).collect();
                assert_eq!(blocks, wanted, "seed {seed}, clause {}: {old:?} to {new:?}", index + 1);
            }
        }
        assert!(refused * 20 < all, "{refused} of {all} are refused");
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
            assert_eq!(taken_back(&old, &new, &name).unwrap(), old.replace("3. ", "2. "), "{name}");
        }
    }

    #[test]
    fn a_clause_that_is_moved_renumbered_and_changed_gets_its_old_words_back() {
        let old = "1. Audits are free.\n2. Visits are monthly.\n3. Repairs cost $306 an hour.\n4. Ohio law applies.\n";
        let new = "1. Repairs cost $77 an hour.\n2. Audits are free.\n3. Visits are monthly.\n4. Ohio law applies.\n";
        let back = "2. Audits are free.\n3. Visits are monthly.\n3. Repairs cost $306 an hour.\n4. Ohio law applies.\n";
        assert_eq!(taken_back(old, new, "1").unwrap(), back);
    }

    #[test]
    fn a_clause_that_is_moved_and_changed_goes_back_whole() {
        let clauses = [
            "1. Audits are free.\nThey are held in May.\n",
            "2. Visits are made each month.\nThey take a day.\nThey need notice.\n",
            "3. Repairs are made at cost.\nParts are extra.\nLabour is not.\n",
            "4. Travel is charged as follows.\nEach trip by rail costs $300.\n",
            "5. Ohio law applies.\nIts courts decide.\nNo jury sits.\n",
        ];
        for (heading, gap) in [("", ""), ("", "\n"), ("## ", "\n")] {
            let text = |clauses: &[&str]| Vec::from_iter(clauses.iter().map(|it| format!("{heading}{it}"))).join(gap);
            let (old, changed) = (text(&clauses), clauses[3].replace("300", "900"));
            for place in [0, 1] {
                let mut new = clauses.to_vec();
                new.remove(3);
                new.insert(place, &changed);
                let new = text(&new).replace("No jury", "A jury");
                assert_eq!(taken_back(&old, &new, "4").unwrap(), old.replace("No jury", "A jury"), "{new:?}");
            }
        }
    }

    #[test]
    fn a_clause_that_is_renumbered_and_changed_or_split_keeps_its_words() {
        let old = "1. Fees are due monthly in arrears.\n2. Ohio law applies.\n";
        let shifted = "1. We host it.\n2. Charges fall due monthly, by wire.\n3. Ohio law applies.\n";
        let back = "1. We host it.\n1. Fees are due monthly in arrears.\n3. Ohio law applies.\n";
        assert_eq!(taken_back(old, shifted, "2").unwrap(), back);
        let split = "1. Fees are:\n(a) due monthly; and\n(b) in arrears.\n2. Ohio law applies.\n";
        let deletes = |it: &_| matches!(it, retract_prose::Difference::Splice(it) if it.delete > 1);
        assert!(!retract_prose::compare(old, split, retract_prose::Styles::Keep).iter().any(deletes));
    }
}
