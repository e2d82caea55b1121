//! Random documents with all that a contract can hold.

use fastrand::Rng;

use super::build::*;

struct Maker<'a> {
    rng: &'a mut Rng,
    words: usize,
    notes: Vec<String>,
    bookmarks: usize,
}

impl Maker<'_> {
    /// No word is used twice.
    fn words(&mut self) -> String {
        let first = self.words;
        self.words += self.rng.usize(1..5);
        (first..self.words).map(|number| format!("w{number} ")).collect()
    }

    fn inline(&mut self) -> String {
        let words = self.words();
        match self.rng.u8(..26) {
            0 | 1 => styled("<w:b/>", &words),
            2 => styled("<w:i/>", &words) + "<w:r><w:tab/><w:t>a&amp;b</w:t><w:noBreakHyphen/><w:br/></w:r>",
            3 => hyperlink("site", &words),
            4 => field(r#"HYPERLINK "https://example.com/""#, &words),
            5 => control(&format!(r#"<w:id w:val="{}"/><w:showingPlcHdr/>"#, self.words), &self.inline()),
            6 => image("logo"),
            7 => text_box(&p(&words)),
            8 | 9 => {
                self.bookmarks += 1;
                marked(self.bookmarks, &self.inline())
            }
            10 => field(&format!(r"REF _Ref{} \r \h", self.rng.usize(1..5)), "9.9"),
            11 => format!(r#"<w:fldSimple w:instr="PAGE">{}</w:fldSimple>"#, run("1")),
            12 => {
                self.notes.push(note(self.notes.len() + 1, &words));
                noted(self.notes.len())
            }
            13 => ins("Ida", &words),
            14 => del("Dan", &words),
            15 => "<m:oMath><m:r><m:t>x=1</m:t></m:r></m:oMath>".to_owned(),
            _ => run(&words),
        }
    }

    fn blocks(&mut self, most: usize, depth: u32) -> String {
        let mut blocks = String::from_iter((0..self.rng.usize(..most)).map(|_| self.block(depth)));
        blocks += &p(&self.words());
        blocks
    }

    fn block(&mut self, depth: u32) -> String {
        let kind = self.rng.u8(..16);
        let content =
            String::from_iter((0..self.rng.usize(..4)).filter(|_| kind > 2 || depth > 1).map(|_| self.inline()));
        match kind {
            0 | 1 if depth < 2 => {
                let rows =
                    (0..self.rng.usize(1..4)).map(|_| row(&[self.blocks(2, depth + 1), self.blocks(2, depth + 1)]));
                table(&Vec::from_iter(rows))
            }
            2 if depth < 2 => control("", &self.blocks(3, depth + 1)),
            3 => p(&(content + &field_start("TOC") + &run(&self.words()))) + &p(&self.words()) + &p(&sign("end")),
            4 if depth == 0 => p_with("<w:sectPr/>", &content),
            5 => p_tracked(["ins", "del"][self.rng.usize(..2)], "Ida", &content),
            6..11 => item(1, self.rng.u32(..3), &content),
            _ => p(&content),
        }
    }
}

pub fn contract(rng: &mut Rng) -> File {
    let mut maker = Maker { rng, words: 0, notes: Vec::new(), bookmarks: 0 };
    let body = maker.blocks(16, 0) + r#"<w:sectPr><w:headerReference w:type="default" r:id="header1"/></w:sectPr>"#;
    let separator = r#"<w:footnote w:type="separator" w:id="0"><w:p><w:r><w:separator/></w:r></w:p></w:footnote>"#;
    File::new(&body)
        .part("numbering", &clauses())
        .part("footnotes", &(separator.to_owned() + &maker.notes.concat()))
        .part("header1", &p(&(run(&maker.words()) + &image("site"))))
        .link("document", "site", "hyperlink", "https://example.com/")
        .link("document", "logo", "image", "media/logo.png")
        .link("header1", "site", "image", "media/seal.png")
        .with("word/media/logo.png", "logo")
        .with("word/media/seal.png", "seal")
}
