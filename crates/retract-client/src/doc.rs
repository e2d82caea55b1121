//! The calls that concern one document.

use retract_api as api;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::transport::{Request, Transport, ensure_key, lock};
use crate::{Error, Result, Written};

/// A handle on one document. It remembers the replicas that replies name, and falls back on them. Its calls, and those
/// of the handles made from it, come after their saved writes, on whichever peer.
#[derive(Clone)]
pub struct Doc {
    pub(crate) transport: Transport,
    id: String,
    read: api::Read,
    written: Written,
}

impl Doc {
    pub(crate) fn new(transport: Transport, id: String) -> Self {
        Self { transport, id, read: api::Read::default(), written: Written::default() }
    }

    pub fn id(&self) -> &str {
        &self.id
    }

    /// A handle whose calls wait for a version, accept a stale copy or count in another unit.
    pub fn reading(&self, read: api::Read) -> Self {
        Self { read, ..self.clone() }
    }

    pub fn written(&self) -> &Written {
        &self.written
    }

    /// A handle whose calls come after those writes, and that adds its own to them.
    pub fn sharing(&self, written: &Written) -> Self {
        Self { written: written.clone(), ..self.clone() }
    }

    /// A handle whose calls wait until the peer holds `version`. For a read, that takes the place of its own writes.
    pub fn after(&self, version: &str) -> Self {
        self.reading(api::Read { after: Some(version.into()), ..self.read.clone() })
    }

    /// A handle whose writes go to the peer in use and no other, which takes them without the other holders. The caller vouches
    /// that no other peer has taken their keys. A call does this by itself after `cut_off`, unless it is made in process.
    pub fn alone(&self) -> Self {
        Self { transport: self.transport.alone(), ..self.clone() }
    }

    /// A handle that tries these peers first, in this order, such as the replicas in the caller's office.
    pub fn starting_at(&self, urls: &[String]) -> Self {
        Self { transport: self.transport.starting_at(urls), ..self.clone() }
    }

    pub(crate) fn learn(&self, replicas: &[api::Replica]) {
        self.transport.learn(replicas.iter().map(|replica| &replica.url));
    }

    async fn get<T: DeserializeOwned>(&self, path: &[&str], query: &impl Serialize) -> Result<T> {
        let request = Request::get(&[&["docs", &self.id], path].concat());
        let after = self.read.after.clone().or_else(|| self.written.after().filter(|_| !self.read.stale));
        self.transport.call(request.query(&api::Read { after, ..self.read.clone() }).query(query)).await
    }

    async fn post<T: DeserializeOwned>(&self, path: &[&str], body: &impl Serialize) -> Result<T> {
        let _turn = self.written.turn().await;
        let (request, earlier) = (Request::post(&[&["docs", &self.id], path].concat(), body), self.written.after());
        let mut after =
            Vec::from_iter(self.read.after.iter().chain(earlier.iter().filter(|_| !self.read.stale)).cloned());
        after.dedup();
        let read = api::Read { after: (!after.is_empty()).then(|| after.join(",")), ..self.read.clone() };
        let (reply, saved) = self.transport.call_saving(request.query(&read)).await?;
        saved.inspect(|version| self.written.note(version, &earlier.unwrap_or_default()));
        Ok(reply)
    }

    pub async fn read(&self) -> Result<api::Doc> {
        self.read_with(&api::ReadDoc::default()).await
    }

    /// Moves to a peer that can save, if the one in use says that it cannot. Says whether it did.
    pub async fn leave_cut_off_peer(&self) -> bool {
        self.transport.leave_cut_off_peer().await
    }

    /// Everything but the text.
    pub async fn brief(&self) -> Result<api::Doc> {
        self.read_with(&api::ReadDoc { brief: true, ..Default::default() }).await
    }

    pub async fn read_with(&self, query: &api::ReadDoc) -> Result<api::Doc> {
        let doc: api::Doc = self.get(&[], query).await?;
        self.learn(&doc.replicas);
        Ok(doc)
    }

    pub async fn changes(&self, since: &str) -> Result<api::Changes> {
        self.changes_with(&api::ReadChanges { since: since.into(), ..Default::default() }).await
    }

