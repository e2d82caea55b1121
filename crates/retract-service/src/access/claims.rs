//! What a token says about its bearer.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use retract_sync::{FoldedName, MatterId, Principal};
use retract_text::{AuthorKind, TokenId};
use serde::{Deserialize, Serialize};

use super::Denied;

/// Starts every token, and carries the format's version.
const PREFIX: &str = "rt1.";

/// How long a token lasts unless its issuer says otherwise: 90 days.
const DEFAULT_LIFE_MS: u64 = 90 * 24 * 3_600_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    Person,
    Agent,
    /// May also read restricted documents and operate the cluster.
    Admin,
    /// May read `/metrics`, and nothing else.
    Monitor,
}

/// Who made a token, if not the holder of the cluster's key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Source {
    SignIn,
    /// For an agent of theirs.
    Person,
}

impl From<Kind> for AuthorKind {
    fn from(kind: Kind) -> Self {
        match kind {
            Kind::Person => Self::Person,
            Kind::Agent | Kind::Monitor => Self::Agent,
            Kind::Admin => Self::Admin,
        }
    }
}

/// The signed content of a token. A field that this version does not know might be a limit, so it voids the token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Claims {
    /// Names this token in logs and revocations: 16 hex digits.
    pub id: String,
    pub author: String,
    pub kind: Kind,
    pub issued_ms: u64,
    pub expires_ms: u64,
    /// The only documents that the bearer may touch, by their full IDs. `None` sets no such limit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub docs: Option<Vec<String>>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub read_only: bool,
    /// Lets an agent do what otherwise only people may: undo anyone's revert, and take back another author.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub reviewer: bool,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub groups: Vec<String>,
    /// An agent also gets in by this name, and is stopped with it. See [`Claims::working_for`].
    #[serde(default, rename = "for", skip_serializing_if = "Option::is_none")]
    pub works_for: Option<String>,
    /// The only matter whose documents the bearer may touch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub matter: Option<MatterId>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source: Option<Source>,
    /// The ID of a token whose revocation also ends this one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub parent: Option<String>,
}

impl Claims {
    /// Claims with no limits, good for 90 days. `id` must be random.
    pub fn issue(author: &str, kind: Kind, issued_ms: u64, id: u64) -> Self {
        Self {
            id: format!("{id:016x}"),
            author: author.to_owned(),
            kind,
            issued_ms,
            expires_ms: issued_ms + DEFAULT_LIFE_MS,
            docs: None,
            read_only: false,
            reviewer: false,
            groups: Vec::new(),
            works_for: None,
            matter: None,
            source: None,
            parent: None,
        }
    }

    /// The token's ID then says so too, for the peers that know only its runs.
    pub fn working_for(self, person: &str) -> Self {
        let id = FoldedName::of(person).token_id(self.token_id().map_or(0, |token| token.id as u32));
        Self { id: format!("{id:016x}"), works_for: Some(person.to_owned()), ..self }
    }

    /// Whom the bearer works for, or else the bearer.
    pub fn person(&self) -> &str {
        self.works_for.as_deref().unwrap_or(&self.author)
    }

    pub(super) fn can_write(&self) -> bool {
        !self.read_only && self.kind != Kind::Monitor
    }

    /// What a run says of the token.
    pub fn token_id(&self) -> Option<TokenId> {
        Some(TokenId { id: u64::from_str_radix(&self.id, 16).ok()?, issued_ms: self.issued_ms })
    }

    pub fn principal(&self) -> Principal {
        let mut principal = Principal::new(&self.author, self.kind.into(), self.works_for.as_deref(), &self.groups);
        (principal.read_only, principal.matter) = (self.read_only, self.matter);
        principal.follows_sign_ins = self.source == Some(Source::Person) && self.parent.is_none();
        principal.docs = self.docs.as_ref().map(|docs| docs.iter().filter_map(|doc| doc.parse().ok()).collect());
        principal
    }

    /// Reads a token's claims without checking its signature, as a laptop does with its own.
    pub fn unverified(token: &str) -> Result<Self, Denied> {
        Self::from_signed_part(split(token)?.0)
    }

    pub(crate) fn from_signed_part(signed: &str) -> Result<Self, Denied> {
        let json = signed.strip_prefix(PREFIX).and_then(|body| URL_SAFE_NO_PAD.decode(body).ok());
        json.and_then(|json| serde_json::from_slice(&json).ok()).ok_or(Denied::Malformed)
    }

    /// `rt1.CLAIMS.SIGNATURE`, where the signature covers all that precedes its dot.
    pub fn to_token(&self, key: &ring::signature::Ed25519KeyPair) -> String {
        let json = serde_json::to_vec(self).expect("claims are plain data");
        sign(&format!("{PREFIX}{}", URL_SAFE_NO_PAD.encode(json)), key)
    }
}

pub(super) fn sign(signed: &str, key: &ring::signature::Ed25519KeyPair) -> String {
    format!("{signed}.{}", URL_SAFE_NO_PAD.encode(key.sign(signed.as_bytes())))
}

/// A token's signed part and its signature.
pub(super) fn split(token: &str) -> Result<(&str, Vec<u8>), Denied> {
    let (signed, signature) = token.rsplit_once('.').filter(|_| token.starts_with(PREFIX)).ok_or(Denied::Malformed)?;
    Ok((signed, URL_SAFE_NO_PAD.decode(signature).map_err(|_| Denied::Malformed)?))
}
