//! The judge's whole command, on the engine under the rules for words and on its model at once. A story in which any
//! replica's text differs between the two counts as `crashed`. Leave out the ingredients that name passages or places.

#[path = "../../retract-model/examples/judge/adapter.rs"]
mod adapter;

use std::ops::Range;

use retract_traffic::engine::{ChangeNo, Engine, Kept, Passage, Peer, Refusal, Request, Revert, Settlement};
use retract_traffic::{Product, run};

/// It answers as the model does, so that only a fault of the model or a difference ends a story.
struct Both {
    model: Box<dyn Engine>,
    engine: Box<dyn Engine>,
}

impl Both {
    fn compare(&self, peer: Peer) -> Result<(), Refusal> {
        let [model, engine] = [&self.model, &self.engine].map(|it| it.text(peer));
        if model == engine { Ok(()) } else { Err(format!("the model reads {model:?}, and the engine {engine:?}")) }
    }
}

impl Engine for Both {
    fn copy(&self) -> Box<dyn Engine> {
        Box::new(Self { model: self.model.copy(), engine: self.engine.copy() })
    }

    fn make(&mut self, peer: Peer, request: &Request) -> Result<(), Refusal> {
        self.model.make(peer, request)?;
        self.engine.make(peer, request)?;
        self.compare(peer)
    }

    fn receive(&mut self, peer: Peer, change: ChangeNo) -> Result<(), Refusal> {
        self.model.receive(peer, change)?;
        self.engine.receive(peer, change)
    }

    fn mirror(&mut self, from: Peer, to: Peer) {
        self.model.mirror(from, to);
        self.engine.mirror(from, to);
    }

    fn text(&self, peer: Peer) -> String {
        self.compare(peer).unwrap_or_else(|difference| panic!("{difference}"));
        self.model.text(peer)
    }

    fn passages(&self, peer: Peer, run: ChangeNo) -> Result<Vec<Passage>, Refusal> {
        self.model.passages(peer, run)
    }

    fn kept(&self, peer: Peer, review: ChangeNo) -> Result<Vec<Kept>, Refusal> {
        self.model.kept(peer, review)
    }

    fn merged(&self, peer: Peer) -> Vec<Range<usize>> {
        self.model.merged(peer)
    }

    fn preview(&self, _: Peer, _: &Revert) -> Result<Option<String>, Refusal> {
        Ok(None)
    }

    fn settlements(&self, _: Peer) -> Vec<Settlement> {
        Vec::new()
    }
}

fn main() -> anyhow::Result<std::process::ExitCode> {
    run(&|| Box::new(Both { model: adapter::Model::boxed(), engine: Product::boxed() }))
}
