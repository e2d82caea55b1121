use retract_service::Index;

use super::*;

/// A few words, so that rows of them come and go by chance too.
fn word(rng: &mut fastrand::Rng) -> String {
    format!("word{} ", rng.u8(..40))
}

#[test]
fn a_phrase_is_found_wherever_it_is_kept_and_once_stored_only_where_it_stands() {
    let (folder, mut rng) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(7));
    let mut index = Words::beside(folder.path());
    assert_eq!(index.open(false).unwrap(), []);
    let (mut texts, mut asked) = (BTreeMap::<DocId, (Marks, Vec<String>)>::new(), Vec::new());
    for step in 0..120 {
        let (doc, marks) = (DocId([rng.u8(..4); 16]), Marks { version: step, text: step + 1 });
        let (kept, words) =
            texts.entry(doc).or_insert_with(|| (marks, (0..rng.usize(..1_500)).map(|_| word(&mut rng)).collect()));
        let (at, is_new) = (rng.usize(..=words.len()), std::mem::replace(kept, marks) == marks);
        match rng.u8(..10) {
            0 => {
                texts.remove(&doc);
                index.remove(doc);
            }
            1 | 2 if !is_new => index.put(doc, marks, None),
            _ => {
                words.splice(at..words.len().min(at + rng.usize(..5)), (0..rng.usize(..5)).map(|_| word(&mut rng)));
                asked.push(String::from_iter(words.iter().skip(at.saturating_sub(2)).take(6).cloned()));
                index.put(doc, marks, Some(words.concat()));
            }
        }
        let is_stored = rng.u8(..8) == 0;
        if is_stored {
            index.store().unwrap();
            assert_eq!(index.unstored_bytes(), 0);
        }
        if is_stored && rng.bool() {
            index.rest().unwrap();
            index = Words::beside(folder.path());
            let marks = BTreeMap::from_iter(index.open(false).unwrap());
            assert_eq!(marks, BTreeMap::from_iter(texts.iter().map(|(doc, (marks, _))| (*doc, *marks))));
        }
        let mut stretch = |(_, words): &(Marks, Vec<String>)| {
            String::from_iter(words.iter().skip(rng.usize(..=words.len())).take(rng.usize(1..100)).cloned())
        };
        let (any, edited) = (Vec::from_iter(texts.values().map(&mut stretch)), asked.iter().rev().take(20));
        for phrase in any.iter().chain(edited).filter(|it| !it.is_empty()) {
            let with_it = texts.iter().filter(|(_, (_, words))| words.concat().contains(phrase));
            let (with_it, found) =
                (Vec::from_iter(with_it.map(|it| *it.0)), index.find(std::slice::from_ref(phrase)).unwrap());
            assert!(with_it.iter().all(|doc| found.contains(doc)) && (!is_stored || found == with_it), "step {step}");
        }
    }
}
