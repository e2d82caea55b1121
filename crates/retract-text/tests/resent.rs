//! Rows of keyed edits that one server took, and that their client then sent to others as well.

use std::collections::{BTreeSet, HashSet};

use fastrand::Rng;
use retract_text::{
    AuthorKind, Change, ChangeId, Document, Edit, Error, Key, RunId, Signature, Splice, Step, Unit, Written,
};

fn by(author: &str, nonce: u64) -> Signature {
    let (author, label, origin) = (author.to_owned(), String::new(), String::new());
    Signature { author, kind: AuthorKind::Person, label, origin, time_ms: 1, nonce, automatic: false, token: None }
}

#[derive(Clone, Default)]
struct Server {
    document: Document,
    log: Vec<Change>,
    held: HashSet<ChangeId>,
    merging_writes: usize,
}

impl Server {
    fn note(&mut self, written: Written) -> ChangeId {
        self.held.insert(written.id);
        self.log.extend(written.change);
        written.id
    }

    fn created(text: &str) -> Self {
        let mut server = Self::default();
        let written = server.document.create(&by("ann", 0), text, &[], None).unwrap();
        server.note(written);
        server
    }

    fn begin(&mut self, author: &str, nonce: u64) -> RunId {
        let written = self.document.open_run(&by(author, nonce), None).unwrap();
        self.note(written).run
    }

    fn splice(&mut self, run: RunId, splice: Splice, key: Option<usize>) {
        let (steps, key) = (&[Step::Typed(splice)], key.map(|n| Key::new("ada", &n.to_string(), b"")));
        let written = self.document.edit(&Edit { run, base: None, steps, unit: Unit::Scalar, key }).unwrap();
        self.note(written);
    }

    fn type_before(&mut self, run: RunId, find: &str, insert: &str, key: Option<usize>) {
        self.splice(run, Splice { at: self.document.text().find(find).unwrap(), delete: 0, insert }, key);
    }

    /// Takes so many of the changes offered as it lacks and has the parents of, and then merges.
    fn hear(&mut self, offered: &[Change], most: usize, limit: usize) {
        let wanted = self.log.len().saturating_add(most);
        for change in offered {
            if self.log.len() < wanted
                && !self.held.contains(&change.id())
                && self
                    .document
                    .receive(change)
                    .inspect_err(|it| assert!(matches!(it, Error::Missing(_)), "{it}"))
                    .is_ok()
            {
                self.held.insert(change.id());
                self.log.push(change.clone());
            }
        }
        while let Some(written) = self.document.reconcile() {
            self.note(written);
            self.merging_writes += 1;
            assert!(self.merging_writes <= limit, "resent-keys-storm: a server wrote over {limit} changes");
        }
    }
}

/// How servers hear of each other's changes.
#[derive(Clone, Copy, Debug)]
enum Network {
    /// Each in turn takes so many from each other.
    InTurn(usize),
    /// Any takes up to so many from any other, at their own speeds.
    Uneven(usize),
    /// The same, in any order that their parents allow.
    Shuffled(usize),
}

/// The most changes that a server writes until all agree. None may write over `limit`.
fn merge(servers: &mut [Server], network: Network, rng: &mut Rng, limit: usize) -> usize {
    let count = servers.len();
    let links = Vec::from_iter((0..count * count).map(|n| (n / count, n % count, rng.u8(1..8))));
    while servers.iter().any(|it| it.held != servers[0].held) {
        for &(to, from, slowness) in &links {
            let Ok([to, from]) = servers.get_disjoint_mut([to, from]) else { continue };
            let mut offered = Vec::from_iter(from.log.iter().filter(|it| !to.held.contains(&it.id())).cloned());
            match network {
                Network::InTurn(batch) => to.hear(&offered, batch, limit),
                _ if rng.u8(..slowness) > 0 => {}
                Network::Uneven(batch) => to.hear(&offered, rng.usize(1..=batch), limit),
                Network::Shuffled(batch) => {
                    rng.shuffle(&mut offered);
                    to.hear(&offered, rng.usize(1..=batch), limit);
                }
            }
        }
    }
    servers.iter().map(|it| it.merging_writes).max().unwrap()
}

/// How many changes two servers write to merge their copies, if each hears of the other's changes one at a time.
fn writes_to_merge(keys: usize) -> usize {
    let mut start = Server::created("Pay now.");
    let run = start.begin("ada", 0);
    let mut sides = ["kim", "lee"].map(|colleague| {
        let mut side = start.clone();
        let other = side.begin(colleague, 0);
        side.splice(other, Splice { at: 8, delete: 0, insert: "x" }, None);
        (0..keys).for_each(|n| side.type_before(run, "now", "x", Some(n)));
        side
    });
    merge(&mut sides, Network::InTurn(1), &mut Rng::with_seed(0), usize::MAX);
    let wanted = format!("Pay {}now.xx", "x".repeat(keys));
    assert_eq!(sides.each_ref().map(|side| side.document.text()), [wanted.as_str(); 2]);
    sides.iter().map(|side| side.merging_writes).sum()
}

