//! Words with escaped signs are found as the editor shows them, and as they are stored.

use retract_prose::{QuoteError, apply, replace_quote, search};

fn replaced(text: &str, quote: &str, replacement: &str) -> Result<String, QuoteError> {
    replace_quote(text, quote, replacement, None).map(|steps| apply(text, &steps))
}

/// As stored, and as shown.
const WORDS: [[&str; 2]; 7] = [
    [r"\*net\*", "*net*"],
    [r"\*\*all\*\*", "**all**"],
    [r"\_draft\_", "_draft_"],
    [r"\`code\`", "`code`"],
    [r"C:\\\*.doc", r"C:\*.doc"],
    [r"C:\\*.doc", r"C:\*.doc"],
    [r"\\\\server\share", r"\\server\share"],
];

#[test]
fn escaped_signs_are_found_either_way_and_stay_escaped() {
    for [stored, shown] in WORDS {
        let text = format!("The Fee is {stored} per month.\n");
        for spelt in [stored, shown] {
            assert_eq!(search(&text, &format!("fee is {spelt} per"), 9).total, 1, "{spelt}");
            assert_eq!(search(&text, spelt, 9).total, 1, "{spelt}");
            let changed = replaced(&text, &format!("Fee is {spelt}"), &format!("Price is {spelt}"));
            assert_eq!(changed, Ok(format!("The Price is {stored} per month.\n")));
            let changed = replaced(&text, &format!("{spelt} per month"), &format!("{spelt} per year"));
            assert_eq!(changed, Ok(format!("The Fee is {stored} per year.\n")));
            assert_eq!(replaced(&text, spelt, "due").as_deref(), Ok("The Fee is due per month.\n"), "{spelt}");
        }
    }
}

#[test]
fn a_quote_that_fits_both_signs_and_emphasis_is_asked_about() {
    let text = r"The Fee is *net* here. The Fee is \*net\* there.";
    assert!(matches!(replaced(text, "Fee is *net*", "Fee is due"), Err(QuoteError::Ambiguous { count: 2, .. })));
    let changed = replaced(text, "*net* there", "*gross* there");
    assert_eq!(changed.as_deref(), Ok(r"The Fee is *net* here. The Fee is \*gross\* there."));
}
