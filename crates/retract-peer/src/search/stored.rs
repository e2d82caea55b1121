//! The part of the index that tantivy keeps. A document has an entry for each part of its words, and one for its marks.

use std::collections::BTreeSet;
use std::fs;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::{Mutex, PoisonError};

use retract_service::{IndexResult, Marks};
use retract_sync::DocId;
use tantivy::directory::{INDEX_WRITER_LOCK, META_LOCK};
use tantivy::indexer::{IndexWriterOptions, LogMergePolicy};
use tantivy::query::{EnableScoring, ExistsQuery, PhraseQuery, Query, TermQuery};
use tantivy::schema::{FAST, Field, INDEXED, IndexRecordOption, Schema, TextFieldIndexing, TextOptions};
use tantivy::{
    Directory, IndexReader, IndexSettings, IndexWriter, ReloadPolicy, Searcher, SegmentReader, TantivyDocument, Term,
};

use super::files::Files;
use super::{Hashes, Updates};

/// An index with another schema is made anew. So rename this if a text would get other words or parts.
const WORDS_NAME: &str = "words2";
/// The halves of a document's ID, its marks, and the hashes of its parts.
const NUMBERS: [&str; 5] = ["high", "low", "version", "text", "parts"];
const KEY: Field = Field::from_field_id(NUMBERS.len() as u32);
const WORDS: Field = Field::from_field_id(NUMBERS.len() as u32 + 1);
const WRITER_BYTES: usize = 32 << 20;

pub struct Stored {
    files: Files,
    reader: Mutex<Option<IndexReader>>,
    /// Only while there is something to write.
    writer: Mutex<Option<IndexWriter>>,
}

fn schema() -> Schema {
    let mut schema = Schema::builder();
    NUMBERS.into_iter().for_each(|name| _ = schema.add_u64_field(name, FAST));
    schema.add_bytes_field("key", tantivy::schema::BytesOptions::from(INDEXED));
    let indexing = TextFieldIndexing::default().set_tokenizer("whitespace").set_fieldnorms(false);
    let indexing = indexing.set_index_option(IndexRecordOption::WithFreqsAndPositions);
    schema.add_text_field(WORDS_NAME, TextOptions::default().set_indexing_options(indexing));
    schema.build()
}

fn key(doc: DocId, part: Option<u64>) -> Vec<u8> {
    doc.0.into_iter().chain(part.into_iter().flat_map(u64::to_be_bytes)).collect()
}

/// `numbers` follow the ID, and the last field takes all that are left.
fn entry(doc: DocId, part: Option<u64>, numbers: &[u64]) -> TantivyDocument {
    let (id, mut entry) = (u128::from_be_bytes(doc.0), TantivyDocument::new());
    for (index, number) in [(id >> 64) as u64, id as u64].iter().chain(numbers).enumerate() {
        entry.add_u64(Field::from_field_id(index.min(NUMBERS.len() - 1) as u32), *number);
    }
    entry.add_bytes(KEY, &key(doc, part));
    entry
}

/// The entries of one segment that a query finds, each with its document.
fn entries(searcher: &Searcher, segment: &SegmentReader, query: &dyn Query) -> IndexResult<Vec<(u32, DocId)>> {
    let (weight, mut found) = (query.weight(EnableScoring::disabled_from_searcher(searcher))?, Vec::new());
    weight.for_each_no_score(segment, &mut |some| found.extend(some.iter().filter(|&&it| !segment.is_deleted(it))))?;
    if found.is_empty() {
        return Ok(Vec::new());
    }
    let (high, low) = (segment.fast_fields().u64(NUMBERS[0])?, segment.fast_fields().u64(NUMBERS[1])?);
    let id = |entry: u32| u128::from(high.first(entry).unwrap_or(0)) << 64 | u128::from(low.first(entry).unwrap_or(0));
    Ok(found.into_iter().map(|entry| (entry, DocId(id(entry).to_be_bytes()))).collect())
}

/// The documents that have these words in a row.
pub fn with_row(searcher: &Searcher, row: &[&str]) -> IndexResult<BTreeSet<DocId>> {
    let mut terms = Vec::from_iter(row.iter().map(|word| Term::from_field_text(WORDS, word)));
    let query: Box<dyn Query> = match terms.len() {
        1 => Box::new(TermQuery::new(terms.remove(0), IndexRecordOption::Basic)),
        _ => Box::new(PhraseQuery::new(terms)),
    };
    let mut all = Vec::new();
    for segment in searcher.segment_readers() {
        all.extend(entries(searcher, segment, &*query)?.into_iter().map(|(_, doc)| doc));
    }
    all.dedup();
    Ok(all.into_iter().collect())
}