#[test]
fn merging_resent_keystrokes_takes_changes_in_proportion_to_them() {
    let [few, many] = [4, 8].map(writes_to_merge);
    assert!(many <= 3 * few, "resent-keys-storm: {few} changes for 4 keystrokes, and {many} for 8");
}

fn clause(n: usize) -> String {
    format!("Then comes the item w{n} in this long list. ")
}

/// What happens beside the row, before the servers meet.
#[derive(Clone, Copy, Debug)]
enum Beside {
    Nothing,
    /// Only the last server has been sent all of the row.
    Unsent,
    /// Colleagues correct words on every side as they come.
    Corrections,
    /// Every side goes on typing, without keys, in a word near the end.
    Typing,
    /// A colleague on one side types at the row's end, and the next edit builds on that.
    Interjections,
}

/// Servers that took the row, with some that took nothing, and the text that they must come to but for any `+`.
fn resent(count: usize, keys: usize, beside: Beside, rng: &mut Rng) -> (Vec<Server>, String) {
    let (mut start, takers) = (Server::created("Pay |now."), rng.usize(2..=3));
    let (shared, runs) = (start.begin("ada", rng.u64(..)), rng.u8(..3));
    let mut servers = vec![start; count];
    let mut words = Vec::from_iter((0..keys).map(clause));
    for (index, side) in servers[..takers].iter_mut().enumerate() {
        let (own, colleague) = (side.begin("ada", rng.u64(..)), side.begin("lee", rng.u64(..)));
        let sent = if matches!(beside, Beside::Unsent) && index + 1 < takers { rng.usize(..=keys) } else { keys };
        for (n, word) in words[..sent].iter_mut().enumerate() {
            let run = [shared, own].get(runs as usize).copied().unwrap_or_else(|| side.begin("ada", rng.u64(..)));
            side.type_before(run, "|", &clause(n), Some(n));
            match beside {
                Beside::Corrections if n % takers == index && rng.bool() => {
                    let at = side.document.text().find(&format!("w{n} ")).unwrap();
                    side.splice(colleague, Splice { at, delete: 1, insert: "v" }, None);
                    *word = word.replace("w", "v");
                }
                Beside::Interjections if index == 0 && rng.bool() => side.type_before(colleague, "|", "+", None),
                _ => {}
            }
        }
        if matches!(beside, Beside::Typing) {
            let (n, typed) = (keys - 1 - index, String::from_iter((0..keys).map(|_| rng.lowercase())));
            (0..keys).for_each(|at| side.type_before(colleague, &format!("w{n} "), &typed[at..=at], None));
            words[n] = words[n].replace("w", &format!("{typed}w"));
        }
    }
    (servers, format!("Pay {}|now.", words.concat()))
}

/// The passages of the colleagues' runs.
fn redlines(document: &Document) -> Vec<(String, String, String, bool)> {
    let runs = document.runs().map(|(run, _)| run).filter(|&run| document.signature(run).unwrap().author == "lee");
    let passages = runs.flat_map(|run| document.redline(run).unwrap());
    passages.map(|it| (it.original, it.written, it.present, it.contested)).collect()
}

/// Four times the edits may take eight times the changes, which is half of what the square would be.
fn assert_in_proportion(story: &str, writes: impl Fn(usize, &mut Rng, usize) -> usize) {
    let total = |keys, limit| (0..3).map(|seed| writes(keys, &mut Rng::with_seed(seed), limit)).sum::<usize>();
    let few = total(4, 1000);
    let many = total(16, 8 * few);
    assert!(many <= 8 * few, "resent-keys-storm, {story}: {few} changes for 4 edits, and {many} for 16");
}

fn assert_merges_in_proportion(count: usize, beside: Beside) {
    for network in [Network::InTurn(1), Network::InTurn(1000), Network::Uneven(3), Network::Shuffled(10)] {
        assert_in_proportion(&format!("{network:?}"), |keys, rng, limit| {
            let (mut servers, wanted) = resent(count, keys, beside, rng);
            let passages = BTreeSet::from_iter(servers.iter().flat_map(|it| redlines(&it.document)));
            let writes = merge(&mut servers, network, rng, limit);
            for Server { document, .. } in &servers {
                assert_eq!(document.text().replace('+', ""), wanted, "{network:?}");
                assert_eq!(document.text(), servers[0].document.text(), "{network:?}");
            }
            if matches!(beside, Beside::Corrections) {
                assert_eq!(BTreeSet::from_iter(redlines(&servers[0].document)), passages, "{network:?}");
            }
            writes
        });
    }
}