    pub async fn changes_with(&self, query: &api::ReadChanges) -> Result<api::Changes> {
        self.get(&["changes"], query).await
    }

    pub async fn outline(&self) -> Result<api::Outline> {
        self.get(&["outline"], &()).await
    }

    pub async fn clause(&self, name: &str) -> Result<api::ClauseText> {
        self.clause_with(name, &api::ReadClause::default()).await
    }

    pub async fn clause_with(&self, name: &str, query: &api::ReadClause) -> Result<api::ClauseText> {
        self.get(&["clauses", name], query).await
    }

    pub async fn paragraphs(&self, query: &api::ReadParagraphs) -> Result<api::Paragraphs> {
        self.get(&["paragraphs"], query).await
    }

    /// The document as a Word file.
    pub async fn export(&self, mut request: api::ExportRequest) -> Result<api::Exported> {
        ensure_key(&mut request.key);
        self.post(&["exports"], &request).await
    }

    /// Takes in a Word file that has come back.
    pub async fn import(&self, mut request: api::ImportRequest) -> Result<api::Imported> {
        ensure_key(&mut request.key);
        self.post(&["imports"], &request).await
    }

    /// Says who sent the first file, if its import did not.
    pub async fn name_sender(&self, mut request: api::NameSender) -> Result<api::Receipt> {
        ensure_key(&mut request.key);
        self.post(&["sender"], &request).await
    }

    pub async fn search(&self, query: &api::Search) -> Result<api::Matches> {
        self.get(&["search"], query).await
    }

    pub async fn authorship(&self) -> Result<api::Authorship> {
        self.get(&["authorship"], &()).await
    }

    pub async fn rename(&self, mut request: api::Rename) -> Result<api::Receipt> {
        ensure_key(&mut request.key);
        self.post(&["rename"], &request).await
    }

    pub async fn share(&self, mut request: api::Share) -> Result<api::Shared> {
        ensure_key(&mut request.key);
        self.post(&["share"], &request).await
    }

    /// Puts the document in a matter.
    pub async fn file(&self, mut request: api::FileDoc) -> Result<api::Receipt> {
        ensure_key(&mut request.key);
        self.post(&["file"], &request).await
    }

    pub async fn trash(&self, mut request: api::TrashDoc) -> Result<api::Receipt> {
        ensure_key(&mut request.key);
        self.post(&["trash"], &request).await
    }

    /// Who can open the document, and a page of the history of that.
    pub async fn access(&self, query: &api::ReadAccess) -> Result<api::Access> {
        self.get(&["access"], query).await
    }

    /// An edit that names its `run` and `base` needs no word from the other holders. [`Run`] sees to that.
    ///
    /// Quotes that have been edited since `base`, and match all the same, are placed in the present text. The reply is then `adjusted`.
    /// With the caller's own key, that needs every holder in touch, since a silent one may have made the edit at `base`.
    pub async fn edit(&self, request: api::EditRequest) -> Result<api::EditReply> {
        let keyed = api::Write { key: request.key.clone(), wait_ms: None };
        let earlier = lock(&self.transport.tried(&Request::post(&["docs", &self.id, "edits"], &keyed))).base.clone();
        if let Some(base) =
            earlier.filter(|base| *base != request.base && request.edits.iter().all(api::Edit::is_quoted))
        {
            match self.post(&["edits"], &api::EditRequest { base, ..request.clone() }).await {
                Err(refusal) if refusal.rules_out_earlier_tries() => {}
                reply => return Ok(api::EditReply { adjusted: true, ..reply? }),
            }
        }
        self.edit_at_base(request).await
    }

    async fn edit_at_base(&self, mut request: api::EditRequest) -> Result<api::EditReply> {
        let may_be_repeated = request.key.is_some();
        ensure_key(&mut request.key);
        match self.post(&["edits"], &request).await {
            Err(Error::Peer(error)) if may_be_repeated && !error.unreachable.is_empty() => Err(Error::Peer(error)),
            Err(Error::Peer(error))
                if error.code == api::Code::NoMatch && error.edit.is_none() && error.version.is_some() =>
            {
                // A repeat of the call would be given another version, and make another change of it.
                request.base = error.version.filter(|_| !may_be_repeated);
                Ok(api::EditReply { adjusted: true, ..self.post(&["edits"], &request).await? })
            }
            reply => reply,
        }
    }

