//! The judge's whole command, on the model: `cargo run --release -p retract-model --example judge -- count`.

mod adapter;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> anyhow::Result<std::process::ExitCode> {
    retract_traffic::run(&adapter::Model::boxed)
}
