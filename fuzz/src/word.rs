//! Word files as a list of names and parts, since a zip's checksums would stop the fuzzer at the door.

#![allow(dead_code, reason = "the crate's own tests use the rest of these modules")]

#[path = "../../crates/retract-word/tests/files/build.rs"]
mod build;
#[path = "../../crates/retract-word/tests/files/drafting.rs"]
mod drafting;
#[path = "../../crates/retract-word/tests/files/generate.rs"]
mod generate;

use build::File;
pub use drafting::Draft;

pub fn sample(seed: u64) -> Vec<u8> {
    let parts = generate::contract(&mut fastrand::Rng::with_seed(seed)).0.into_iter();
    Vec::from_iter(parts.flat_map(|(name, content)| [name.into_bytes(), content])).join(&0)
}

pub fn packed(input: &[u8]) -> Vec<u8> {
    let pieces = Vec::from_iter(input.split(|&byte| byte == 0));
    let parts = pieces.chunks_exact(2).filter(|part| part[0].len() < 100 && part[0].is_ascii());
    parts.fold(File::default(), |file, part| file.with(&String::from_utf8_lossy(part[0]), part[1])).pack()
}
