//! The merge rules, on copies of a document that are changed apart and then joined.

use std::cell::Cell;

use super::*;

thread_local! {
    /// With equal nonces, two copies that do the same would make one change, which each has then seen.
    static NONCE: Cell<u64> = const { Cell::new(0) };
}

fn signed(author: &str, nonce: u64) -> Signature {
    let (label, origin) = Default::default();
    // The clock runs backwards.
    let time_ms = 1_000_000 - nonce;
    Signature {
        author: author.into(),
        kind: AuthorKind::Person,
        label,
        origin,
        time_ms,
        nonce,
        automatic: false,
        token: None,
    }
}

fn document(list: &str) -> Document {
    let mut document = Document::new();
    document.create(&signed("ada", 0), "Pay.", &[(attribute::ACCESS, &list.replace(' ', "\n"))], None).unwrap();
    document
}

/// `list` is names between spaces, or `*` for everyone.
fn share(document: &mut Document, author: &str, list: &str) {
    let wanted: Option<Vec<String>> = (list != "*").then(|| list.split_whitespace().map(str::to_owned).collect());
    NONCE.set(NONCE.get() + 1);
    let signature = signed(author, NONCE.get());
    let change = Access::of(document).change_to(wanted.as_deref(), &signature);
    Access::write(document, change.as_ref(), &signature, None).unwrap();
}

fn shown(document: &Document) -> String {
    Access::of(document).authors().map_or("*".to_owned(), |names| names.join(" "))
}

fn take_all(into: &mut Document, from: &Document) {
    let mut backlog = from.backlog(&[]);
    while !backlog.is_empty() {
        from.next_changes(&mut backlog, usize::MAX).iter().for_each(|change| _ = into.receive(change).unwrap());
    }
}

#[track_caller]
fn joined(start: &str, one: &[(&str, &str)], other: &[(&str, &str)]) -> Document {
    let [mut one, mut other] = [one, other].map(|steps| {
        let mut copy = document(start);
        steps.iter().for_each(|(author, list)| share(&mut copy, author, list));
        copy
    });
    take_all(&mut one, &other);
    take_all(&mut other, &one);
    let [first, second] = [&one, &other].map(Access::of);
    assert_eq!((first.authors(), first.revision()), (second.authors(), second.revision()));
    assert!(first.history().eq(second.history()));
    one
}

#[test]
fn a_removal_beats_whatever_had_not_seen_it() {
    let against = |other: &[(&str, &str)]| shown(&joined("ada ben eve", &[("ada", "ada ben")], other));
    assert_eq!(against(&[("ben", "ada ben cyd eve")]), "ada ben cyd");
    assert_eq!(against(&[("ben", "*")]), "ada ben");
    assert_eq!(against(&[("ben", "ada ben"), ("ben", "ada ben eve")]), "ada ben");
    assert_eq!(against(&[("ben", "*"), ("ben", "ada ben dan eve")]), "ada ben dan");
    assert_eq!(against(&[("eve", "ada ben eve friend")]), "ada ben");
}

#[test]
fn whoever_owes_their_access_to_someone_being_removed_lets_nobody_in() {
    let against = |other: &[(&str, &str)]| shown(&joined("ada ben eve", &[("ada", "ada ben")], other));
    assert_eq!(against(&[("eve", "ada ben eve max"), ("max", "ada ben eve max zed")]), "ada ben");
    assert_eq!(against(&[("eve", "*"), ("zed", "ada ben zed"), ("zed", "ada ben max zed")]), "ada ben");
    assert_eq!(against(&[("eve", "*"), ("eve", "ada ben eve")]), "ada ben");
    assert_eq!(against(&[("ben", "*"), ("zed", "ada ben zed")]), "ada ben");
    assert_eq!(against(&[("ben", "ada ben eve max"), ("max", "ada ben eve max zed")]), "ada ben max zed");
    assert_eq!(against(&[("eve", "*"), ("ben", "ada ben zed")]), "ada ben zed");
}

#[test]
fn a_copy_of_a_request_does_not_outlast_what_followed_another() {
    let keyed = |document: &mut Document, list: &[&str], nonce: u64| {
        let (wanted, signature) = (Vec::from_iter(list.iter().map(|name| name.to_string())), signed("ada", nonce));
        let change = Access::of(document).change_to(Some(&wanted), &signature);
        Access::write(document, change.as_ref(), &signature, Some(Key::new("ada", "k", b""))).unwrap();
    };
    for retry_changes_nothing in [false, true] {
        let (mut cut_off, mut rest) = (document("ada ben"), document("ada ben"));
        keyed(&mut cut_off, &["ada"], 900);
        if retry_changes_nothing {
            share(&mut rest, "ada", "ada");
        }
        keyed(&mut rest, &["ada"], 901);
        share(&mut rest, "ada", "ada ben");
        take_all(&mut cut_off, &rest);
        assert_eq!(shown(&cut_off), "ada ben");
        assert_eq!(Access::of(&cut_off).history().count(), 2 + usize::from(retry_changes_nothing));
    }
}

