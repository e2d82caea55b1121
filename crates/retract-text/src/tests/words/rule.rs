//! Gives the model a document's slots, so that the rule is compared apart from placement.

use retract_model::record::{Record, StoredSlot, StoredStep};

use crate::Document;
use crate::words::{How, KeyIx, Reading, Region, Sight, Standing};

fn record(region: &Region) -> Record {
    let sight = |sight: &Sight| {
        let standing = |(key, &(standing, is_singled_out)): (KeyIx, _)| match standing {
            _ if !region.knows(sight, key) => (retract_model::Standing::Absent, false),
            Standing::Absent | Standing::Restated => (retract_model::Standing::Restated, is_singled_out),
            Standing::Withdrawn => (retract_model::Standing::Withdrawn, is_singled_out),
            Standing::Reverted => (retract_model::Standing::Reverted, is_singled_out),
            Standing::InEffect => (retract_model::Standing::InEffect, is_singled_out),
        };
        let dropped = |&mark: &(u32, u32)| Some(((mark.0 as _, mark.1 as _), region.dropper(sight, mark)? as _));
        retract_model::record::Sight {
            standings: (0..).zip(sight.standings.iter()).map(standing).collect(),
            dropped: region.choices.droppers.keys().filter_map(dropped).collect(),
        }
    };
    let slots = region.cells.iter().map(|cell| StoredSlot {
        pastes: cell.pastes.map(|cut| cut as _),
        letter: cell.ch,
        is_soft: cell.is_soft,
        writer: cell.writer.expect("nothing is given") as _,
        deleters: cell.cutters.iter().map(|&key| key as _).collect(),
        menders: cell.menders.iter().map(|keys| keys.map(|key| key as _)).collect(),
    });
    let steps = region.keys.iter().map(|key| StoredStep {
        run: key.run.into(),
        change: region.keys.iter().position(|it| it.change == key.change).expect("it is there itself"),
        follows: key.follows.map(|key| key as _),
        how: match key.how {
            How::Typed => retract_model::How::Typed,
            How::Compared => retract_model::How::Compared,
            How::Pasted => retract_model::How::Pasted,
            How::Restyled => retract_model::How::Restyled,
            How::Moved => retract_model::How::Moved,
        },
        supplies: key.supplies.iter().map(|&cell| cell as _).collect(),
        saw: sight(&key.saw),
    });
    Record { slots: slots.collect(), steps: steps.collect(), now: sight(&region.now) }
}

impl Document {
    /// The text that the model derives from this document's slots.
    pub(in crate::tests) fn text_by_the_model(&self) -> String {
        record(&self.view().whole_region()).texts().pop().expect("the present text comes last")
    }

    /// Whether one reading of the whole document gives what the model does, now and on the page of each key.
    pub(super) fn compare_rules(&self) -> Result<(), String> {
        let region = self.view().whole_region();
        let mut both = Reading::of(&region).texts().into_iter().zip(record(&region).texts()).enumerate();
        let differs = both.find_map(|(key, (engine, model))| Some((key, engine.filter(|it| *it != model)?, model)));
        differs.map_or(Ok(()), |(key, engine, model)| {
            let cells = region.cells.chunk_by(|a, b| (a.writer, &a.cutters) == (b.writer, &b.cutters));
            let cells = String::from_iter(cells.map(|cells| {
                format!(
                    " {:?}{}{:?}",
                    String::from_iter(cells.iter().map(|it| it.ch)),
                    cells[0].writer.unwrap(),
                    cells[0].cutters
                )
            }));
            let keys = Vec::from_iter(region.keys.iter().map(|key| (key.run, key.how, key.supplies.len())));
            Err(format!(
                "before key {key} of {}, the engine reads {engine:?} and the model {model:?}\n{cells}\n{keys:?}",
                region.keys.len()
            ))
        })
    }
}
