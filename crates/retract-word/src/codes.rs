//! The codes of fields, and the names of bookmarks and styles.

use std::borrow::Cow;
use std::ops::Range;

use roxmltree::Node;

use crate::xml;

/// The fields whose code only says where its result comes from. Any other may hold words, values or paths of its own.
const PLAIN_FIELDS: &str = "REF PAGEREF NOTEREF HYPERLINK TOC TOA INDEX BIBLIOGRAPHY SEQ STYLEREF LISTNUM AUTONUM AUTONUMLGL \
    AUTONUMOUT PAGE NUMPAGES NUMWORDS NUMCHARS SECTION SECTIONPAGES DATE TIME CREATEDATE SAVEDATE PRINTDATE FILENAME TITLE \
    SUBJECT AUTHOR REVNUM DOCPROPERTY DOCVARIABLE MERGEFIELD FORMTEXT FORMCHECKBOX FORMDROPDOWN SYMBOL ADVANCE SHAPE EMBED =";
const COMPARING: &str = "IF COMPARE";
const FORMULA_WORDS: &str = "ABOVE BELOW LEFT RIGHT ABS AND AVERAGE COUNT DEFINED FALSE IF INT MAX MIN MOD NOT OR PRODUCT \
    ROUND SIGN SUM TRUE";
const OTHER_FIELDS: &str = "IF COMPARE ASK SET GOTOBUTTON MACROBUTTON FILLIN QUOTE NEXT KEYWORDS COMMENTS TEMPLATE USERNAME \
    USERINITIALS USERADDRESS LASTSAVEDBY EDITTIME FILESIZE MERGEREC MERGESEQ ADDRESSBLOCK GREETINGLINE PRIVATE EQ";
/// What editors call things unasked, without the numbers and signs.
const GIVEN_NAMES: &str = "Ref RefMoved Toc Hlk Hlt GoBack top OLELINK RefHeadingToc RefNumPara Picture Image Graphic Chart \
    Diagram Object TextBox Rectangle StraightConnector Group Frame Shape Text Check Dropdown xs xi xt googrdk \
    PowerPlusWaterMarkObject WordPictureWatermark imagepng imagejpg";

/// Those of the styles that Word and LibreOffice bring, and others that only say how a part of a contract looks.
const LAYOUT_WORDS: &str = "accent acronym address agreement anchor annex annotation appendix article authorities balloon \
    bibliography block body bold book bottom bullet bullets caption center centered centre char character characters cite clause \
    classic closing code colorful columns comment contemporary contents continue cover dark date default definition definitions \
    document effects elegant emphasis endnote envelope exhibit figures first followed font footer footnote form frame grid \
    hashtag header heading html hyperlink indent index intense internet italic keyboard label left legal level light line link list lo \
    macro mail map medium mention message name no normal note num number numbered numbering of outline page para paragraph part \
    parties placeholder plain preformatted professional quote recital recitals reference return revision right salutation sample \
    schedule section shading signature simple smart spacing standard strong style sub subject subtitle subtle symbols table text \
    theme title toa toc top typewriter unresolved variable visited web";

pub fn is_among(list: &str, word: &str) -> bool {
    list.split(' ').any(|known| known.eq_ignore_ascii_case(word))
}

/// Whether a name is one that a program made up, and so tells nothing.
pub fn is_given(name: &str) -> bool {
    let is_googles = name.strip_prefix("_heading=h.").is_some_and(|id| id.len() <= 12);
    name.is_empty() || is_googles || is_among(GIVEN_NAMES, &name.replace(|c: char| !c.is_alphabetic(), ""))
}

/// Whether a style's name or ID has only such words, single letters and short numbers.
fn is_of_layout(name: &str) -> bool {
    let chars = Vec::from_iter(name.chars());
    let goes_on = |a: &char, b: &char| {
        a.is_numeric() && b.is_numeric()
            || a.is_alphabetic() && b.is_alphabetic() && !(a.is_lowercase() && b.is_uppercase())
    };
    let mut words = chars.chunk_by(goes_on).filter(|word| word[0].is_alphanumeric());
    words.clone().filter(|word| word.len() < 3).count() <= 3
        && words.all(|word| match word {
            [only] => only.is_ascii(),
            [first, _] if first.is_numeric() => true,
            _ => is_among(LAYOUT_WORDS, &String::from_iter(word)),
        })
}

/// Makes up the names under which a file's bookmarks and styles go to a party.
#[derive(Clone, Debug, Default)]
pub struct Namer {
    /// A digest of the file, so that nobody else can test a guess.
    key: [u8; 32],
    /// In lower case. A field may also name one of Word's own styles in its writer's language.
    styles: rustc_hash::FxHashSet<String>,
}

