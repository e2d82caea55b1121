//! Printing for people. Whatever a user wrote passes through `block` or `line`, so it cannot steer the terminal.

use std::fmt::{Arguments, Display, Write};
use std::io::{self, Write as _};
use std::sync::OnceLock;

use anstyle::{AnsiColor, Style};
use unicode_width::UnicodeWidthStr;

pub const STRONG: Style = Style::new().bold();
pub const FAINT: Style = Style::new().dimmed();
pub const GOOD: Style = AnsiColor::Green.on_default();
pub const NOTICE: Style = AnsiColor::Yellow.on_default();
pub const BAD: Style = AnsiColor::Red.on_default().bold();
const REMOVED: Style = AnsiColor::Red.on_default().strikethrough();
const INSERTED: Style = AnsiColor::Blue.on_default().underline();

/// Like `println!`, but through `write`.
macro_rules! say {
    () => {
        $crate::terminal::write(format_args!("\n"))
    };
    ($($argument:tt)*) => {
        $crate::terminal::write(format_args!("{}\n", format_args!($($argument)*)))
    };
}

/// Like `eprintln!`, but a failure to write is ignored, since there is nowhere left to tell of it.
macro_rules! tell {
    ($($argument:tt)*) => {{
        use std::io::Write as _;
        _ = writeln!(anstream::stderr(), $($argument)*);
    }};
}
pub(crate) use {say, tell};

static OUTPUT_FAILURE: OnceLock<io::Error> = OnceLock::new();

/// Drops colour where the output is not a terminal. After a failure it writes no more, and the command finishes its work.
pub fn write(text: Arguments) {
    let mut output = anstream::stdout().lock();
    if OUTPUT_FAILURE.get().is_none()
        && let Err(error) = output.write_fmt(text).and_then(|()| output.flush())
    {
        OUTPUT_FAILURE.set(error).ok();
    }
}

/// Why some output is missing, unless its reader only wanted no more.
pub fn output_failure() -> Option<&'static io::Error> {
    OUTPUT_FAILURE.get().filter(|error| error.kind() != io::ErrorKind::BrokenPipe)
}

pub fn paint(style: Style, text: impl Display) -> String {
    format!("{style}{text}{style:#}")
}

/// Control characters move the cursor or start escape sequences; bidirectional overrides reorder what follows.
fn steers(c: char) -> bool {
    c.is_control() || matches!(c, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

/// A user's text with its line breaks and tabs, and every other control character spelled out.
pub fn block(text: &str) -> String {
    let mut shown = String::with_capacity(text.len());
    for (at, c) in text.char_indices() {
        if steers(c) && !matches!(c, '\n' | '\t') && !text[at..].starts_with("\r\n") {
            shown.extend(c.escape_default());
        } else {
            shown.push(c);
        }
    }
    shown
}

/// A user's text on one line.
pub fn line(text: &str) -> String {
    block(text).replace('\r', "").replace('\n', "⏎").replace('\t', " ")
}

/// A user's text on one line, with its middle left out if it is longer than `most` characters.
pub fn brief(text: &str, most: usize) -> String {
    let count = text.chars().count();
    if count <= most {
        return line(text);
    }
    let start: String = text.chars().take(most * 2 / 3).collect();
    let end: String = text.chars().skip(count - most / 3).collect();
    format!("{}…{}", line(&start), line(&end))
}

/// Old words struck in red and new ones underlined in blue. The brackets keep them apart without colour.
pub fn redline(old: &str, new: &str) -> String {
    let mut marked = String::new();
    if !old.is_empty() {
        marked += &paint(REMOVED, format_args!("[-{}-]", line(old)));
    }
    if !new.is_empty() {
        marked += &paint(INSERTED, format_args!("{{+{}+}}", line(new)));
    }
    marked
}

/// JSON whose strings hold no character that could steer a terminal. It parses to the same value.
pub fn json(value: &impl serde::Serialize) -> String {
    let plain = serde_json::to_string_pretty(value).expect("replies are plain data");
    let mut shown = String::with_capacity(plain.len());
    for c in plain.chars() {
        if steers(c) && c != '\n' {
            write!(shown, "\\u{:04x}", c as u32).expect("a string takes any text");
        } else {
            shown.push(c);
        }
    }
    shown
}

/// `1 edit`, `2,000 edits`.
pub fn count(number: impl TryInto<u64>, noun: &str) -> String {
    let number = number.try_into().unwrap_or(u64::MAX);
    format!("{} {noun}{}", grouped(number), if number == 1 { "" } else { "s" })
}

pub fn grouped(number: u64) -> String {
    match number {
        ..1000 => number.to_string(),
        _ => format!("{},{:03}", grouped(number / 1000), number % 1000),
    }
}

/// Milliseconds since 1970, in local time.
pub fn time(ms: u64) -> String {
    let instant = jiff::Timestamp::from_millisecond(ms as i64).unwrap_or_default();
    instant.to_zoned_datetime(jiff::tz::TimeZone::system()).strftime("%Y-%m-%d %H:%M").to_string()
}

/// Prints cells that are already safe to show, in aligned columns under a header.
pub fn table<const N: usize>(header: [&str; N], rows: impl IntoIterator<Item = [String; N]>) {
    let width = |cell: &str| anstream::adapter::strip_str(cell).map(UnicodeWidthStr::width).sum::<usize>();
    let rows: Vec<_> = std::iter::once(header.map(|name| paint(STRONG, name))).chain(rows).collect();
    let widths: [usize; N] =
        std::array::from_fn(|column| rows.iter().map(|row| width(&row[column])).max().unwrap_or(0));
    for row in rows {
        let cells = row.iter().zip(widths).map(|(cell, wide)| format!("{cell}{}", " ".repeat(wide - width(cell))));
        say!("{}", cells.collect::<Vec<_>>().join("  ").trim_end());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOSTILE: &str = "a\x1b]0;title\x07b\u{9b}2J\rc\u{202e}d\r\ne";

    #[test]
    fn escapes_are_spelled_out() {
        assert_eq!(block(HOSTILE), "a\\u{1b}]0;title\\u{7}b\\u{9b}2J\\rc\\u{202e}d\r\ne");
        assert_eq!(line("one\r\ntwo\tthree"), "one⏎two three");
    }

    #[test]
    fn json_is_safe_and_means_the_same() {
        let shown = json(&HOSTILE);
        assert!(!shown.contains(steers));
        assert_eq!(serde_json::from_str::<String>(&shown).unwrap(), HOSTILE);
    }

    #[test]
    fn long_text_loses_its_middle() {
        assert_eq!(brief("0123456789", 6), "0123…89");
        assert_eq!(count(1_002_003, "edit"), "1,002,003 edits");
    }
}
