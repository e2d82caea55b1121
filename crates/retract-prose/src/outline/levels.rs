//! The words that name a level of a contract, such as `Schedule` and `Article`, in the languages that contracts come in.

use std::sync::LazyLock;

use rustc_hash::FxHashMap;

use crate::caseless_key;

/// From the outermost rank to the innermost.
const WORDS: [&str; 5] = [
    "exhibit schedule annex annexure appendix attachment addendum anlage anhang annexe anexo apéndice apêndice allegato \
     bijlage bilaga bilag vedlegg liite załącznik příloha príloha melléklet anexa prilog приложение додаток παράρτημα \
     lampiran ملحق الملحق נספח",
    "part title book teil partie titre livre parte título titolo deel titel część dział část rész partea часть частина \
     μέρος kısım bagian phần الباب חלק",
    "chapter kapitel abschnitt chapitre capítulo capitolo capo hoofdstuk kapittel luku rozdział hlava fejezet capitolul \
     глава раздел розділ κεφάλαιο bölüm bab chương الفصل פרק अध्याय หมวด",
    "article art. artikel artículo articulo articolo artigo artikkel artikla artykuł článek článok čl. cikk articolul \
     članak član člen статья стаття чл. член άρθρο madde pasal perkara điều المادة مادة ماده अनुच्छेद มาตรา",
    "section sec. clause paragraph § cláusula clausula clausola sección seção secção sezione estipulación ziffer ziff. \
     paragraaf paragraf punkt clauza пункт fasal البند بند סעיף धारा खंड ข้อ",
];
/// In bytes.
const LONGEST_WORD: usize = 24;
/// Ranks below this gather clauses, which often count from one again in each.
pub(super) const FIRST_CLAUSE_RANK: usize = 3;
/// The rank of a number without a word.
pub(super) const BARE: usize = WORDS.len();

static RANKS: LazyLock<FxHashMap<&str, usize>> = LazyLock::new(|| {
    (0..).zip(WORDS).flat_map(|(rank, words)| words.split(' ').map(move |word| (word, rank))).collect()
});

/// The rank of a word in any case, and the form that it shares with the other members of its list.
pub(super) fn level(word: &str) -> Option<(usize, &'static str)> {
    let word = (2..=LONGEST_WORD).contains(&word.len()).then(|| caseless_key(word))?;
    let (&known, &rank) = RANKS.get_key_value(&word[..])?;
    Some((rank, if rank < FIRST_CLAUSE_RANK { known } else { ["article", "section"][rank - FIRST_CLAUSE_RANK] }))
}

/// The level that some letters name, in lower case.
pub(crate) fn level_word(letters: &[char]) -> Option<&'static str> {
    let (letters, mut bytes) = (&letters[..letters.len().min(LONGEST_WORD)], [0; LONGEST_WORD]);
    let known = |word: &str| RANKS.get_key_value(word).map(|(known, _)| *known);
    if !letters.iter().all(char::is_ascii) {
        return known(&caseless_key(&String::from_iter(letters)));
    }
    // Every word of a text may be asked about.
    bytes.iter_mut().zip(letters).for_each(|(byte, c)| *byte = c.to_ascii_lowercase() as u8);
    known(str::from_utf8(&bytes[..letters.len()]).ok().filter(|word| word.len() > 1)?)
}

/// Whether a [`level_word`] names a part that is numbered apart from the clauses.
pub(crate) fn names_attachment(word: &str) -> bool {
    RANKS.get(word) == Some(&0)
}

/// Whether a [`level_word`] names a part that gathers clauses.
pub(crate) fn names_division(word: &str) -> bool {
    RANKS.get(word).is_some_and(|&rank| rank < FIRST_CLAUSE_RANK)
}

/// Whether a word in any case names a part that gathers clauses, such as `Schedule`.
pub fn is_division_word(word: &str) -> bool {
    level(word).is_some_and(|(rank, _)| rank < FIRST_CLAUSE_RANK)
}
