//! The path of a write that is no text: a title, a comment, an acceptance or a version's name.

use retract_text::{ChangeId, Document, Key, RunId, Signature, Written};

use super::extract::{page_size, parse_run, wait_ms};
use super::failure::{Failure, Result};
use super::handle::Handle;
use super::once::Keyed;

/// The change, and whether it is saved.
pub type Recorded = (ChangeId, bool);

impl Handle {
    /// `prepare` may refuse, and is not run for a retry.
    pub async fn record<T>(
        &self,
        (key, wait): (Option<Key>, Option<u64>),
        prepare: impl Future<Output = Result<T>>,
        write: impl FnOnce(&mut Document, T, &Signature) -> Result<Written, retract_text::Error>,
    ) -> Result<Recorded> {
        let wait = wait_ms(wait);
        let record = async {
            let prepared = prepare.await?;
            let made = self.with(|node, now| {
                let signature = node.sign(now, &self.caller.writer(), "");
                self.make(node, now, key, |document| write(document, prepared, &signature))
            });
            self.conclude(made.await?, wait).await
        };
        let change = self.once(Keyed::Agreed(key), wait, record).await?.change();
        Ok((change, self.saved(change, wait).await?))
    }

    /// The same for one attribute, which `prepare` gives as its name and its value.
    pub async fn set_attribute(
        &self,
        (key, wait): (Option<Key>, Option<u64>),
        prepare: impl Future<Output = Result<(String, String)>>,
    ) -> Result<Recorded> {
        let write = |document: &mut Document, (name, value): (String, String), signature: &Signature| {
            document.set_attributes(&[(&name, &value)], signature, key)
        };
        self.record((key, wait), prepare, write).await
    }

    /// The size of a page, and the entry that it comes after, once this peer holds that.
    pub async fn page_start(&self, page: &retract_api::PlainPage) -> Result<(usize, Option<RunId>)> {
        let bad_cursor = |_| Failure::bad("`cursor` must be the `next` of an earlier page");
        let (limit, last) =
            (page_size(page.limit)?, page.cursor.as_deref().map(parse_run).transpose().map_err(bad_cursor)?);
        if let Some(last) = last {
            self.await_run(last, wait_ms(None)).await?;
        }
        Ok((limit, last))
    }
}

pub fn to_value(stored: &impl serde::Serialize) -> String {
    serde_json::to_string(stored).expect("it is plain data")
}
