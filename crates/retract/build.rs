//! Rebuilds the binary when the editor gains or loses a file, which the embedding macro cannot notice by itself.

fn main() {
    println!("cargo::rerun-if-changed=../../web/dist");
}
