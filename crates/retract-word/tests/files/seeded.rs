//! Random files under random edits. `WORD_SEEDS=N` tries more of them.

use std::collections::BTreeSet;

use fastrand::Rng;
use retract_word::{Change, OBJECT, Part, Reply, compare, open};

use crate::build::{File, W};
use crate::drafting::Draft;
use crate::generate::contract;

pub fn each_seed(check: impl Fn(&mut Rng)) {
    for seed in 0..std::env::var("WORD_SEEDS").map_or(300, |count| count.parse().unwrap()) {
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| check(&mut Rng::with_seed(seed))));
        assert!(result.is_ok(), "seed {seed}");
    }
}

pub fn applied(base: &str, changes: &[Change]) -> String {
    let mut chars = Vec::from_iter(base.chars());
    for change in changes.iter().rev() {
        chars.splice(change.at as usize..(change.at + change.delete) as usize, change.insert.chars());
    }
    chars.into_iter().collect()
}

/// Checks the rules whose breach makes Word call a file corrupt.
pub fn assert_sound(bytes: &[u8]) {
    let file = File::unpack(bytes);
    for name in file.0.keys().filter(|name| name.starts_with("word/") && name.ends_with(".xml")) {
        let (text, mut ids) = (file.text(name), BTreeSet::new());
        let (links, mut bookmarks) = (name.replace("word/", "word/_rels/") + ".rels", BTreeSet::new());
        for node in roxmltree::Document::parse(&text).unwrap().descendants() {
            let id = node.attribute((W, "id")).unwrap_or_default().to_owned();
            let has = |name| node.descendants().any(|inner| inner.has_tag_name((W, name)));
            let is_deleted = || node.ancestors().nth(2).is_some_and(|outer| outer.has_tag_name((W, "del")));
            let is_right = match node.tag_name().name() {
                "tc" => node
                    .last_element_child()
                    .is_some_and(|last| matches!(last.tag_name().name(), "p" | "sdt" | "bookmarkEnd")),
                "body" | "hdr" | "footnote" => has("p"),
                "tbl" | "tr" => has("tc"),
                "t" | "instrText" => node.tag_name().namespace() != Some(W) || !is_deleted(),
                "delText" | "delInstrText" => is_deleted(),
                "ins" | "del" => ids.insert(id),
                "bookmarkStart" => ids.insert(id.clone()) && bookmarks.insert(id),
                "bookmarkEnd" => bookmarks.remove(&id),
                "sectPr" => !node.ancestors().any(|outer| matches!(outer.tag_name().name(), "tc" | "hdr" | "footnote")),
                "footnoteReference" => {
                    name == "word/document.xml"
                        && file.text("word/footnotes.xml").contains(&format!("<w:footnote w:id=\"{id}\""))
                }
                _ => true,
            };
            assert!(is_right, "{node:?} in {text}");
            for link in node.attributes().filter(|it| it.namespace().is_some_and(|uri| uri.ends_with("relationships")))
            {
                let kind = node.tag_name().name().trim_end_matches("data").trim_end_matches("Reference");
                let wanted = format!("Id=\"{}\" Type=\"{}/{kind}\"", link.value(), link.namespace().unwrap());
                assert!(file.text(&links).contains(&wanted), "{wanted} in {name}");
            }
        }
        assert_eq!(bookmarks, BTreeSet::new());
    }
}

