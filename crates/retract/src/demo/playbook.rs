//! The demo's last step: an agent applies a playbook to a few contracts, and its runs wait in the queue.

use anyhow::Result;
use retract_client::{Client, api};

use crate::terminal::{count, say};

const CUSTOMERS: [&str; 4] = ["Alder & Finch", "Brightwater", "Corvid Labs", "Dunmore"];
/// Each rule's task, what it replaces with what, and why.
const RULES: [[&str; 4]; 2] = [
    ["net-45", "30 days", "45 days", "House terms allow 45 days."],
    ["renewal-notice", "60 days", "90 days", "Customers need a quarter to change providers."],
];

pub async fn apply(lawyer: &Client, agent: &Client) -> Result<()> {
    let mut contracts = Vec::new();
    for customer in CUSTOMERS {
        let (title, text) = (format!("{customer} order form"), super::SAMPLE.into());
        contracts.push(lawyer.create(api::CreateDoc { title, text, ..Default::default() }).await?.1);
    }
    for [task, find, replace, note] in RULES {
        let edits = vec![api::Edit::Quote(api::Quote { all: true, ..api::Quote::new(find, replace) })];
        let rule = api::EditRequest { edits, task: Some(task.into()), note: Some(note.into()), ..Default::default() };
        let mut matches = 0;
        for api::DocCreated { id, version, .. } in &contracts {
            matches += agent.doc(id).after(version).edit(rule.clone()).await?.matches.unwrap_or(0) as usize;
        }
        say!("   {task}: “{find}” is now “{replace}” in {}.", count(matches, "place"));
    }
    let waiting = lawyer.review(&api::ReadQueue::default()).await?.runs.len();
    say!("   The review queue has {}.", count(waiting, "run"));
    Ok(())
}