impl Namer {
    pub fn of(file: &[u8], styles: &[String]) -> Self {
        let styles = styles.iter().map(|it| it.to_lowercase()).collect();
        Self { key: blake3::hash(file).into(), styles }
    }

    fn number(&self, own: &str) -> u64 {
        let hash = blake3::keyed_hash(&self.key, own.to_lowercase().as_bytes());
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    /// For a style's name or ID. One that it has made stays as it is.
    pub fn style<'a>(&self, own: &'a str) -> Cow<'a, str> {
        let is_made = own.strip_prefix("Style").is_some_and(|rest| rest.bytes().all(|it| it.is_ascii_digit()));
        if is_made || is_of_layout(own) {
            return own.into();
        }
        format!("Style{:010}", self.number(&crate::label(own)) % 10u64.pow(10)).into()
    }

    /// The same for those that a field lists.
    fn styles(&self, list: &str) -> String {
        let item = |item: &str| match item.trim_matches([',', ';', ' ']) {
            name if self.styles.contains(&name.to_lowercase()) => item.replacen(name, &self.style(name), 1),
            _ => item.to_owned(),
        };
        list.split_inclusive([',', ';']).map(item).collect()
    }

    /// A name that it has made stays as it is.
    pub fn name<'a>(&self, own: &'a str) -> Cow<'a, str> {
        if is_given(own) {
            return own.into();
        }
        format!("_Ref{:014}", self.number(own) % 10u64.pow(14)).into()
    }

    /// For a word of a part's name.
    pub fn part(&self, own: &str) -> String {
        format!("part{:014}", self.number(own) % 10u64.pow(14))
    }

    /// A field's code with those names, and without a link's tip.
    pub fn code(&self, code: &str) -> String {
        let (words, mut out, mut done) = (words(code), String::new(), 0);
        let word = |index: usize| words.get(index).map_or("", |it| &code[it.clone()]);
        let (kind, switch) = (word(0), (1..words.len()).find(|&it| word(it).starts_with('\\')).unwrap_or(words.len()));
        for (index, bytes) in words.iter().enumerate() {
            let follows = |kinds, switch| index > 0 && is_among(kinds, kind) && word(index - 1) == switch;
            let (own, is_argument) = (word(index).trim_matches('"'), (1..switch).contains(&index));
            let letters = own.replace(|c: char| c.is_ascii_digit(), "");
            let is_cell = letters.len() == 1 || letters == "RC" && own.len() > 2;
            let is_compared = [index.wrapping_sub(1), index + 1].iter().any(|&it| matches!(word(it), "<" | ">" | "="));
            let is_name = index == 0 && is_bare_name(code, &words)
                || index == 1 && is_argument && is_among("REF PAGEREF NOTEREF GOTOBUTTON ASK SET", kind)
                || index == 2 && is_argument && is_among("SEQ", kind)
                || follows("TOC TOA INDEX", "\\b")
                || follows("XE TA", "\\r")
                || follows("HYPERLINK", "\\l") && (switch == 1 || word(1) == "\"\"")
                || (is_argument && (kind == "=" || is_compared && is_among(COMPARING, kind)))
                    && word(index).starts_with(|c: char| c.is_alphabetic() || c == '_')
                    && !(is_cell || is_among(FORMULA_WORDS, own));
            let new = match own.strip_prefix('#').filter(|_| index == 1 && is_among("HYPERLINK", kind)) {
                Some(name) => format!("#{}", self.name(name)).into(),
                None if is_name => self.name(own),
                None if follows("HYPERLINK", "\\o") => "".into(),
                None if follows("TOC", "\\t") || index > 0 && is_among("STYLEREF", kind) => self.styles(own).into(),
                None if index == 1 && is_argument && is_among("LISTNUM", kind) => self.style(own),
                None => continue,
            };
            let quote = if own == word(index) && !new.is_empty() { "" } else { "\"" };
            out.extend([&code[std::mem::replace(&mut done, bytes.end)..bytes.start], quote, &new, quote]);
        }
        out + &code[done..]
    }
}

/// A field's code, by its words.
pub struct Code<'a> {
    text: &'a str,
    words: Vec<Range<usize>>,
}

impl<'a> Code<'a> {
    pub fn of(text: &'a str) -> Self {
        Self { text, words: words(text) }
    }

    /// Its first word, in capitals.
    pub fn kind(&self) -> String {
        self.word(0).to_ascii_uppercase()
    }

