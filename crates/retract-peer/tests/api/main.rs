//! The HTTP API and the live socket, as a client sees them, on real peers with their own ports and folders.

mod access;
mod bad_input;
mod clauses;
mod defaults;
mod documents;
mod edits;
mod firm;
mod live;
mod playbooks;
mod queue;
mod refusals;
mod reverts;
mod reviewers;
mod reviewing;
mod revoking;
mod search;
mod sharing;
mod spec;
mod support;
mod sweeps;
mod word;
mod wording;
mod writes;
