//! One interface over each text engine, with the settings that suit that engine best.
//!
//! All text is ASCII, so bytes, scalar values and UTF-16 units agree. An engine that refuses sound input panics.

#[cfg(feature = "rivals")]
pub mod automerge;
#[cfg(feature = "rivals")]
pub mod diamond;
#[cfg(feature = "rivals")]
pub mod loro;
pub mod retract;
#[cfg(feature = "rivals")]
pub mod yrs;

pub use retract_text::Splice;

/// A change as it travels to another replica.
pub type Update = Vec<u8>;

/// One replica of a document, with one author.
pub trait Engine: Sized {
    /// What a replica needs to know to take a run back.
    type Run: Default;

    /// How often the authors of the big document exchange their changes.
    const EXCHANGES: usize = 200;

    fn create() -> Self;
    /// Opens what [`Engine::save`] wrote, ready for edits by a new author.
    fn open(saved: &[u8], author: u64) -> Self;
    /// The full history, in the form that opens fastest.
    fn save(&mut self) -> Vec<u8>;
    /// The size of the full history in its smallest form.
    fn size_on_disk(&mut self) -> usize {
        self.save().len()
    }
    fn text(&self) -> String;

    /// One edit as one change.
    fn edit(&mut self, splice: Splice);
    /// Builds history that is not timed. A rival may make one change of it, which can only make it smaller.
    fn edit_all(&mut self, splices: &[Splice]) {
        splices.iter().for_each(|splice| self.edit(*splice));
    }
    /// Changes the text to `new` by the engine's own diff. `None` if it has none.
    fn rewrite(&mut self, _new: &str) -> Option<()> {
        None
    }

    /// Moves some text to before an offset outside it. `None` if the engine knows no moves.
    fn move_text(&mut self, _at: usize, _len: usize, _to: usize) -> Option<()> {
        None
    }

    /// From now on, changes are also encoded for other replicas.
    fn share(&mut self);
    /// One update for each change since the last call.
    fn take_updates(&mut self) -> Vec<Update>;
    /// The same changes, in whatever form suits [`Engine::receive_all`].
    fn take_batch(&mut self) -> Vec<Update> {
        self.take_updates()
    }
    fn receive(&mut self, update: &[u8]);
    /// Takes several updates in whatever way is fastest.
    fn receive_all(&mut self, updates: &[Update]) {
        updates.iter().for_each(|update| self.receive(update));
    }

    /// Begins another run, for an engine that knows of runs.
    fn next_run(&mut self) {}
    /// Begins a run that is going to be taken back.
    fn begin_tracked_run(&mut self) {}
    fn end_tracked_run(&mut self) -> Self::Run {
        Self::Run::default()
    }
    /// Takes back the run and nothing else. `None` if this replica has no way to.
    fn revert(&mut self, _run: &Self::Run) -> Option<()> {
        None
    }
    fn undo_revert(&mut self) {}
}

/// Joins keys that continue each other into one splice. For an engine that stores the same either way, and is slow.
#[cfg(feature = "rivals")]
fn coalesce(splices: &[Splice], mut edit: impl FnMut(Splice)) {
    let continues = |a: &Splice, b: &Splice| match (a.delete, b.delete) {
        (0, 0) => b.at == a.at + a.insert.len(),
        _ => a.insert.is_empty() && b.insert.is_empty() && b.at + b.delete == a.at,
    };
    for keys in splices.chunk_by(continues) {
        let insert: String = keys.iter().map(|key| key.insert).collect();
        let at = keys[0].at.min(keys[keys.len() - 1].at);
        edit(Splice { at, delete: keys.iter().map(|key| key.delete).sum(), insert: &insert });
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Name {
    Retract,
    #[cfg(feature = "rivals")]
    Yrs,
    #[cfg(feature = "rivals")]
    Loro,
    #[cfg(feature = "rivals")]
    Automerge,
    #[cfg(feature = "rivals")]
    DiamondTypes,
}

/// Calls a function that is generic over the engine.
macro_rules! with_engine {
    ($name:expr, $function:ident($($argument:expr),*)) => {{
        use $crate::engines::*;
        match $name {
            Name::Retract => $function::<retract::Retract>($($argument),*),
            #[cfg(feature = "rivals")]
            Name::Yrs => $function::<yrs::Yrs>($($argument),*),
            #[cfg(feature = "rivals")]
            Name::Loro => $function::<loro::Loro>($($argument),*),
            #[cfg(feature = "rivals")]
            Name::Automerge => $function::<automerge::Automerge>($($argument),*),
            #[cfg(feature = "rivals")]
            Name::DiamondTypes => $function::<diamond::Diamond>($($argument),*),
        }
    }};
}
pub(crate) use with_engine;
