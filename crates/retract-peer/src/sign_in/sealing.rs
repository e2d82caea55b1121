//! What passes through a browser while someone signs in is sealed under the cluster's key. So any server can take the next step.

use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::clock::random;

pub trait Sealed: Serialize + DeserializeOwned {
    /// Keeps one kind from passing for another.
    const KIND: &str;
    const LIFE: Duration;
}

pub struct Sealer(LessSafeKey);

impl Sealer {
    pub fn new(key: [u8; 32]) -> Self {
        Self(LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &key).expect("the key has 32 bytes")))
    }

    pub fn seal<T: Sealed>(&self, value: &T, now_ms: u64) -> String {
        let mut bytes = serde_json::to_vec(&(now_ms + T::LIFE.as_millis() as u64, value)).expect("it is plain data");
        let nonce: [u8; NONCE_LEN] = random();
        let sealed =
            self.0.seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::from(T::KIND), &mut bytes);
        sealed.expect("it is short");
        URL_SAFE_NO_PAD.encode([&nonce[..], &bytes].concat())
    }

    /// `None` if it is not this cluster's, or its time is over.
    pub fn open<T: Sealed>(&self, text: &str, now_ms: u64) -> Option<T> {
        let mut bytes = URL_SAFE_NO_PAD.decode(text).ok()?;
        let (nonce, sealed) = bytes.split_first_chunk_mut()?;
        let json = self.0.open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::from(T::KIND), sealed).ok()?;
        serde_json::from_slice(json).ok().filter(|(until_ms, _): &(u64, T)| now_ms < *until_ms).map(|(_, value)| value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Sealed for String {
        const KIND: &str = "text";
        const LIFE: Duration = Duration::from_secs(60);
    }

    impl Sealed for Box<str> {
        const KIND: &str = "other";
        const LIFE: Duration = String::LIFE;
    }

    #[test]
    fn a_seal_opens_only_whole_in_time_under_its_key_and_as_its_kind() {
        let (own, sealed) = (Sealer::new([1; 32]), Sealer::new([1; 32]).seal(&"ada".to_owned(), 1_000));
        assert_eq!(own.open::<String>(&sealed, 60_999).as_deref(), Some("ada"));
        assert_eq!(own.open::<String>(&sealed, 61_000), None);
        assert_eq!(own.open::<Box<str>>(&sealed, 1_000), None);
        assert_eq!(Sealer::new([2; 32]).open::<String>(&sealed, 1_000), None);
        assert!((0..sealed.len()).all(|end| own.open::<String>(&sealed[..end], 1_000).is_none()));
    }
}