    /// Ctrl-Z or redo.
    pub async fn undo_own(&self, mut request: api::UndoOwn) -> Result<api::EditReply> {
        ensure_key(&mut request.key);
        self.post(&["edits", "undo"], &request).await
    }

    /// Opens a run, and gives a writer that starts from the present text.
    pub async fn start_run(&self, label: &str) -> Result<Run> {
        let opened = self.open_run(api::OpenRun { label: label.into(), ..Default::default() }).await?;
        Ok(Run { doc: self.clone(), id: opened.run, base: opened.version, adjusted: None, restyled: None })
    }

    /// A retry on another peer may leave an empty run behind, which does no harm.
    pub async fn open_run(&self, mut request: api::OpenRun) -> Result<api::RunOpened> {
        ensure_key(&mut request.key);
        self.post(&["runs"], &request).await
    }

    pub async fn close_run(&self, run: &str, request: &api::Write) -> Result<api::RunClosed> {
        self.post(&["runs", run, "close"], request).await
    }

    pub async fn runs(&self, page: &api::Page) -> Result<api::RunList> {
        self.get(&["runs"], page).await
    }

    pub async fn run(&self, run: &str) -> Result<api::Run> {
        self.get(&["runs", run], &()).await
    }

    pub async fn redline(&self, run: &str) -> Result<api::Redline> {
        self.get(&["runs", run, "passages"], &()).await
    }

    pub async fn accept(&self, run: &str, mut request: api::Accept) -> Result<api::RunAccepted> {
        ensure_key(&mut request.key);
        self.post(&["runs", run, "accept"], &request).await
    }

    pub async fn comments(&self, page: &api::PlainPage) -> Result<api::CommentList> {
        self.get(&["comments"], page).await
    }

    /// Every page of them.
    pub async fn threads(&self) -> Result<api::CommentList> {
        let mut all = self.comments(&api::PlainPage::default()).await?;
        while let Some(cursor) = all.next.take() {
            let page = self.comments(&api::PlainPage { limit: Some(api::limits::PAGE), cursor: Some(cursor) }).await?;
            all.comments.extend(page.comments);
            all.next = page.next;
        }
        Ok(all)
    }

    pub async fn comment(&self, mut request: api::AddComment) -> Result<api::Commented> {
        ensure_key(&mut request.key);
        self.post(&["comments"], &request).await
    }

    pub async fn reply(&self, comment: &str, mut request: api::AddReply) -> Result<api::Commented> {
        ensure_key(&mut request.key);
        self.post(&["comments", comment, "replies"], &request).await
    }

    pub async fn resolve(&self, comment: &str, mut request: api::ResolveThread) -> Result<api::Receipt> {
        ensure_key(&mut request.key);
        self.post(&["comments", comment, "resolve"], &request).await
    }

    pub async fn share_comment(&self, comment: &str, mut request: api::ShareComment) -> Result<api::Receipt> {
        ensure_key(&mut request.key);
        self.post(&["comments", comment, "share"], &request).await
    }

    pub async fn delete_comment(&self, comment: &str, mut request: api::Write) -> Result<api::Receipt> {
        ensure_key(&mut request.key);
        self.post(&["comments", comment, "delete"], &request).await
    }

    pub async fn versions(&self, page: &api::PlainPage) -> Result<api::VersionList> {
        self.get(&["versions"], page).await
    }

    pub async fn name_version(&self, mut request: api::NameVersion) -> Result<api::VersionNamed> {
        ensure_key(&mut request.key);
        self.post(&["versions"], &request).await
    }

    pub async fn revert(&self, mut request: api::RevertRequest) -> Result<api::RevertReply> {
        ensure_key(&mut request.key);
        self.post(&["reverts"], &request).await
    }

    /// Undoes a revert, a settlement or an undo.
    pub async fn undo(&self, revert: &str, mut request: api::UndoRevert) -> Result<api::RevertReply> {
        ensure_key(&mut request.key);
        self.post(&["reverts", revert, "undo"], &request).await
    }

