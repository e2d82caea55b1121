//! The other side rejects an agent's change of a Markdown document, and we then take the agent back.

use super::*;

const CLAUSES: [(&str, &str); 4] = [
    ("Fees", "Buyer pays within 30 days."),
    ("Cap", "Seller is not liable for lost profits."),
    ("Term", "Either party may end this."),
    ("Law", "The law is English."),
];

/// A redline after Reject All. Only whole paragraphs have tracked marks.
fn rejected(redline: &File) -> File {
    let without = |xml: &str, open: &str, close: &str| {
        let mut parts = xml.split(open);
        String::from_iter(parts.next().into_iter().chain(parts.map(|it| it.split_once(close).unwrap().1)))
    };
    let paragraph = |xml: &str| {
        let mark = xml.split_once("</w:pPr>").map_or("", |it| it.0);
        let own = xml[mark.len()..].replace("</w:del>", "").replace("w:delText", "w:t");
        let start =
            if mark.contains("<w:ins ") { xml[..xml.rfind("<w:p>").unwrap()].to_owned() } else { String::new() };
        match mark.contains("<w:ins ") {
            true => start,
            false => without(&(mark.to_owned() + &without(&own, "<w:ins ", "</w:ins>")), "<w:del ", ">"),
        }
    };
    let main = redline.text(MAIN).split_inclusive("</w:p>").map(paragraph).collect::<String>();
    redline.clone().with(MAIN, main)
}

#[test]
fn a_rejected_clause_returns_once_and_with_its_marks() {
    let cluster = Cluster::start(3);
    let layouts: [fn(usize, &str, &str) -> String; 3] = [
        |n, _, words| format!("{n}. {words}\n"),
        |n, title, words| format!("{n}. **{title}.** {words}\n\n"),
        |n, title, words| format!("## {n}. {title}\n\n{words}\n\n"),
    ];
    let edits = [json!({"clause": "2", "text": ""}), json!({"move": {"clause": "2"}, "after": {"clause": "3"}})];
    for (layout, edit) in layouts.iter().flat_map(|layout| edits.iter().map(move |edit| (layout, edit))) {
        for (renumber, is_answered) in [(false, false), (true, false), (true, true)] {
            let text = String::from_iter(CLAUSES.iter().zip(1..).map(|((title, words), n)| layout(n, title, words)));
            let client = cluster.person(0, "Ada");
            let created = client.post("/v1/docs", json!({"title": "Terms", "text": text})).status(201);
            let ada = Desk { client, doc: format!("/v1/docs/{}", string(&created["id"])) };
            ada.export(json!({"to": "Acme"}));
            let (own, base) = (ada.client.open_run(&ada.doc), ada.client.version(&ada.doc));
            ada.post("edits", json!({"run": own, "base": base, "edits": [edit], "renumber": renumber})).ok();
            ada.post(&format!("runs/{own}/close"), json!({})).ok();
            let (mut reply, mut wanted) = (rejected(&ada.export(json!({"to": "Acme", "since": "sent"}))), text);
            if is_answered {
                let tracked = format!(r#"</w:t></w:r>{}<w:r><w:t xml:space="preserve">English"#, ins("Kim", "not "));
                (reply, wanted) = (reply.replace(MAIN, "English", &tracked), wanted.replace("English", "not English"));
            }
            let taken = ada.post("imports", json!({"docx": encoded(&reply), "from": "Acme"})).status(201);
            assert_eq!((list(&taken["runs"]).len(), &taken["not_applied"]), (1 + usize::from(is_answered), &json!([])));
            assert_eq!(ada.get("")["text"], wanted, "{edit}");
            ada.revert(&own);
            assert_eq!(ada.get("")["text"], wanted, "{edit}");
        }
    }
}
