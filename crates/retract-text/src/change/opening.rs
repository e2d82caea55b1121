//! What the first change of a run says about it.

use super::{FORMAT, NOT_CANONICAL, flag, read_run};
use crate::codec::{Reader, Sink};
use crate::{AuthorKind, Error, RunId, Signature, TokenId};

/// Numbers the rules by which a request becomes operations: `rules/`, and all that it and the peer use of
/// `retract_prose`. Raise it whenever one request could give another change than before.
pub(crate) const RULES: u32 = 7;

/// An import is planned by no rules, and keeps the number that release 099a588 gave it. Two copies of a keyed create
/// are one only if they are the same bytes, also across an upgrade.
const RULES_OF_IMPORTS: u32 = 2;

/// For the same reason, the runs and comments that come in with a file keep the number that release e710879b gave them.
const RULES_WITH_IMPORTS: u32 = 3;

/// Moves under earlier rules keep their meaning: a Word paragraph counts on in its old list.
const RELISTING_RULES: u32 = 6;

/// Is added to the number of the rules. Earlier releases read that as rules that they do not know, and would refuse a flag.
const KEEPS_LISTS: u32 = 64;

/// Is added to it likewise, from format level 3 on.
const TAKES_UP_COUNTS: u32 = 128;

const HAS_TOKEN: u8 = 64;

fn rules_for(role: Role) -> u32 {
    if role == Role::Import { RULES_OF_IMPORTS } else { RULES }
}

/// What a run is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    /// The document's first text.
    Import,
    Edits,
    Revert,
    Undo(RunId),
    Attributes,
    /// Decides a place that a revert left, or that concurrent edits made.
    Settle,
}

impl Role {
    pub fn edits_text(self) -> bool {
        matches!(self, Self::Import | Self::Edits)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Opening {
    pub role: Role,
    pub signature: Signature,
    /// The format of all the run's changes.
    pub format: u8,
    /// The rules that plan its edits.
    pub rules: u32,
    /// Its moves are read as under the rules before [`RELISTING_RULES`], since some server knows no others.
    keeps_lists: bool,
    /// A Word paragraph that it moves to where a list takes up the count of another counts in the later list.
    pub takes_up_counts: bool,
}

impl Opening {
    pub fn new(role: Role, signature: &Signature) -> Self {
        Self {
            role,
            signature: signature.clone(),
            format: FORMAT,
            rules: rules_for(role),
            keeps_lists: false,
            takes_up_counts: false,
        }
    }

    pub fn with_import(self, is_importing: bool) -> Self {
        Self { rules: if is_importing && self.role != Role::Import { RULES_WITH_IMPORTS } else { self.rules }, ..self }
    }

    pub fn keeping_lists(self, keeps_lists: bool) -> Self {
        Self { keeps_lists: keeps_lists && self.relists(), ..self }
    }

    /// Whether a Word paragraph that it moves counts in the list that it comes into.
    pub fn relists(&self) -> bool {
        self.rules >= RELISTING_RULES && !self.keeps_lists
    }

    /// Whether this release plans the run's edits as the one that opened it did.
    pub fn has_present_rules(&self) -> bool {
        self.rules == rules_for(self.role)
    }

    /// Whether a server mends the words and lines that a race with this run forms. Older text stays as it read.
    pub fn has_races_mended(&self) -> bool {
        self.rules >= 5
    }

    pub fn write(&self, out: &mut impl Sink) {
        let Signature { author, kind, label, origin, time_ms, nonce, automatic, token } = &self.signature;
        let role = match self.role {
            Role::Import => 0,
            Role::Edits => 1,
            Role::Revert => 2,
            Role::Undo(_) => 3,
            Role::Attributes => 4,
            Role::Settle => 5,
        };
        let marks = u8::from(*automatic) << 5 | flag(token.is_some(), HAS_TOKEN);
        out.byte(role | (*kind as u8) << 3 | marks);
        if let Role::Undo(undone) = self.role {
            out.raw(&undone.0.to_be_bytes());
        }
        for text in [author, label, origin] {
            out.bytes(text.as_bytes());
        }
        out.varint(*time_ms);
        out.varint(*nonce);
        if let Some(TokenId { id, issued_ms }) = token {
            out.raw(&id.to_be_bytes());
            out.varint(*issued_ms);
        }
        if self.format > 1 {
            let marks = u32::from(self.keeps_lists) * KEEPS_LISTS + u32::from(self.takes_up_counts) * TAKES_UP_COUNTS;
            out.varint((self.rules + marks).into());
        }
    }

    pub fn read(reader: &mut Reader, format: u8) -> Result<Self, Error> {
        let unknown = || if format > 1 { Error::NeedsUpgrade } else { NOT_CANONICAL };
        let flags = reader.byte()?;
        let role = match flags & 7 {
            0 => Role::Import,
            1 => Role::Edits,
            2 => Role::Revert,
            3 => Role::Undo(read_run(reader)?),
            4 => Role::Attributes,
            5 if format > 1 => Role::Settle,
            _ => return Err(unknown()),
        };
        let has_token = format > 1 && flags & HAS_TOKEN != 0;
        let kind = match (flags ^ flag(has_token, HAS_TOKEN)) >> 3 & !4 {
            0 => AuthorKind::Person,
            1 => AuthorKind::Agent,
            2 => AuthorKind::Admin,
            _ => return Err(unknown()),
        };
        let (author, label, origin) = (reader.text()?.into(), reader.text()?.into(), reader.text()?.into());
        let (time_ms, nonce) = (reader.varint()?, reader.varint()?);
        let mut token =
            || Ok::<_, Error>(TokenId { id: u64::from_be_bytes(reader.array()?), issued_ms: reader.varint()? });
        let token = has_token.then(&mut token).transpose()?;
        let signature = Signature { author, kind, label, origin, time_ms, nonce, automatic: flags & 32 != 0, token };
        let rules = if format > 1 { reader.u32()? } else { 1 };
        let [keeps_lists, takes_up_counts] = [KEEPS_LISTS, TAKES_UP_COUNTS].map(|mark| rules & mark != 0);
        Ok(Self {
            role,
            signature,
            format,
            rules: rules & !(KEEPS_LISTS | TAKES_UP_COUNTS),
            keeps_lists,
            takes_up_counts,
        })
    }
}