#[test]
fn so_it_does_in_any_order_and_on_three_servers_at_once() {
    assert_merges_in_proportion(3, Beside::Nothing);
}

#[test]
fn so_it_does_on_five() {
    assert_merges_in_proportion(5, Beside::Nothing);
}

#[test]
#[should_panic = "resent-keys-storm"]
fn so_it_does_if_the_rows_differ_in_length() {
    assert_merges_in_proportion(3, Beside::Unsent);
}

#[test]
fn so_it_does_if_colleagues_corrected_every_row() {
    assert_merges_in_proportion(3, Beside::Corrections);
}

#[test]
fn so_it_does_if_colleagues_typed_at_length_in_every_row() {
    assert_merges_in_proportion(3, Beside::Typing);
}

#[test]
#[should_panic = "resent-keys-storm"]
fn so_it_does_if_a_colleague_typed_between_the_edits() {
    assert_merges_in_proportion(3, Beside::Interjections);
}

#[test]
fn so_it_does_while_a_client_sends_each_edit_to_two_servers_on_a_slow_link() {
    for lag in [1, 2, 3] {
        assert_in_proportion(&format!("a lag of {lag} edits"), |keys, rng, limit| {
            let mut servers = vec![Server::created("Pay |now."); 3];
            let runs = [0, 1].map(|side| servers[side].begin("ada", rng.u64(..)));
            let mut lengths = Vec::new();
            for n in 0..keys {
                (0..2).for_each(|side| servers[side].type_before(runs[side], "|", &clause(n), Some(n)));
                lengths.push(Vec::from_iter(servers.iter().map(|it| it.log.len())));
                for (to, from) in (0..9).map(|link| (link / 3, link % 3)).filter(|_| n >= lag) {
                    let Ok([to, other]) = servers.get_disjoint_mut([to, from]) else { continue };
                    to.hear(&other.log[..lengths[n - lag][from]], usize::MAX, limit);
                }
            }
            let writes = merge(&mut servers, Network::Uneven(keys), rng, limit);
            assert_eq!(servers[2].document.text(), format!("Pay {}|now.", String::from_iter((0..keys).map(clause))));
            writes
        });
    }
}

#[test]
fn the_end_of_the_longer_row_stays_at_the_end() {
    for (seed, network) in (0..12).zip([Network::InTurn(1), Network::Uneven(3), Network::Uneven(12)].repeat(4)) {
        let rng = &mut Rng::with_seed(seed);
        let (mut servers, wanted) = resent(3, 12, Beside::Unsent, rng);
        merge(&mut servers, network, rng, 1000);
        servers.iter().for_each(|server| assert_eq!(server.document.text(), wanted, "seed {seed}"));
    }
}

#[test]
fn a_correction_at_the_end_of_the_shorter_row_leaves_no_space() {
    let keys = [(8, 0, "A"), (9, 0, "B"), (9, 1, ""), (8, 1, ""), (8, 0, "E")];
    let mut servers = [3, 5].map(|sent| {
        let mut side = Server::created("Pay the fee now.");
        let run = side.begin("ada", sent as u64);
        for (n, &(at, delete, insert)) in keys[..sent].iter().enumerate() {
            side.splice(run, Splice { at, delete, insert }, Some(n));
        }
        side
    });
    let lee = servers[0].begin("lee", 0);
    servers[0].splice(lee, Splice { at: 8, delete: 1, insert: "" }, None);
    merge(&mut servers, Network::InTurn(1000), &mut Rng::with_seed(0), 1000);
    assert_eq!(servers[0].document.text(), "Pay the Efee now.");
}

#[test]
#[should_panic = "word-strays-from-resent-row"]
fn a_word_typed_before_a_withdrawn_copy_stays_before_the_one_that_stands() {
    let start = Server::created("Items: nuts; end.");
    let mut servers = [1, 2].map(|nonce| {
        let mut side = start.clone();
        let [ada, kim] = ["ada", "kim"].map(|author| side.begin(author, nonce));
        side.type_before(ada, " end", " pears;", Some(0));
        if nonce == 1 {
            side.type_before(kim, "pears", "ripe ", None);
        }
        side.type_before(ada, "pears", "plums; ", Some(1));
        if nonce == 1 {
            side.type_before(kim, "plums", "red ", None);
        } else {
            (2..).zip([" figs;", " dates;", " limes;"]).for_each(|(n, it)| side.type_before(ada, " end", it, Some(n)));
        }
        side
    });
    merge(&mut servers, Network::InTurn(1000), &mut Rng::with_seed(0), 1000);
    let text = servers[0].document.text();
    assert!(text.contains(" red plums;"), "word-strays-from-resent-row: {text}");
}
