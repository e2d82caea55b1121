//! Plays the files of cases on three documents.

use std::collections::BTreeMap;

use toml::{Table, Value};

use super::replica::{created, signed};
use crate::{ChangeId, Document, KeptKind, RunId, Selection, Signature};

struct Group {
    replicas: [Document; 3],
    /// Each run, the replica that writes it, and its edits.
    runs: BTreeMap<String, (RunId, usize, Vec<ChangeId>)>,
    reverts: BTreeMap<String, RunId>,
    apart: bool,
    nonce: u64,
}

fn strings(value: Option<&Value>) -> Vec<&str> {
    value.and_then(Value::as_array).into_iter().flatten().filter_map(Value::as_str).collect()
}

fn check(holds: bool, message: impl FnOnce() -> String) -> Result<(), String> {
    if holds { Ok(()) } else { Err(message()) }
}

impl Group {
    fn sign(&mut self, author: &str) -> Signature {
        self.nonce += 1;
        signed(author, self.nonce)
    }

    fn edit(&mut self, peer: usize, step: &Table) -> Result<(), String> {
        let parts: Vec<&str> = step["edit"].as_str().unwrap().split(['[', '|', ']']).collect();
        let [before, old, new, after] = parts[..] else { panic!("an edit has four parts") };
        let (text, passage) = (self.replicas[peer].text(), [before, old, after].concat());
        check(text.matches(&passage).count() == 1, || format!("{passage:?} is not once in {text:?}"))?;
        let (at, len) = (text[..text.find(&passage).unwrap() + before.len()].chars().count(), old.chars().count());
        let mut splices = vec![(at, len, new.to_string())];
        if step.contains_key("keys") {
            let typed = new.chars().enumerate().map(|(index, key)| (at + index, 0, key.to_string()));
            splices = (0..len).rev().map(|index| (at + index, 1, String::new())).chain(typed).collect();
        }
        let author = step["by"].as_str().unwrap();
        let (signature, document) = (self.sign(author), &mut self.replicas[peer]);
        let open = || (document.open_run(&signature, None).unwrap().id.run, peer, Vec::new());
        let (run, _, edits) = self.runs.entry(author.into()).or_insert_with(open);
        edits.extend(splices.iter().map(|(at, delete, insert)| document.splice(*run, *at, *delete, insert).id));
        Ok(())
    }

    fn revert(&mut self, peer: usize, step: &Table) -> Option<RunId> {
        let signature = self.sign("reviewer");
        let ((run, writer, edits), document) = (&self.runs[step["revert"].as_str().unwrap()], &mut self.replicas[peer]);
        let selection = match step.get("edits") {
            Some(ends) => {
                let [first, last] = [0, 1].map(|end| edits[ends[end].as_integer().unwrap() as usize]);
                Selection::Span { first, last }
            }
            // Waiting for a run's end is the peer's job, so the player stands in for it.
            None if step.contains_key("through") && !document.holds(&edits[edits.len() - 1].into()) => return None,
            None if self.apart && *writer != peer && !step.contains_key("unseen") => return None,
            None => Selection::Runs(vec![*run]),
        };
        document.revert(&selection, &signature, None).ok().map(|written| written.id.run)
    }

    fn expect(&self, peer: usize, step: &Table) -> Result<(), String> {
        let text = self.replicas[peer].text();
        let right = step["expect"].as_str().is_none_or(|wanted| text == wanted)
            && strings(step.get("expect")).iter().all(|part| text.matches(part).count() == 1)
            && !strings(step.get("lacks")).iter().any(|part| text.contains(part));
        check(right, || format!("replica {peer} shows {text:?}, not {}", step["expect"]))?;
        let Some(revert) = step.get("of").map(|name| self.reverts[name.as_str().unwrap()]) else { return Ok(()) };
        let report = self.replicas[peer].report(revert).unwrap();
        check(self.apart || report == self.replicas[0].report(revert).unwrap(), || "the reports differ".into())?;
        let report = report.kept;
        let (stranded, kept): (Vec<_>, Vec<_>) = report.iter().partition(|entry| entry.kind == KeptKind::Stranded);
        let name = |kind| ["not_restored", "already_removed", "not_removed"][kind as usize];
        let kept: Vec<_> = kept.iter().map(|entry| vec![name(entry.kind), &entry.text]).collect();
        let right = step["kept"].as_array().unwrap().iter().map(|entry| strings(Some(entry))).eq(kept.iter().cloned())
            && strings(step.get("stranded")).iter().all(|text| stranded.iter().any(|entry| entry.text == *text))
            && (stranded.is_empty() || !kept.is_empty() || step.contains_key("stranded"))
            && report.iter().all(|entry| !entry.by.is_empty());
        check(right, || format!("replica {peer} shows {text:?} and reports {report:?}"))
    }

    fn step(&mut self, step: &Table) -> Result<(), String> {
        let peer = step.get("peer").map_or(0, |peer| peer.as_integer().unwrap() as usize);
        let mut made = None;
        if step.contains_key("edit") {
            self.edit(peer, step)?;
        } else if step.contains_key("revert") {
            made = self.revert(peer, step);
            check(made.is_none() == step.contains_key("refused"), || format!("{step} gave {made:?}"))?;
        } else if let Some(name) = step.get("undo") {
            let signature = self.sign("reviewer");
            made =
                Some(self.replicas[peer].undo(self.reverts[name.as_str().unwrap()], &signature, None).unwrap().id.run);
        } else if step.contains_key("expect") {
            (0..3).filter(|&each| !self.apart || each == peer).try_for_each(|each| self.expect(each, step))?;
        } else {
            self.apart = step.contains_key("split");
        }
        self.reverts.extend(step.get("as").map(|name| name.as_str().unwrap().to_string()).zip(made));
        for (to, from) in [(0, 1), (0, 2), (1, 0), (2, 0)].into_iter().filter(|_| !self.apart) {
            let [to, from] = self.replicas.get_disjoint_mut([to, from]).unwrap();
            to.pull(from);
        }
        Ok(())
    }
}

/// Plays each case under several sets of run names, since names break ties between concurrent text.
fn play(file: &str) -> usize {
    let cases = file.parse::<Table>().unwrap()["case"].as_array().unwrap().clone();
    let play_case = |case: &Value| {
        (0..8).try_for_each(|names| {
            let replicas = std::array::from_fn(|_| created(case["text"].as_str().unwrap()));
            let mut group =
                Group { replicas, runs: BTreeMap::new(), reverts: BTreeMap::new(), apart: false, nonce: names << 20 };
            case["steps"].as_array().unwrap().iter().try_for_each(|step| group.step(step.as_table().unwrap()))
        })
    };
    let failures: Vec<_> =
        cases.iter().filter_map(|case| Some(format!("{}: {}", case["name"], play_case(case).err()?))).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    cases.len()
}

#[test]
fn the_specified_cases_pass() {
    assert_eq!(play(include_str!("../../../../tests/semantics/cases.toml")), 51);
}

#[test]
fn the_cases_found_since_pass() {
    assert!(play(include_str!("../../../../tests/more-cases.toml")) > 0);
}
