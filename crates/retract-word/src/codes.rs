//! The codes of fields, and the names of bookmarks in them.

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

pub fn is_among(list: &str, word: &str) -> bool {
    list.split(' ').any(|known| known.eq_ignore_ascii_case(word))
}

/// Whether a name is one that a program made up, and so tells nothing.
pub fn is_given(name: &str) -> bool {
    let is_googles = name.strip_prefix("_heading=h.").is_some_and(|id| id.len() <= 12);
    name.is_empty() || is_googles || is_among(GIVEN_NAMES, &name.replace(|c: char| !c.is_alphabetic(), ""))
}

/// Makes up the names under which a file's bookmarks go to a party. It is a digest of the file, so nobody else can test a guess.
#[derive(Clone, Copy, Debug, Default)]
pub struct Namer([u8; 32]);

impl Namer {
    pub fn of(file: &[u8]) -> Self {
        Self(blake3::hash(file).into())
    }

    /// A name that it has made stays as it is.
    pub fn name<'a>(&self, own: &'a str) -> Cow<'a, str> {
        if is_given(own) {
            return own.into();
        }
        let hash = blake3::keyed_hash(&self.0, own.to_lowercase().as_bytes());
        let number = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"));
        format!("_Ref{:014}", number % 10u64.pow(14)).into()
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
                None => continue,
            };
            let quote = if own == word(index) && !new.is_empty() { "" } else { "\"" };
            out.extend([&code[std::mem::replace(&mut done, bytes.end)..bytes.start], quote, &new, quote]);
        }
        out + &code[done..]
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
        let namer = Namer::of(b"file");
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
