//! Two people begin a line at the end of a text, and one sees only a part of the other's.

use super::replica::{created, fresh};
use crate::{Document, RunId, Signature};

fn typist(document: &mut Document, name: &str) -> RunId {
    document.open_run(&Signature { automatic: true, ..fresh(name) }, None).unwrap().id.run
}

/// Types at an offset, with the first `together` keys in one edit, as while a run is being opened.
fn type_at(document: &mut Document, run: RunId, at: usize, keys: &str, together: usize) {
    let (first, rest) = keys.split_at(together.min(keys.len()));
    for (index, key) in [(0, first)].into_iter().chain((0..rest.len()).map(|n| (first.len() + n, &rest[n..=n]))) {
        document.splice(run, at + index, 0, key);
    }
}

#[test]
fn a_new_line_goes_after_all_of_a_line_that_is_being_typed() {
    const HERS: &str = "\n2. Anna, (a) pays $5. So.";
    let mut wrong = Vec::new();
    for start in ["1. First.", "1. First.\n"] {
        for (seen, together, _) in (1..HERS.len()).flat_map(|seen| (0..16).map(move |n| (seen, 1 + n % 2, n))) {
            let mut hers = created(start);
            let ana = typist(&mut hers, "ana");
            type_at(&mut hers, ana, start.len(), &HERS[..seen], together);
            let mut his = hers.clone();
            let ben = typist(&mut his, "ben");
            type_at(&mut hers, ana, start.len() + seen, &HERS[seen..], 1);
            type_at(&mut his, ben, start.len() + seen, "\n3. Ben.", together);
            hers.pull(&his);
            wrong.extend(Some(hers.text()).filter(|text| *text != format!("{start}{HERS}\n3. Ben.")));
        }
    }
    wrong.dedup();
    assert_eq!(wrong, [""; 0]);
}

#[test]
fn an_enter_above_a_line_that_a_colleague_has_just_begun_gives_another_line() {
    for (rest, _) in ["", "\n", "\n4. Last.", "\n\n4. Last."].into_iter().flat_map(|it| (0..8).map(move |n| (it, n))) {
        let mut his = created(&format!("1. First.{rest}"));
        let ben = typist(&mut his, "ben");
        his.splice(ben, 9, 0, "\n");
        let mut hers = his.clone();
        let ana = typist(&mut hers, "ana");
        type_at(&mut hers, ana, 9, "\n2. Anna.", 1);
        type_at(&mut his, ben, 10, "3. Ben.", 1);
        hers.pull(&his);
        assert_eq!(hers.text(), format!("1. First.\n2. Anna.\n3. Ben.{rest}"));
    }
}
