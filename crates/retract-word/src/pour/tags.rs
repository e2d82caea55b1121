//! Which words in angle brackets are HTML. Any others are a blank or a letter, as in `<Name>` and `Party <A>`.

use rustc_hash::{FxHashMap, FxHashSet};

const TAGS: &str = "a abbr b big blockquote br center cite code dd del details div dl dt em font h1 h2 h3 h4 h5 h6 hr i \
                    img ins kbd li mark ol p pre s small span strike strong sub summary sup table tbody td tfoot th \
                    thead tr tt u ul";
/// These need no end inside a list or a table.
const MEMBERS: [&str; 9] = ["li", "dd", "dt", "td", "th", "tr", "tbody", "thead", "tfoot"];
const GROUPS: [&str; 4] = ["ol", "ul", "dl", "table"];

/// The name of what is spelt like a tag.
pub fn known(tag: &str) -> Option<&'static str> {
    let inside = tag.trim_matches(['<', '/', '>', ' ']);
    let (name, attributes) = inside.split_once(' ').unwrap_or((inside, "="));
    let is_plain = name == name.to_lowercase() || name == name.to_uppercase();
    TAGS.split(' ').find(|known| is_plain && known.eq_ignore_ascii_case(name) && attributes.contains('='))
}

/// The first bytes of the tags that lack their partner, and so are text.
pub fn lone(text: &str) -> FxHashSet<usize> {
    let (mut lone, mut open) = (FxHashSet::default(), FxHashMap::<_, Vec<usize>>::default());
    for start in memchr::memchr_iter(b'<', text.as_bytes()) {
        let Some(len) = memchr::memchr3(b'<', b'>', b'\n', &text.as_bytes()[start + 1..]) else { break };
        let (before, tag, after) = (&text[..start], &text[start..start + len + 2], &text[start + len + 2..]);
        let Some(name) = known(tag).filter(|_| tag.ends_with('>') && !before.ends_with('\\')) else { continue };
        let is_upper = tag.trim_start_matches(['<', '/']).starts_with(char::is_uppercase);
        let is_in_group = || GROUPS.iter().any(|&it| open.get(&(it, is_upper)).is_some_and(|it| !it.is_empty()));
        let is_among_words = before.ends_with(' ') && !after.starts_with(['\n', '\r']) || after.starts_with([',', '.']);
        let is_text = match name {
            _ if tag.ends_with("/>") => false,
            "br" => is_upper && is_among_words,
            "hr" => is_among_words || before.ends_with(' '),
            "img" => !tag.contains('='),
            _ if MEMBERS.contains(&name) && is_in_group() => false,
            _ if tag.starts_with("</") => {
                open.entry((name, is_upper)).or_default().pop().map(|partner| lone.remove(&partner)).is_none()
            }
            _ => {
                open.entry((name, is_upper)).or_default().push(start);
                true
            }
        };
        lone.extend(is_text.then_some(start));
    }
    lone
}
