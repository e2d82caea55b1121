//! What earlier commands and tool calls have saved, so that a later one takes no answer from a peer that lacks it.
//!
//! Each command is a new process, and an agent's host may restart `retract mcp` at any time. So it is kept in the user's
//! cache, a small file for each document. Without that folder it lasts as long as the process.

use std::collections::HashMap;
use std::fs;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use retract_client::{Client, Doc, Written, api};

/// Each with what its file has.
type Documents = HashMap<String, (Written, Option<String>)>;

#[derive(Clone, Default)]
pub struct Memory {
    /// Of one token at one list of peers.
    folder: Option<PathBuf>,
    documents: Arc<Mutex<Documents>>,
}

impl Memory {
    pub fn of(urls: &[String], token: &str) -> Self {
        let set = std::env::var_os("XDG_CACHE_HOME").filter(|path| !path.is_empty()).map(PathBuf::from);
        let cache = set.or_else(|| Some(std::env::home_dir()?.join(".cache")));
        let mut urls = urls.to_vec();
        urls.sort();
        let name = file_name(&format!("{} {}", token.trim(), urls.join(",")));
        Self { folder: cache.map(|cache| cache.join("retract/written").join(name)), ..Self::default() }
    }

    /// A handle whose calls come after all that is remembered of the document.
    pub fn doc(&self, client: &Client, id: &str) -> Doc {
        client.doc(id).sharing(&self.written(id))
    }

    /// A sweep writes through no handle.
    pub fn note_sweep(&self, sweep: &api::Sweep) {
        for doc in &sweep.docs {
            doc.after.iter().for_each(|after| self.written(&doc.doc).include(after));
        }
    }

    fn written(&self, id: &str) -> Written {
        let mut documents = self.documents();
        let (written, _) = documents.entry(id.into()).or_insert_with(|| {
            let stored = self.folder.as_ref().and_then(|folder| fs::read_to_string(folder.join(file_name(id))).ok());
            (Written::resumed(stored.as_deref().unwrap_or_default()), stored)
        });
        written.clone()
    }

    /// The writes stand whether or not this succeeds.
    pub fn store(&self) {
        let Some(folder) = &self.folder else { return };
        for (id, (written, stored)) in self.documents().iter_mut().filter(|(_, it)| it.0.after() != it.1) {
            *stored = written.after();
            let (path, draft) = (folder.join(file_name(id)), folder.join(std::process::id().to_string()));
            let replace = |after| {
                fs::create_dir_all(folder)
                    .and_then(|()| fs::write(&draft, after))
                    .and_then(|()| fs::rename(&draft, &path))
            };
            stored.as_ref().map_or_else(|| fs::remove_file(&path), replace).ok();
        }
    }

    fn documents(&self) -> MutexGuard<'_, Documents> {
        self.documents.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn file_name(of: &str) -> String {
    blake3::hash(of.as_bytes()).to_hex()[..32].into()
}