#[test]
fn accepting_all_gives_now_and_rejecting_all_the_base_whatever_was_done() {
    each_seed(|rng| {
        let (wild, count) = (rng.bool(), rng.usize(..8));
        let base = Draft::of(&contract(rng)).edit(rng, count, wild);
        let now = base.clone().edit(rng, 8, wild);
        let (clean, redline) = (now.clean(), now.redline(&base, "Ann"));
        assert_sound(&clean);
        assert_sound(&redline);

        // A note goes out only while its reference shows in the body.
        let words = |draft: &Draft| {
            let (text, paragraphs) = (draft.text().replace(OBJECT, ""), draft.paragraphs());
            let outside_notes =
                text.split('\n').zip(&paragraphs).filter(|(line, it)| !line.is_empty() && it.part != Part::Footnote);
            Vec::from_iter(
                outside_notes
                    .map(|(line, it)| (line.to_owned(), it.number.clone(), it.part, it.cell.map(|it| it.column))),
            )
        };
        assert_eq!(words(&Draft::read(&clean)), words(&now));
        let back = open(&redline).unwrap();
        // A body with no line goes out as one empty paragraph.
        assert_eq!(
            back.accepted().text().trim_start_matches('\n'),
            Draft::read(&clean).text().trim_start_matches('\n')
        );
        assert_eq!(
            back.original().text().trim_start_matches('\n'),
            Draft::read(&base.clean()).text().trim_start_matches('\n')
        );
        assert!(back.authors.iter().all(|author| author.name == "Ann"));
    });
}

#[test]
fn an_export_that_comes_back_changes_nothing() {
    each_seed(|rng| {
        let (base, wild) = (Draft::of(&contract(rng)), rng.bool());
        let now = base.clone().edit(rng, 8, wild);
        for file in [now.clean(), now.redline(&base, "Ann")] {
            assert_eq!(
                compare(&now.opened.map, &now.state(), &open(&file).unwrap()),
                Reply::default(),
                "{:?}",
                now.text()
            );
        }
    });
}

#[test]
fn no_word_goes_out_that_neither_version_has() {
    each_seed(|rng| {
        let base = Draft::of(&contract(rng)).edit(rng, 10, true);
        let now = base.clone().edit(rng, 10, true);
        let known = base.numbered() + &now.numbered() + &base.text() + &now.text();
        for content in File::unpack(&now.redline(&base, "Ann")).0.values() {
            let is_word = |word: &&str| word.strip_prefix('w').is_some_and(|number| number.parse::<u32>().is_ok());
            let text = String::from_utf8_lossy(content);
            assert_eq!(text.split([' ', '<', '>']).filter(is_word).find(|word| !known.contains(word)), None);
        }
    });
}

/// They get a redline of ours and change single words and lines, far enough apart to have one explanation.
#[test]
fn their_tracked_and_silent_edits_are_told_apart() {
    each_seed(|rng| {
        let first = Draft::of(&contract(rng));
        let text = first.text();
        let mut words =
            Vec::from_iter(text.split_inclusive(' ').filter(|word| word.starts_with('w') && word.len() < 6));
        rng.shuffle(&mut words);
        let mut edit = |mut draft: Draft, name: &str| {
            for word in words.split_off(words.len().saturating_sub(3)) {
                let new = [format!("{name} "), format!("{name}\n{name} ")];
                draft = if rng.bool() { draft.replace(word, &new[rng.usize(..2)]) } else { draft.after(word, &new[0]) };
            }
            draft
        };
        let sent = edit(first.clone(), "ours");
        let tampered = edit(sent.clone(), "silent");
        let returned = edit(tampered.clone(), "tracked");

        let reply = compare(&sent.opened.map, &sent.state(), &open(&returned.redline(&tampered, "Bob")).unwrap());
        assert_eq!(applied(&sent.text(), &reply.changes), returned.text());
        let silent = Vec::from_iter(reply.changes.iter().filter(|change| change.by.is_none()).cloned());
        assert_eq!(applied(&sent.text(), &silent), tampered.text());
    });
}

/// Taking back only the deletion of what they moved leaves characters that have the same source.
#[test]
fn any_characters_can_show_twice() {
    each_seed(|rng| {
        let base = Draft::of(&contract(rng));
        let (mut now, len) = (base.clone(), base.chars.len());
        let (start, to) = (rng.usize(..len), rng.usize(..len));
        let again =
            base.chars[start..rng.usize(start..len)].iter().map(|&(c, slot, source)| (c, slot + (1 << 20), source));
        now.chars.splice(to..to, again);
        for file in [now.clean(), now.redline(&base, "Ann")] {
            assert_sound(&file);
            compare(&now.opened.map, &now.state(), &open(&file).unwrap());
        }
    });
}