#[test]
fn restrictions_made_at_once_leave_those_that_both_listed() {
    assert_eq!(shown(&joined("", &[("ada", "ada ben cyd")], &[("ben", "ada ben dan")])), "ada ben");
    assert_eq!(shown(&joined("ada ben", &[("ada", "ada")], &[("ben", "ben")])), "");
}

#[test]
fn restrictions_that_shut_out_each_others_authors_keep_those_that_both_listed() {
    assert_eq!(shown(&joined("", &[("eve", "ada ben eve max")], &[("zed", "ada ben zed")])), "ada ben");
    let (eve, zed) = ([("eve", "ada eve zed"), ("eve", "ada eve max")], [("zed", "ada eve zed"), ("zed", "ada zed")]);
    assert_eq!(shown(&joined("", &eve, &zed)), "ada");
}

#[test]
fn changes_that_take_nothing_away_merge() {
    assert_eq!(shown(&joined("ada", &[("ada", "ada ben")], &[("ada", "ada cyd")])), "ada ben cyd");
    assert_eq!(shown(&joined("ada", &[("ada", "ada ben")], &[("ada", "*")])), "*");
}

#[test]
fn a_list_written_late_by_an_earlier_release_lets_nobody_back_in() {
    let (mut new, mut old) = (document("ada ben eve"), document("ada ben eve"));
    share(&mut new, "ada", "ada ben");
    old.set_attributes(&[(attribute::ACCESS, "ada\nben\ncyd\neve")], &signed("ben", 1), None).unwrap();
    take_all(&mut new, &old);
    assert_eq!(shown(&new), "ada ben cyd");
}

#[test]
fn after_any_history_a_change_does_as_it_says_and_an_unseen_removal_holds() {
    const NAMES: [&str; 4] = ["ada", "ben", "cyd", "dan"];
    for seed in 0..300 {
        let mut state = seed;
        let mut below = |bound: usize| {
            state = crate::ids::mix(state + 0x9e37_79b9);
            state as usize % bound
        };
        let mut copies = [(); 3].map(|()| document("ada ben"));
        for _ in 0..20 {
            let (at, from, chosen) = (below(3), below(3), below(20));
            let listed = NAMES.iter().enumerate().filter(|(bit, _)| chosen >> bit & 1 == 1).map(|(_, name)| *name);
            let list = if chosen < 16 { listed.collect::<Vec<_>>().join(" ") } else { "*".to_owned() };
            let before = shown(&copies[at]);
            share(&mut copies[at], NAMES[below(4)], &list);
            assert_eq!(shown(&copies[at]), list, "seed {seed}");
            let mut merged = copies[at].clone();
            take_all(&mut merged, &copies[from]);
            let admits = |shown: &str, name: &str| shown == "*" || shown.contains(name);
            for name in NAMES.iter().filter(|name| admits(&before, name) && !admits(&list, name)) {
                assert!(!admits(&shown(&merged), name), "seed {seed}: {name} is back");
            }
            if below(2) == 0 {
                copies[at] = merged;
            }
        }
    }
}

/// As the first release did.
fn overwrite(document: &mut Document, author: &str, list: &str) {
    NONCE.set(NONCE.get() + 1);
    let list = list.replace('*', "").replace(' ', "\n");
    document.set_attributes(&[(attribute::ACCESS, &list)], &signed(author, NONCE.get()), None).unwrap();
}

#[test]
fn a_late_list_of_the_first_release_merges_like_any_change() {
    for (late, merged) in [("*", "ada lee"), ("ada eve", "ada"), ("ada eve kim lee", "ada kim lee")] {
        let (mut new, mut old) = (document("ada eve lee"), document("ada eve lee"));
        share(&mut new, "ada", "ada lee");
        overwrite(&mut old, "lee", late);
        take_all(&mut new, &old);
        take_all(&mut old, &new);
        assert_eq!([shown(&new), shown(&old)], [merged; 2]);
    }
}

#[test]
fn the_lists_of_the_first_release_are_its_history_and_the_last_stands() {
    let mut document = document("");
    for list in ["ada eve", "ada", "ada", "*", "ada eve", "ada"] {
        overwrite(&mut document, "ada", list);
        assert_eq!(shown(&document), list);
    }
    let access = Access::of(&document);
    let actions: Vec<AccessAction> = access.history().map(|(_, change)| change.action).collect();
    use AccessAction::*;
    assert_eq!((access.initial(), &actions[..]), (None, &[Restrict, Amend, Open, Restrict, Amend][..]));
}

#[test]
fn a_change_that_names_a_list_by_its_content_comes_after_the_last_such_list_that_it_saw() {
    let mut document = document("");
    ["ada eve", "*"].into_iter().for_each(|list| overwrite(&mut document, "ada", list));
    let (signature, wanted) = (signed("ada", 99), ["ada".to_owned(), "kim".to_owned()]);
    let change = AccessChange::between(None, Some(&wanted), &signature, vec![format!("{:032x}", id_of(""))]);
    Access::write(&mut document, Some(&change), &signature, None).unwrap();
    assert_eq!(shown(&document), "ada kim");
}
