//! The fonts whose codes are not Unicode's.

/// Stretches of a font, each with its first code.
type Font = &'static [(u32, &'static str)];

const SYMBOL: Font = &[
    (0x21, "!∀#∃%&∋()∗+,−./0123456789:;<=>?≅ΑΒΧΔΕΦΓΗΙϑΚΛΜΝΟΠΘΡΣΤΥςΩΞΨΖ[∴]⊥_‾αβχδεφγηιϕκλμνοπθρστυϖωξψζ{|}∼"),
    (0xa0, "€ϒ′≤⁄∞ƒ♣♦♥♠↔←↑→↓°±″≥×∝∂•÷≠≡≈…⏐⎯↵ℵℑℜ℘⊗⊕∅∩∪⊃⊇⊄⊂⊆∈∉∠∇®©™∏√⋅¬∧∨⇔⇐⇑⇒⇓◊⟨®©™∑"),
    (0xf1, "⟩∫"),
];
/// Of these, only the boxes, ticks, bullets, arrows and numbers.
const WINGDINGS: Font = &[
    (0x6c, "●❍■☐☐☐☐⬧⧫◆❖⬥☒"),
    (0x80, "⓪①②③④⑤⑥⑦⑧⑨⑩⓿❶❷❸❹❺❻❼❽❾❿"),
    (0x9e, "·•▪○"),
    (0xa7, "▪☐"),
    (0xd8, "➢"),
    (0xdf, "←→↑↓↖↗↙↘←→↑↓"),
    (0xfb, "✗✓☒☑"),
];
const WINGDINGS_2: Font = &[(0x4f, "✗✓☒☑☒☒"), (0x69, "⓪①②③④⑤⑥⑦⑧⑨⑩⓿❶❷❸❹❺❻❼❽❾❿"), (0x97, "•●○"), (0xa1, "▪■☐")];

fn font(name: &str) -> Option<Font> {
    match &name.trim().to_lowercase()[..] {
        "symbol" => Some(SYMBOL),
        "wingdings" => Some(WINGDINGS),
        "wingdings 2" => Some(WINGDINGS_2),
        "wingdings 3" | "webdings" | "marlett" | "mt extra" | "monotype sorts" | "zapfdingbats" => Some(&[]),
        other => other.starts_with("wp ").then_some(&[]),
    }
}

pub fn is_symbol_font(name: &str) -> bool {
    font(name).is_some()
}

/// What a code shows in a font. One that is not known is named, since a guess could change a contract's meaning.
pub fn shown(name: &str, code: u32) -> String {
    let own = if (0xf000..=0xf0ff).contains(&code) { code & 0xff } else { code };
    let find = |font: Font| font.iter().find_map(|(first, chars)| chars.chars().nth(own.checked_sub(*first)? as usize));
    let known = match font(name) {
        _ if own == 0x20 || own > 0xff => char::from_u32(own),
        Some(font) => find(font),
        None => char::from_u32(code).filter(|c| own == code && !c.is_control()),
    };
    known.map_or_else(|| format!("[{name:.40} {own:02X}]"), String::from)
}

/// A symbol whose font is not kept, as a list's bullet. Stored maps depend on this table.
pub fn bullet(c: char) -> char {
    match c {
        '\u{f0a8}' | '\u{f06f}' | '\u{f071}' | '\u{f072}' => '☐',
        '\u{f0fd}' | '\u{f078}' => '☒',
        '\u{f0fe}' => '☑',
        '\u{f0fc}' => '✓',
        '\u{f0a7}' => '▪',
        '\u{f0d8}' => '➢',
        '\u{f0b0}' => '°',
        '\u{f0b1}' => '±',
        '\u{f0a3}' => '≤',
        '\u{f0b3}' => '≥',
        '\u{f0b4}' => '×',
        '\u{f0b8}' => '÷',
        '\u{f02d}' => '−',
        '\u{f0d2}' | '\u{f0e2}' => '®',
        '\u{f0d3}' | '\u{f0e3}' => '©',
        '\u{f0d4}' | '\u{f0e4}' => '™',
        '\u{f000}'..='\u{f0ff}' => '•',
        _ => c,
    }
}
