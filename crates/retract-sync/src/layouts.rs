//! Holds the layout of all that peers send to `layouts.txt`. The encoding has no names, so a field that is added or moved
//! without a new level would be misread by the last release, and no test of one build could show that.

use serde::Deserialize;
use serde_json::json;
use serde_reflection::{ContainerFormat, Tracer, TracerConfig};

use crate::agreement::KeyMessage;
use crate::fitness::Fitness;
use crate::holders::Rest;
use crate::knowledge::Lack;
use crate::survey::Standing;
use crate::wire::{DocMessage, Message, Quality, Question, Urgency};
use crate::{Ailment, Claim, Doubt, Greeting, Level, MemberState, Query, member};

fn trace<T: Deserialize<'static>>(tracer: &mut Tracer) {
    tracer.trace_simple_type::<T>().unwrap();
}

/// A line for each struct, and for each variant of an enum.
fn layouts() -> String {
    let mut tracer = Tracer::new(TracerConfig::default());
    // Each enum comes before those that hold it.
    let all = [
        trace::<Ailment>,
        trace::<Doubt>,
        trace::<Fitness>,
        trace::<Lack>,
        trace::<MemberState>,
        trace::<member::Start>,
        trace::<Quality>,
        trace::<Query>,
        trace::<Rest>,
        trace::<Standing>,
        trace::<Urgency>,
        trace::<KeyMessage>,
        trace::<Question>,
        trace::<DocMessage>,
        trace::<Message>,
        trace::<Claim>,
        trace::<Greeting>,
    ];
    all.into_iter().for_each(|trace| trace(&mut tracer));
    let mut lines = vec![format!("Level {}", Level::NEWEST)];
    for (name, layout) in tracer.registry().expect("every enum is traced above") {
        let json = |layout: serde_json::Value| layout.to_string().replace('"', "");
        match layout {
            ContainerFormat::Enum(variants) => {
                lines.extend(variants.iter().map(|(tag, it)| format!("{name} {tag} {}", json(json!(it)))))
            }
            other => lines.push(format!("{name} {}", json(json!(other)))),
        }
    }
    lines.join("\n") + "\n"
}

#[test]
fn no_message_changes_its_layout_unnoticed() {
    let (path, present) = (concat!(env!("CARGO_MANIFEST_DIR"), "/layouts.txt"), layouts());
    if std::env::var_os("UPDATE_LAYOUTS").is_some() {
        std::fs::write(path, &present).unwrap();
    }
    let recorded = std::fs::read_to_string(path).unwrap();
    let difference = recorded.lines().zip(present.lines()).find(|(recorded, present)| recorded != present);
    assert!(
        recorded == present,
        "{difference:#?}\nSee \"Adding a level\" in docs/upgrading.md, then run this with UPDATE_LAYOUTS=1."
    );
}