    pub async fn reverts(&self, page: &api::Page) -> Result<api::RevertList> {
        self.get(&["reverts"], page).await
    }

    pub async fn report(&self, revert: &str) -> Result<api::Report> {
        self.get(&["reverts", revert], &()).await
    }

    pub async fn effect(&self, revert: &str) -> Result<api::Effect> {
        self.get(&["reverts", revert, "effect"], &()).await
    }

    pub async fn places(&self) -> Result<api::Places> {
        self.get(&["places"], &()).await
    }

    pub async fn settle(&self, place: &str, mut request: api::Settle) -> Result<api::Settled> {
        ensure_key(&mut request.key);
        self.post(&["places", place, "settle"], &request).await
    }
}

/// The writer of an open run. Each edit sees the text at `base` with this writer's earlier edits, and no others.
pub struct Run {
    doc: Doc,
    pub id: String,
    /// Set it to a version that was read, to edit that text next.
    pub base: String,
    /// `base`, while its text is not what this writer's edits add up to.
    adjusted: Option<String>,
    /// `base`, while its text differs from that in style alone.
    restyled: Option<String>,
}

impl Run {
    /// After an `adjusted` reply or a `conflict` over a clause's name, offsets and whole texts are refused until
    /// [`Self::read`] or another `base`. After a `restyled` reply, offsets are.
    pub async fn edit(&mut self, edits: Vec<api::Edit>) -> Result<api::EditReply> {
        let is_unread = self.adjusted.as_ref() == Some(&self.base);
        let only_quotes = edits.iter().all(api::Edit::is_quoted);
        if is_unread && !only_quotes {
            return Err(Error::adjusted());
        }
        let is_whole = |edit: &api::Edit| {
            matches!(edit.bare(), api::Edit::Rewrite(api::Rewrite { clause: None, .. }) | api::Edit::Restore(_))
        };
        let mut on_own_copy = edits.iter().take_while(|edit| !is_whole(edit));
        let was_restyled = self.restyled.as_ref() == Some(&self.base);
        if was_restyled && on_own_copy.any(|edit| matches!(edit.bare(), api::Edit::Splice(_) | api::Edit::Move(_))) {
            return Err(Error::restyled());
        }
        let stays_restyled = was_restyled && !edits.iter().any(is_whole);
        let (run, base) = (Some(self.id.clone()), Some(self.base.clone()));
        let reply = match self.doc.edit(api::EditRequest { edits, run, base, ..Default::default() }).await {
            Err(error) if error.is_lacking() && !error.is_uncertain() => return Err(self.explain(error).await),
            // The caller is now told that clauses have other names, and uses those from here on.
            Err(Error::Peer(error)) if only_quotes && error.code == api::Code::Conflict => {
                if let Some(version) = &error.version {
                    (self.base, self.adjusted) = (version.clone(), Some(version.clone()));
                }
                return Err(Error::Peer(error));
            }
            reply => reply?,
        };
        self.base.clone_from(&reply.version);
        self.adjusted = (is_unread || reply.adjusted).then(|| reply.version.clone());
        self.restyled = (stays_restyled || reply.restyled).then(|| reply.version.clone());
        Ok(reply)
    }

    /// After a restore from an older backup, a peer says only that it knows no such run. Asked for the base, it says why.
    async fn explain(&self, error: Error) -> Error {
        let read = api::Read { after: Some(self.base.clone()), wait_ms: Some(1_000), ..self.doc.read.clone() };
        self.doc.reading(read).brief().await.err().filter(Error::is_lacking).unwrap_or(error)
    }

    /// The text that the next edit's offsets refer to.
    pub async fn read(&mut self) -> Result<api::Doc> {
        let read = self.doc.read_with(&api::ReadDoc { at: Some(self.base.clone()), ..Default::default() }).await?;
        (self.adjusted, self.restyled) = (None, None);
        Ok(read)
    }

    pub async fn close(self) -> Result<api::RunClosed> {
        self.doc.close_run(&self.id, &api::Write::default()).await
    }
}
