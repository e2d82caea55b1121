//! Writes valid inputs into fuzz/corpus, for the fuzzers to start from.

use std::path::Path;

use retract_fuzz::cluster::Pair;
use retract_fuzz::{history, join, snapshot};
use retract_store::{Appends, MemoryDisk, Options, Request, Store};
use retract_text::Document;

fn write(target: &str, inputs: impl IntoIterator<Item = Vec<u8>>) {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target);
    std::fs::create_dir_all(&folder).unwrap();
    for (number, input) in inputs.into_iter().enumerate() {
        std::fs::write(folder.join(format!("seed-{number}")), input).unwrap();
    }
}

fn main() {
    let sample = history::sample();
    let changes = history::changes(&sample);
    let names = [sample.version().to_string().into_bytes()];
    write("change", changes.windows(1).chain(changes.windows(3)).map(join).chain(names));

    let columns = snapshot::to_columns(&sample.save());
    Document::load(&snapshot::from_columns(2, columns.iter().map(Vec::as_slice)))
        .expect("the outer layer is unchanged");
    write("snapshot", [join(&columns), sample.save()]);

    let mut pair = Pair::new();
    pair.work();
    write("wire", pair.frames.windows(1).chain(pair.frames.windows(4)).map(join));

    let (disk, mut file) = (MemoryDisk::default(), Vec::new());
    let (mut store, _) = Store::open(disk.clone(), Options::default()).unwrap();
    store.submit(Request::Append(Appends::of([7; 16], changes, 1)));
    store.settle();
    retract_store::backup(&disk, &mut file).unwrap();
    write("backup", [file]);

    write(
        "word",
        (0..20).map(retract_fuzz::word::sample).chain([b"# A\n\n**b** [c](https://d)\n\ne | f\n-|-\n".to_vec()]),
    );
}
