//! The register against a plain model, and its way to the disk and back.

use std::collections::BTreeMap;

use fastrand::Rng;
use retract_store::Request;
use retract_text::AuthorKind;

use super::*;

fn id(number: usize) -> EntryId {
    EntryId::for_key("ada", &number.to_string())
}

/// The line that a server with this register would write.
fn line(register: &Register, id: EntryId, facts: Vec<Fact>) -> String {
    let facts = facts.into_iter().filter_map(|fact| Some((fact.clone(), register.replaced_by(id, &fact)?))).collect();
    lines::print(&Entry { id, request: 0, author: "ada".into(), token: None, time_ms: 1, grounds: Vec::new(), facts })
}

fn matter() -> Fact {
    Fact::Matter { name: "Merger".into(), client: "Acme".into() }
}

fn role(register: &Register, matter: MatterId, name: &str) -> Option<Role> {
    register.allows_in(&Principal::new(name, AuthorKind::Person, None, &[]), matter, Deed::Read).ok()
}

#[test]
fn the_strictest_of_what_nothing_has_seen_counts_in_any_order() {
    const ROLES: [Option<Role>; 4] = [None, Some(Role::View), Some(Role::Edit), Some(Role::Own)];
    for mut rng in (0..300).map(Rng::with_seed) {
        let first = line(&Register::default(), id(0), vec![matter()]);
        let mut servers = [(); 3].map(|()| (Register::default(), Vec::<usize>::new()));
        // Each with its line, and the writes that its server had.
        let mut writes: Vec<(Fact, String, Vec<usize>)> = Vec::new();
        for number in 1..rng.usize(2..20) {
            let (from, to) = (rng.usize(..3), rng.usize(..3));
            for write in if rng.bool() { servers[from].1.clone() } else { Vec::new() } {
                let (register, had) = &mut servers[to];
                had.extend(register.add(&writes[write].1).then_some(write));
            }
            let fact = match rng.bool() {
                true => Fact::Member { matter: id(0), name: "eve".into(), role: ROLES[rng.usize(..4)] },
                false => {
                    Fact::Wall { matter: id(0), author: "EVE".into(), walled: rng.u8(..4) == 0, reason: "".into() }
                }
            };
            let (register, had) = &mut servers[to];
            let written = line(register, id(number), vec![fact.clone()]);
            register.add(&written);
            writes.push((fact, written, had.clone()));
            had.push(writes.len() - 1);
        }
        let is_seen = |at: usize| {
            let alike = |other: &Fact| std::mem::discriminant(other) == std::mem::discriminant(&writes[at].0);
            writes.iter().any(|(other, _, had)| alike(other) && had.contains(&at))
        };
        let standing = || (0..writes.len()).filter(|at| !is_seen(*at)).map(|at| &writes[at].0);
        let least =
            standing().filter_map(|it| if let Fact::Member { role, .. } = it { Some(*role) } else { None }).min();
        let expected = least.flatten().filter(|_| !standing().any(|it| matches!(it, Fact::Wall { walled: true, .. })));

        let mut lines = Vec::from_iter(writes.iter().map(|(_, line, _)| line).chain([&first, &first]));
        rng.shuffle(&mut lines);
        let mut register = Register::default();
        lines.into_iter().for_each(|line| _ = register.add(line));
        assert_eq!(role(&register, id(0), "eve"), expected, "{writes:?}");
    }
}

#[test]
fn a_late_copy_of_a_lifting_lifts_no_later_wall() {
    let wall = |walled| vec![Fact::Wall { matter: id(0), author: "eve".into(), walled, reason: String::new() }];
    let member = Fact::Member { matter: id(0), name: EVERYONE.into(), role: Some(Role::View) };
    let (mut first, mut second) = (Register::default(), Register::default());
    for (number, facts) in [vec![matter(), member], wall(true), wall(false), wall(true)].into_iter().enumerate() {
        let written = line(&first, id(number), facts);
        first.add(&written);
        _ = number != 2 && second.add(&written);
    }
    first.add(&line(&second, id(2), wall(false)));
    assert_eq!((role(&first, id(0), "eve"), role(&first, id(0), "ben")), (None, Some(Role::View)));
}

/// Matters of four members each.
fn firm(entries: usize, mut each: impl FnMut(&mut Register)) -> Register {
    let mut register = Register::default();
    for number in 0..entries {
        let member = Fact::Member {
            matter: id(number / 5 * 5),
            name: format!("lawyer {}", number % 997),
            role: Some(Role::Edit),
        };
        register.add(&line(&register, id(number), vec![if number % 5 == 0 { matter() } else { member }]));
        each(&mut register);
    }
    register
}

fn store(register: &mut Register, blobs: &mut BTreeMap<String, Vec<u8>>) -> usize {
    let mut written = 0;
    for request in register.lines.store() {
        let Request::PutBlob { name, bytes } = request else { unreachable!("lines go in blobs") };
        register.lines.note_stored(&name);
        written += bytes.len();
        blobs.insert(name, bytes);
    }
    written
}

#[test]
fn a_write_costs_one_blob_and_a_start_finds_all_that_was_stored() {
    let (mut blobs, mut rng) = (BTreeMap::new(), Rng::with_seed(1));
    let mut register = firm(3_000, |register| {
        if rng.u8(..20) == 0 {
            assert!(store(register, &mut blobs) < 200 << 10);
            assert!(register.lines.has_stored(id(register.len() - 1)));
        }
        if rng.u8(..200) == 0 {
            store(register, &mut blobs);
            *register = Register::recover(&blobs, None);
        }
    });
    store(&mut register, &mut blobs);
    assert_eq!((register.len(), Register::recover(&blobs, None).digest()), (3_000, register.digest()));

    blobs.remove("records-1").unwrap();
    let mut damaged = Register::recover(&blobs, None);
    while damaged.digest() != register.digest() {
        register.lines.differing(&damaged.lines.parts, 10_000).0.iter().for_each(|line| _ = damaged.add(line));
    }
    store(&mut damaged, &mut blobs);
    assert_eq!(Register::recover(&blobs, None).digest(), register.digest());
}

/// `cargo test --release -p retract-sync --lib -- --ignored --nocapture large_register`
#[test]
#[ignore = "it measures"]
fn large_register() {
    let mut blobs = BTreeMap::new();
    let bytes = store(&mut firm(200_000, |_| {}), &mut blobs);
    let began = std::time::Instant::now();
    let register = Register::recover(&blobs, None);
    println!("a start with {} entries in {} MB: {:?}", register.len(), bytes >> 20, began.elapsed());
    let groups = Vec::from_iter((0..20).map(|number| format!("team {number}")));
    let (who, matters) = (
        Principal::new("lawyer 1", AuthorKind::Person, None, &groups),
        Vec::from_iter((0..40_000).map(|it| id(5 * it))),
    );
    let began = std::time::Instant::now();
    let allowed = matters.iter().filter(|matter| register.allows_in(&who, **matter, Deed::Edit).is_ok()).count();
    println!("a decision with 20 groups, of which {allowed} allow: {:?}", began.elapsed() / matters.len() as u32);
}
