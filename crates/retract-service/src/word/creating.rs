//! A new document from a Word file.

use std::sync::Arc;

use retract_api::{CreateDoc, FileWarning};
use retract_sync::{DocId, NewDocument, Writer};
use retract_text::{Change, Document, Key, Signature, Version};
use retract_word::{Bulk, Opened, Source, Thread};

use super::outside::{Hand, Scribe, Stretch};
use crate::attributes::to_value;
use crate::docs::check_wide_rows;
use crate::failure::{Failure, Result};
use crate::schedule::room::reserve;
use crate::versions::{Named, RECEIVED};
use crate::{comments, files};

/// A file that has been read.
pub struct Incoming {
    file: Vec<u8>,
    opened: Opened,
    /// Its map and its comments as they are stored.
    stored: (Vec<u8>, Vec<Thread>),
    bulk: Bulk,
    from: Option<String>,
    /// Tells it from any other file, and from any text.
    pub digest: String,
}

impl Incoming {
    /// Takes the Word file out of a request, if it has one, and gives the work of reading that.
    pub fn take(request: &mut CreateDoc) -> Result<Option<impl FnOnce() -> Result<Self> + Clone + use<>>> {
        let given = [!request.text.is_empty(), request.file.is_some(), request.docx.is_some()];
        if given.into_iter().filter(|&is_given| is_given).count() > 1 {
            return Err(Failure::bad("send one of `text`, `file` and `docx`, not both"));
        }
        if let Some(file) = request.file.take_if(|file| files::is_word(file)) {
            if request.title.is_empty() {
                request.title = files::title_of("", &file.name);
            }
            request.docx = Some(file.data);
        }
        let from = request.from.take();
        from.iter().try_for_each(|from| super::check_party("from", from))?;
        let Some(docx) = request.docx.take().map(Arc::new) else {
            return from.map_or(Ok(None), |_| Err(Failure::bad("`from` says who sent a Word file, and this is none")));
        };
        Ok(Some(move || {
            let file = super::decode(&docx)?;
            reserve(Bulk::of_file(&file)?.to_open())?;
            let (stored, opened) = (retract_word::to_store(&file)?, retract_word::open(&file)?);
            check_wide_rows(opened.pieces.iter().map(|piece| &piece.text[..]))?;
            Ok(Self {
                digest: format!("\0{} {from:?}", blake3::hash(&file)),
                bulk: Bulk::of_opened(&opened),
                file,
                opened,
                stored,
                from,
            })
        }))
    }

    /// The memory that it holds.
    pub fn bytes(&self) -> usize {
        self.file.len() + self.stored.0.len() + self.bulk.to_keep()
    }

    /// The characters of its text with every change accepted, and what to warn of.
    pub fn summary(&self) -> (usize, Vec<FileWarning>) {
        let shown = self.opened.pieces.iter().filter(|piece| piece.track.deleted.is_none());
        (shown.map(|piece| piece.atoms.len()).sum(), super::warnings(self.opened.warnings.clone(), Some))
    }

    /// The import, and the runs and comments on top of it. Those are the same on every peer, release and try. What
    /// a release adds to them comes last.
    pub fn changes(
        &self,
        content: &NewDocument,
        doc: DocId,
        writer: &Writer,
        key: Option<Key>,
    ) -> Result<Arc<[Change]>> {
        let ((map, threads), request, mut document) =
            (&self.stored, (content, doc, writer, key), Document::for_import());
        let (mut scribe, version) = self.write_runs(&mut document, [&self.file, map], request)?;
        let written = scribe.comments((&version, scribe.document.size().chars), threads, self.from.as_deref())?;
        if self.from.is_some() {
            let named = Named { version: version.to_string(), to: None, from: self.from.clone() };
            scribe.record(&[(RECEIVED, &to_value(&named))], None)?;
        }
        let [stored, read] = [threads, &self.opened.threads].map(|all| all.iter().flat_map(|it| &it.comments));
        for (run, (_, comment)) in
            written.added.into_iter().zip(stored.zip(read)).filter(|(_, (stored, read))| stored != read)
        {
            scribe.record(&[(&comments::attribute(run, comments::WORDS), &comment.text)], None)?;
        }
        if !self.opened.authors.is_empty() {
            let mut twin = Document::new();
            self.write_runs(&mut twin, [&[], &[]], request)?;
            scribe.changes.extend(scribe.document.adopt_claims(&twin)?);
        }
        super::imports::check_bulk(&scribe.changes)?;
        Ok(scribe.changes.into())
    }

    /// Writes the import and the runs into an empty document, and gives the version with them.
    fn write_runs<'a>(
        &self,
        document: &'a mut Document,
        attachment: [&[u8]; 2],
        (content, doc, writer, key): (&NewDocument, DocId, &Writer, Option<Key>),
    ) -> Result<(Scribe<'a>, Version)> {
        let (Opened { pieces, authors, .. }, original) = (&self.opened, self.opened.original());
        let (import, signature) = content.begin(doc, writer, |signature, attributes| {
            let import = document.create_attached(signature, (original.text(), attachment), attributes, key);
            import.map(|import| (import, Signature { time_ms: crate::views::WITH_IMPORT_MS, ..signature.clone() }))
        })?;
        let mut scribe = Scribe { document, signature, changes: Vec::from_iter(import.change) };
        let hand = |author: u32| Hand::Tracked(&authors[author as usize]);
        let stretches = pieces.iter().map(|piece| Stretch {
            text: &piece.text,
            inserted: piece
                .track
                .inserted
                .map(|by| (hand(by), vec![(piece.atoms.len() as u32, Source::Own(piece.atoms.start))])),
            deleted: piece.track.deleted.map(hand),
        });
        let (_, version) = scribe.runs(&import.id.into(), &Vec::from_iter(stretches), None)?;
        Ok((scribe, version))
    }
}
