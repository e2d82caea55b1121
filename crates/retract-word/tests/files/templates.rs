//! What filling in a template does to its highlights and its citations.

use retract_word::{WarningKind, compare, open};

use crate::build::*;
use crate::drafting::Draft;

fn lit(words: &str) -> String {
    styled(r#"<w:b/><w:highlight w:val="yellow"/>"#, words)
}

fn highlighted(draft: &Draft) -> String {
    let formats = draft.paragraphs().into_iter().flat_map(|it| it.formats).filter(|it| it.highlighted);
    formats.flat_map(|it| &draft.chars[it.at as usize..][..it.len as usize]).map(|it| it.0).collect()
}

#[test]
fn a_filled_placeholder_loses_its_highlight_and_any_other_shows() {
    let cases = [
        (lit("{terms}"), "{terms}", "Net 30", ""),
        (lit("[Company name]"), "[Company name]", "Acme", ""),
        (run("On [") + &lit("date") + &run("]."), "[date]", "1 May", ""),
        (lit("____"), "____", "Ada", ""),
        (lit("[Pay [sum] now]"), "[Pay ", "Send ", "[sum]"),
        (lit("[a] or [b]"), "[a]", "Acme", " or [b]"),
        (lit("[30 days]"), "30", "45", "[45 days]"),
        (lit("Check 30 days"), "30", "45", "Check 45 days"),
    ];
    for (content, old, new, left) in cases {
        let base = Draft::of(&File::new(&p(&content)));
        let now = base.clone().replace(old, new);
        assert_eq!(highlighted(&now), left, "in the editor");
        for file in [now.clean(), now.redline(&base, "Ann")] {
            let sent = Draft::read(&file);
            assert_eq!((highlighted(&sent), sent.text()), (left.to_owned(), now.text()));
            assert!(old == "[date]" || sent.paragraphs()[0].formats.iter().all(|it| it.bold));
            let reply = compare(&now.opened.map, &now.state(), &open(&file).unwrap());
            assert!(reply.changes.is_empty() && reply.not_applied.is_empty(), "{:?}", reply.not_applied);
        }
    }
}

#[test]
fn a_highlight_that_an_earlier_release_sent_is_no_change_of_theirs() {
    let now = Draft::of(&File::new(&p(&lit("[Amount]")))).replace("[Amount]", "$500");
    let (mut state, returned) = (now.state(), open(&File::new(&p(&lit("$500"))).pack()).unwrap());
    assert_eq!(compare(&now.opened.map, &state, &returned).not_applied.len(), 1);
    state.keeps_highlights = true;
    assert_eq!(compare(&now.opened.map, &state, &returned).not_applied, []);
}

#[test]
fn a_citation_does_not_mean_a_step_of_the_help_page() {
    let draft = |citation: &str| {
        let body = [item(2, 0, "Read."), item(2, 0, "Sign."), item(1, 0, "Fees are due."), item(1, 0, citation)];
        let lists =
            levels(0, &[("decimal", "%1.")]) + &levels(1, &[("decimal", "%1.")]) + &list(1, 0, "") + &list(2, 1, "");
        Draft::of(&File::new(&body.concat()).part("numbering", &lists))
    };
    let own = draft("Section 2 survives.");
    assert_eq!(own.clone().replace("Read.\nSign.\n", "").warnings(), []);
    assert_eq!(own.clone().replace("Read.\n", "").warnings(), []);
    assert_eq!(own.replace("Fees are due.\n", "").warnings(), [WarningKind::TypedReference]);
    assert_eq!(draft("See item 2 of Schedule A.").replace("Sign.\n", "").warnings(), [WarningKind::TypedReference]);
}

#[test]
#[should_panic = "its highlight goes untracked"]
fn a_redline_keeps_or_tracks_the_highlight_of_what_is_left_of_a_placeholder() {
    let base = Draft::of(&File::new(&p(&lit("[Acme name]"))));
    let redline = base.clone().replace("[", "").replace("name]", "Ltd").redline(&base, "Ann");
    let is_tracked = File::unpack(&redline).text("word/document.xml").contains("rPrChange");
    assert!(is_tracked || highlighted(&Draft::read(&redline)).contains("Acme"), "its highlight goes untracked");
}