impl Stored {
    pub fn new(folder: PathBuf) -> Self {
        Self { files: Files(folder), reader: Mutex::default(), writer: Mutex::default() }
    }

    fn reader(&self) -> IndexResult<IndexReader> {
        Ok(self.reader.lock().unwrap_or_else(PoisonError::into_inner).clone().ok_or("the index is not open")?)
    }

    pub fn searcher(&self) -> IndexResult<Searcher> {
        Ok(self.reader()?.searcher())
    }

    pub fn open(&self, anew: bool) -> IndexResult<Vec<(DocId, Marks, Hashes)>> {
        self.writer.lock().unwrap_or_else(PoisonError::into_inner).take();
        self.reader.lock().unwrap_or_else(PoisonError::into_inner).take();
        let index = if anew || !self.files.0.exists() {
            fs::remove_dir_all(&self.files.0)
                .or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })?;
            fs::create_dir(&self.files.0)?;
            tantivy::Index::create(self.files.clone(), schema(), IndexSettings::default())?
        } else {
            // The peer's folder is locked, so these are from a crash.
            [&*INDEX_WRITER_LOCK, &*META_LOCK].into_iter().for_each(|lock| _ = self.files.delete(&lock.filepath));
            tantivy::Index::open(self.files.clone())?
        };
        if index.schema() != schema() || !index.validate_checksum()?.is_empty() {
            return Err("it is damaged, or another release made it".into());
        }
        let reader = index.reader_builder().reload_policy(ReloadPolicy::Manual).try_into()?;
        *self.reader.lock().unwrap_or_else(PoisonError::into_inner) = Some(reader);
        let (searcher, marked, mut all) = (self.searcher()?, ExistsQuery::new(NUMBERS[2].into(), false), Vec::new());
        for segment in searcher.segment_readers() {
            let [version, text, parts] = [2, 3, 4].map(|field| segment.fast_fields().u64(NUMBERS[field]));
            let (version, text, parts) = (version?, text?, parts?);
            all.extend(entries(&searcher, segment, &marked)?.into_iter().map(|(entry, doc)| {
                let marks = Marks { version: version.first(entry).unwrap_or(0), text: text.first(entry).unwrap_or(0) };
                (doc, marks, parts.values_for_doc(entry).collect())
            }));
        }
        Ok(all)
    }

    /// Runs some work with the writer on a thread of the lowest priority, which the writer's own threads take from it.
    fn in_spare_time(&self, work: impl FnOnce(&mut Option<IndexWriter>) -> IndexResult<()> + Send) -> IndexResult<()> {
        let run = || {
            crate::priority::yield_to_all();
            work(&mut self.writer.lock().unwrap_or_else(PoisonError::into_inner))?;
            Ok(self.reader()?.reload()?)
        };
        std::thread::scope(|scope| {
            let thread = std::thread::Builder::new().name("index".into()).spawn_scoped(scope, run)?;
            thread.join().map_err(|_| "its writer has panicked")?
        })
    }

    fn new_writer(&self) -> IndexResult<IndexWriter> {
        let options = IndexWriterOptions::builder().memory_budget_per_thread(WRITER_BYTES).num_merge_threads(1);
        let (writer, mut policy) =
            (self.searcher()?.index().writer_with_options(options.build())?, LogMergePolicy::default());
        // By default, each merge would rewrite all segments of up to 10,000 entries.
        policy.set_min_layer_size(256);
        policy.set_del_docs_ratio_before_merge(0.5);
        writer.set_merge_policy(Box::new(policy));
        Ok(writer)
    }

    pub fn write(&self, updates: &Updates) -> IndexResult<()> {
        self.in_spare_time(|kept| {
            let writer = kept.take().map_or_else(|| self.new_writer(), Ok)?;
            let writer = kept.insert(writer);
            for (&doc, update) in updates {
                for part in update.gone.iter().copied().map(Some).chain([None]) {
                    writer.delete_term(Term::from_field_bytes(KEY, &key(doc, part)));
                }
                for (hash, words) in &update.new {
                    let mut entry = entry(doc, Some(*hash), &[]);
                    entry.add_text(WORDS, words);
                    writer.add_document(entry)?;
                }
                if let Some(Marks { version, text }) = update.marks {
                    writer.add_document(entry(doc, None, &[&[version, text], &*update.hashes].concat()))?;
                }
            }
            Ok(writer.commit().map(drop)?)
        })
    }

    pub fn rest(&self) -> IndexResult<()> {
        self.in_spare_time(|writer| Ok(writer.take().map_or(Ok(()), IndexWriter::wait_merging_threads)?))
    }
}
