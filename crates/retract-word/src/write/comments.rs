//! The parts that hold comments.

use crate::Thread;
use crate::xml::{DECLARATION, W, escaped};

const MC: &str = "xmlns:mc=\"http://schemas.openxmlformats.org/markup-compatibility/2006\"";
const W14: &str = "xmlns:w14=\"http://schemas.microsoft.com/office/word/2010/wordml\" mc:Ignorable=\"w14\"";
const W15: &str = "xmlns:w15=\"http://schemas.microsoft.com/office/word/2012/wordml\" mc:Ignorable=\"w15\"";

/// A comment is known to its replies by the ID of its last paragraph. Word draws those at random, below 2³¹.
fn paragraph_id(comment: usize) -> String {
    format!("{:08X}", 0x7e00_0000 + comment)
}

/// `comments.xml` and `commentsExtended.xml`, with the comments numbered from 0 on.
pub fn parts(threads: &[&Thread]) -> [String; 2] {
    let mut comments = format!("{DECLARATION}<w:comments xmlns:w=\"{W}\" {MC} {W14}>");
    let (mut extended, mut first) = (format!("{DECLARATION}<w15:commentsEx {MC} {W15}>"), 0);
    for thread in threads {
        for (id, comment) in (first..).zip(&thread.comments) {
            comments += &format!("<w:comment w:id=\"{id}\"{}>", comment.author.attributes("w"));
            let (mut lines, mut sign) = (comment.text.split('\n').peekable(), "<w:r><w:annotationRef/></w:r>");
            while let Some(line) = lines.next() {
                let named = lines.peek().is_none().then(|| format!(" w14:paraId=\"{}\"", paragraph_id(id)));
                let (named, sign) = (named.unwrap_or_default(), std::mem::take(&mut sign));
                let words = escaped(line.trim_end_matches('\r'));
                comments += &format!("<w:p{named}>{sign}<w:r><w:t xml:space=\"preserve\">{words}</w:t></w:r></w:p>");
            }
            comments += "</w:comment>";
            let parent = (id > first).then(|| format!(" w15:paraIdParent=\"{}\"", paragraph_id(first)));
            let (own, parent, done) = (paragraph_id(id), parent.unwrap_or_default(), u8::from(thread.resolved));
            extended += &format!("<w15:commentEx w15:paraId=\"{own}\"{parent} w15:done=\"{done}\"/>");
        }
        first += thread.comments.len();
    }
    [comments + "</w:comments>", extended + "</w15:commentsEx>"]
}
