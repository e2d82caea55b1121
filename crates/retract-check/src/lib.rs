//! Judges a record of what clients sent and got back against Retract's promises.
//!
//! The checker shares no code with the product. It rebuilds each document's writes from the record (`history`),
//! works out which edits must stand (`standing`), and then holds every answer against that: the final text
//! (`text`), the reports (`reports`), what was read along the way (`reads`) and what followed each fault (`faults`).
//! Documents of real words get further checks (`prose`). What peers vouch for (`claims`) and whom they let in (`tokens`)
//! is held against the faults too.
//!
//! # What is checked
//!
//! Each promise comes out as passed, failed or not exercised.
//!
//! | Promise | The record must show | Exercised by |
//! | --- | --- | --- |
//! | 1. Saved edits survive a crash | Every saved edit and each of its known ancestors is in the final text. A read `after` an edit shows it. A machine that is cut off never says `saved`. No peer denies a saved document. A machine that returns to a sound cluster shows, in its first answer, all that was saved a second before. | A saved edit whose machine crashes later |
//! | 2. Replicas are identical within 5 s of a heal | From 5 s after a fault's end, every read shows each lasting edit from before then. One version always has one text, in a live mirror too. All replicas end on one version. | A read 5 s or more after a fault |
//! | 3. A revert takes back its run alone | Each character shows exactly if its writer stands and none of its deleters does. All texts that anyone saw fit one order. Reports are equal on all replicas, and list exactly the run's characters that others kept from changing. | A run that ends reverted |
//! | 4. Concurrent reverts are one, and an undo restores | The run ends in a state that some order of the requests allows, all peers say the same of it, and the text matches. | Two or more accepted reverts or undos of one run |
//! | 5. Never a part of a revert | Every read shows a beginning of each run or none of it. A peer that lists a run as reverted holds all that the revert named. A refused revert leaves no trace. | A revert asked of a peer that lacks edits |
//! | A retry takes effect once | No character shows twice, all attempts get one name, and a refused edit never shows. | An edit sent to a second peer |
//!
//! Prose is held to all of these word by word, and to the following.
//!
//! | Promise | The record must show |
//! | --- | --- |
//! | 1. Saved | Every replica lists every saved revert, undo and settlement. One that was sent twice may need its `prefix`. |
//! | 2. Identical | Replicas end with the same places, authorship, access, runs and reverts. The `version` in an edit's reply has exactly the text that its writer expects. |
//! | 3. A revert takes back its run alone | A word differs from what its writer and deleters make of it only where two runs met, and a report lists it. A word that nobody deleted stays, unless its own run is taken back or a reviewer decides that very place. |
//! | 4. An undo restores | A revert and its undo leave the text byte for byte as it was. |
//! | A retry gets the first receipt | A replica that holds a saved edit, revert, undo or settlement answers its retry with the same name. |
//! | A move loses nothing | Every line ends as one line, with all its own words in their order and no others. |
//! | Words stay whole, and their writer's | Every word is credited to the run that wrote it, also after moves, pastes and reverts. Letters that are no word are marked `merged` or reported, unless their typist never finished. |
//! | A removed user stays out | No guest sees a word that was written on top of their removal. The peer that confirmed it refuses them at once, as does one that restarts in a sound cluster, and every other within 5 s without a fault. A guest who was only admitted ends with access. |
//!
//! With `--claims`, no claim may rest on a server that was dead, paused or cut off from the question until the answer.
//! Also:
//!
//! | Promise | The record must show |
//! | --- | --- |
//! | `safe` | Every later read, on any peer, shows what was saved before the question, unless a disk was lost in between. |
//! | `in_touch` | No replica is in touch after 2 s away. A read with all in touch shows what was saved 2 s before. |
//! | No `unreachable` | The list has every document that was saved before it. A preview of taking back an author has all their saved runs. |
//! | `complete` | Every run with a saved edit is listed as taken back and saved, and the final text agrees. |
//! | 404 | It is never said of a saved document. |
//! | A revoked token stays out | A peer refuses it if it confirmed the revocation, has returned from a crash or pause with a server in reach that did, or has had 5 s without a fault. |
//! | Claims are positive again | From 5 s after a fault, a peer withholds no kind of claim that it has not made since, and none in the final reads. A claim that lapses in between is counted. |
//!
//! The checker also says whether the three hardest situations arose: reverts and undos that race, an interleaved revert
//! at 3 million operations, and a revert of a run that has partly arrived.
//!
//! `planted.rs`, `planted_prose.rs` and `planted_claims.rs` in `crates/retract-check/tests` plant each kind of wrong
//! answer in a right record, and require that it is caught.
//!
//! # What is not checked
//!
//! - Where a reviewer chose `keep` or `original`, or settled a place, any word that was written or deleted there may
//!   show or not. Where two runs met, so may one that Ctrl-Z touched. The checker counts these apart. It does not judge
//!   spaces, or the order of lines after moves that raced or were taken back.
//! - Text may stay hidden after a revert if another run deleted something near it and the report says so. The checker
//!   does not decide whether the policy was right to cover it. "Near" is between the same two never-deleted characters,
//!   which are at most six characters of the first text apart.
//! - A killed process loses nothing that it had written, so runs on one computer do not test fsync.
//! - A write that was never confirmed as saved may land or be lost, as long as it does either whole.
//! - Live edits with `merge`, cursors and notices are outside the record.
//! - A passage is taken back only if it holds one edit's words, and an author in one document only if they wrote one
//!   run there.
//! - Laptops, joins, drains, backups, damaged files, reverts of a clause and the undo of a sweep are outside the
//!   record.

mod claims;
mod faults;
mod hazards;
mod history;
mod prose;
mod reads;
mod record;
mod reports;
mod standing;
mod text;
mod tokens;
mod verdict;
mod words;

pub use record::*;
pub use verdict::{Hazard, Promise, Status, Verdict};
pub use words::{WORD_LENGTH, find_marks, word};

use claims::Claims;
use faults::Timeline;
use history::History;
use standing::Standing;

/// Holds a record against every promise.
pub fn check(events: &[Event]) -> Verdict {
    let mut verdict = Verdict::default();
    let timeline = Timeline::new(events);
    timeline.count(&mut verdict);
    let claims = Claims::new(events);
    claims.check_cluster(&timeline, &mut verdict);
    tokens::check(&claims.all, &timeline, &mut verdict);
    for history in History::by_document(events, &mut verdict) {
        let standing = Standing::work_out(&history, &mut verdict);
        if history.is_prose {
            prose::check(&history, &standing, &timeline, &mut verdict);
        } else {
            text::check_marks(&history, &standing, &mut verdict);
        }
        text::check(&history, &timeline, &mut verdict);
        reports::check(&history, &standing, &mut verdict);
        reads::check(&history, &standing, &mut verdict);
        timeline.check(&history, &standing, &mut verdict);
        claims.check_document(&history, &standing, &timeline, &mut verdict);
        hazards::find(&history, &mut verdict);
    }
    verdict
}
