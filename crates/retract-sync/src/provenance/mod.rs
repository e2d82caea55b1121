//! A server takes from a laptop only the changes whose author it can believe, since a laptop's program can be altered.
//!
//! | The change is | The evidence |
//! | --- | --- |
//! | The owner's | The link's certificate |
//! | By another token's holder, on that laptop | A proof that the laptop has seen the token |
//! | Anyone's, which a server has held | The seal that came with it or its confirmation, or with a descendant's |
//!
//! The last is needed because a laptop can be the only one to hold a change: a server's unsaved one, on which all its later
//! work builds, or one that it saved with a server whose disk is then lost. A seal is good also once the owner is shut out,
//! and the other two are not. `keeping` is the laptop's side, and `vetting` the server's.

mod keeping;
mod unsealed;
mod vetting;

use retract_text::{AuthorKind, Head, Version};
use serde::{Deserialize, Serialize};

pub(crate) use self::keeping::{BLOB, Keeping};
pub(crate) use self::vetting::{Suspects, Verdict};
use crate::DocId;

/// The most proofs of tokens that a laptop keeps, and that a server reads in one message.
const MAX_PROOFS: usize = 1_000;

/// What a token lets its holder write.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Grant {
    pub author: String,
    pub kind: AuthorKind,
    /// `None` sets no limit.
    pub docs: Option<Vec<DocId>>,
}

/// Gives what the token behind a proof allows, if the proof is sound.
pub type ProofCheck = Box<dyn Fn(&str) -> Option<Grant> + Send>;

/// What a server needs of the cluster's key.
pub struct Notary {
    /// The same on every server, and on no laptop.
    pub seal_key: [u8; 32],
    pub check_proof: ProofCheck,
}

/// Says that a server held this change of a document, and so all its ancestors.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Seal {
    head: Head,
    code: [u8; 16],
}

impl Notary {
    fn seal(&self, doc: DocId, head: Head) -> Seal {
        let sealed = postcard::to_stdvec(&(doc, head)).expect("a vector takes any length");
        let code = *blake3::keyed_hash(&self.seal_key, &sealed).as_bytes().first_chunk().expect("a hash has 32 bytes");
        Seal { head, code }
    }

    fn made(&self, doc: DocId, seal: &Seal) -> bool {
        // Compared as one number, so that the time taken does not tell how much of a guess was right.
        u128::from_le_bytes(self.seal(doc, seal.head).code) == u128::from_le_bytes(seal.code)
    }
}

/// What a laptop sends with the end of an answer to a pull.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Evidence {
    seals: Vec<Seal>,
    proofs: Vec<String>,
}

/// All that a laptop may have called saved of a document.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Saved {
    seals: Vec<Seal>,
    unsealed: Vec<Head>,
}

impl Saved {
    /// What a home takes back, and the rest. That includes what was sealed under an earlier key.
    pub fn weigh(&self, notary: Option<&Notary>, doc: DocId) -> (Version, Version) {
        let (sound, unsound): (Vec<&Seal>, _) =
            self.seals.iter().partition(|seal| notary.is_some_and(|notary| notary.made(doc, seal)));
        let rest = unsound.iter().map(|seal| seal.head).chain(self.unsealed.iter().copied());
        (sound.iter().map(|seal| seal.head).collect(), rest.collect())
    }
}