    /// Without its quotation marks. Empty past the end.
    pub fn word(&self, index: usize) -> &'a str {
        self.words.get(index).map_or("", |it| self.text[it.clone()].trim_matches('"'))
    }

    /// All that follows so many words.
    pub fn after(&self, words: usize) -> &'a str {
        self.words.get(words - 1).map_or("", |last| &self.text[last.end..])
    }

    /// The values that a switch such as `\f` has.
    pub fn switches(&self, name: &str) -> impl Iterator<Item = &'a str> {
        (1..self.words.len()).filter_map(move |index| {
            let (own, value) = self.word(index).split_at_checked(name.len())?;
            own.eq_ignore_ascii_case(name).then(|| if value.is_empty() { self.word(index + 1) } else { value })
        })
    }

    pub fn switch(&self, name: &str) -> Option<&'a str> {
        self.switches(name).next()
    }
}

/// The bytes of a code's words, quoted phrases, switches and, in a formula, signs.
fn words(code: &str) -> Vec<Range<usize>> {
    let (mut all, mut rest) = (Vec::new(), code.trim_start());
    let is_formula = rest.starts_with('=');
    let compares = rest.split(' ').next().is_some_and(|kind| is_among(COMPARING, kind));
    let is_sign = |c: char| is_formula && !c.is_alphanumeric() && c != '_' || compares && "<>=".contains(c);
    while let Some(first) = rest.chars().next() {
        let (start, tail) = (code.len() - rest.len(), &rest[first.len_utf8()..]);
        let len = match first {
            '"' => tail.find('"').map(|at| at + 1),
            _ if first != '\\' && is_sign(first) => Some(0),
            _ => tail.find(|c: char| c.is_whitespace() || matches!(c, '"' | '\\') || is_sign(c)),
        };
        rest = &tail[len.unwrap_or(tail.len())..];
        all.push(start..code.len() - rest.len());
        rest = rest.trim_start();
    }
    all
}

/// A bookmark's name by itself is a reference to it.
fn is_bare_name(code: &str, words: &[Range<usize>]) -> bool {
    let mut words = words.iter().map(|it| &code[it.clone()]);
    words.next().is_some_and(|kind| !is_among(PLAIN_FIELDS, kind) && !is_among(OTHER_FIELDS, kind))
        && words.next().is_none_or(|next| is_among(r"\* \# \@ \h", next))
}

/// Whether a code may say what its result does not show, as the other branch of an `IF` does.
pub fn says_more(code: &str) -> bool {
    let words = words(code);
    words.len() > 1 && !is_among(PLAIN_FIELDS, &code[words[0].clone()]) && !is_bare_name(code, &words)
}

/// For each field of the long form within an element, its code and the elements that hold that.
pub fn within<'a, 'x>(root: Node<'a, 'x>) -> Vec<(String, Vec<Node<'a, 'x>>)> {
    let (mut open, mut all) = (Vec::<[(String, Vec<Node>); 2]>::new(), Vec::new());
    for node in root.descendants() {
        match (xml::name(node), node.attribute("fldCharType")) {
            ("fldChar", Some("begin")) => open.push(Default::default()),
            ("fldChar", Some("end")) => all.extend(open.pop()),
            (name @ ("instrText" | "delInstrText"), _) => {
                open.resize_with(open.len().max(1), Default::default);
                let (code, pieces) = &mut open.last_mut().expect("one is open")[usize::from(name == "instrText")];
                code.extend(node.text());
                pieces.push(node);
            }
            _ => {}
        }
    }
    all.into_iter().chain(open).flatten().filter(|(code, _)| !code.is_empty()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_names_of_bookmarks_change() {
        let namer = Namer::of(b"file", &[]);
        for code in [
            r" REF @ \r \h ",
            r#"PAGEREF "@"\h"#,
            r"@ \* MERGEFORMAT",
            r#"HYPERLINK \l "@""#,
            r#"HYPERLINK "https://example.com/" \l "Cap""#,
            r#"TOC \o "1-3" \b @"#,
            r##"=SUM(ABOVE)+@*B2 \# "#,##0""##,
            r#"IF @ = "Cap" "Cap" 5"#,
            "IF @>=5 shall may",
            "=SUM(R1C1:R2C1)",
            r#"TA \l "Cap""#,
            "MERGEFIELD Cap",
            r"SEQ Cap \* ARABIC",
            r"REF _Ref12 \h",
            "PAGE",
        ] {
            let sent = namer.code(&code.replace('@', "Cap"));
            assert_eq!(sent, code.replace('@', &namer.name("CAP")));
            assert_eq!(namer.code(&sent), sent);
        }
    }
}
