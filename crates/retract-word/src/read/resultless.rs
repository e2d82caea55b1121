//! The fields that store no result, because Word draws them from their codes (ISO 29500-1, 17.16.5).

use super::symbols;
use crate::codes::Code;

/// Fields of equations nest no deeper.
const DEEPEST: usize = 20;

const STAND_INS: [(&str, &str); 5] =
    [("PAGE", "[page]"), ("NUMPAGES", "[pages]"), ("SECTIONPAGES", "[pages]"), ("DATE", "[date]"), ("TIME", "[time]")];

/// `None` if a field shows what it has `stored`.
pub fn shown(code: &str, stored: &str) -> Option<String> {
    let code = Code::of(Some(code).filter(|_| stored.is_empty())?);
    match &code.kind()[..] {
        "SYMBOL" => symbol(&code),
        "MACROBUTTON" | "GOTOBUTTON" => Some(code.after(2).trim().to_owned()),
        "EQ" => Some(equation(&mut code.after(1).trim(), 0)),
        kind => STAND_INS.iter().find(|it| it.0 == kind).map(|it| it.1.to_owned()),
    }
}

/// Whether what a field shows only stands for something that Word works out.
pub fn is_stand_in(shown: &str) -> bool {
    STAND_INS.iter().any(|it| it.1 == shown)
}

/// Words with a guide to their pronunciation.
pub fn guided(base: &str, guide: &str) -> String {
    if guide.is_empty() { base.to_owned() } else { format!("{base}({guide})") }
}

fn symbol(code: &Code) -> Option<String> {
    let (own, font) = (code.word(1), code.switch("\\f").unwrap_or_default());
    let number = match own.strip_prefix("0x").or(own.strip_prefix("0X")) {
        Some(hex) => u32::from_str_radix(hex, 16).ok()?,
        None => own.parse().ok().or(own.chars().next().map(u32::from))?,
    };
    // These are Windows-1252's, where that is not Unicode.
    let western = "€ ‚ƒ„…†‡ˆ‰Š‹Œ Ž  ‘’“”•–—˜™š›œ žŸ".chars().nth(number.wrapping_sub(0x80) as usize);
    Some(western.filter(|_| !symbols::is_symbol_font(font)).map_or_else(|| symbols::shown(font, number), String::from))
}

/// Takes an `EQ` field's code up to the end of an argument (ISO 29500-4, 14.10.4.6).
fn equation(rest: &mut &str, depth: usize) -> String {
    let (mut out, mut open) = (String::new(), 0usize);
    while let Some(c) = rest.chars().next().filter(|c| depth == 0 || open > 0 || !",;)".contains(*c)) {
        *rest = &rest[c.len_utf8()..];
        match rest.chars().next().filter(|_| c == '\\') {
            Some('*') => *rest = &rest[rest[1..].find('\\').map_or(rest.len(), |at| at + 1)..],
            Some(kind) if kind.is_ascii_alphabetic() && depth < DEEPEST => {
                let own = built(rest, depth + 1);
                out.extend((out.ends_with(char::is_numeric) && own.starts_with(char::is_numeric)).then_some(' '));
                out += &own;
                out.extend((own.ends_with(char::is_numeric) && rest.starts_with(char::is_numeric)).then_some(' '));
            }
            Some(escaped) => {
                out.push(escaped);
                *rest = &rest[escaped.len_utf8()..];
            }
            None => {
                open = (open + usize::from(c == '(')).saturating_sub(usize::from(c == ')'));
                out.push(c);
            }
        }
    }
    out
}

/// Takes an instruction such as `f(1,2)` or `b\bc\[(x)`.
fn built(rest: &mut &str, depth: usize) -> String {
    // A bracket that is an option's value has a backslash.
    let end = rest.match_indices('(').map(|it| it.0).find(|&at| !rest[..at].ends_with('\\')).unwrap_or(rest.len());
    let (head, mut parts) = (rest[..end].to_ascii_lowercase(), Vec::new());
    *rest = &rest[end..];
    while let Some(next) = rest.strip_prefix(if parts.is_empty() { &['('][..] } else { &[',', ';'] }) {
        *rest = next;
        parts.push(equation(rest, depth));
    }
    *rest = rest.strip_prefix(')').unwrap_or(rest);
    let sign = |option: &str| head.split_once(option).and_then(|(_, after)| after.chars().next());
    let grouped = |part: &String| super::math::grouped(part.clone());
    match (head.as_bytes()[0], &parts[..]) {
        (b'f', [above, below]) => format!("{}/{}", grouped(above), grouped(below)),
        (b'r', [inner]) => format!("√{}", grouped(inner)),
        (b'r', [degree, inner]) if degree.is_empty() => format!("√{}", grouped(inner)),
        (b'r', [degree, inner]) => format!("√[{degree}]{}", grouped(inner)),
        (b's', [inner]) => format!("{}{}", if head.contains("\\do") { '_' } else { '^' }, grouped(inner)),
        (b'i', [from, to, inner]) => {
            let named = [("\\su", '∑'), ("\\pr", '∏')].into_iter().find(|it| head.contains(it.0)).map(|it| it.1);
            format!("{}_{}^{} {inner}", named.or(sign("c\\")).unwrap_or('∫'), grouped(from), grouped(to))
        }
        (b'b', _) => {
            let (both, has_sides) = (sign("bc\\"), head.contains("c\\"));
            let closing = |c| {
                [('(', ')'), ('[', ']'), ('{', '}'), ('<', '>')].into_iter().find(|it| it.0 == c).map_or(c, |it| it.1)
            };
            let sides = if has_sides {
                [sign("lc\\").or(both), sign("rc\\").or(both.map(closing))]
            } else {
                [Some('('), Some(')')]
            };
            sides[0].into_iter().chain(parts.join(",").chars()).chain(sides[1]).collect()
        }
        (b'o', [guide, base]) if let Some(guide) = guide.strip_prefix('^') => {
            guided(base, guide.trim_matches(['(', ')']))
        }
        (b'o', _) => parts.concat(),
        _ => parts.join(", "),
    }
}
