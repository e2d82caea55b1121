//! Stories that once failed, one to a file. To move one from `open` to `passing`, write the output of `retract-traffic play`
//! there, and read it.

use std::path::{Path, PathBuf};

use rayon::prelude::*;
use retract_traffic::{Product, Story, failures, renamings, tell};

/// What is wrong with each story of a folder.
fn check(folder: &str, wrong: impl Fn(&str, &Story) -> Option<String> + Sync) {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stories").join(folder);
    let paths: Vec<PathBuf> = folder.read_dir().into_iter().flatten().map(|entry| entry.unwrap().path()).collect();
    let one = |path: &PathBuf| {
        let told = std::fs::read_to_string(path).unwrap();
        Some(format!("{}\n{}\n", path.display(), wrong(&told, &told.parse().unwrap())?))
    };
    let all: String = paths.par_iter().filter_map(one).collect();
    assert!(all.is_empty(), "{all}");
}

#[test]
fn passing_stories_keep_every_rule_and_end_in_their_text() {
    check("passing", |told, story| {
        let ends = |now: String| now.lines().last() == told.trim_end().lines().last();
        let ends_so = renamings(&Product::boxed).any(|engine| ends(tell(&engine, story)));
        let failure = failures(&Product::boxed, story).first().map(ToString::to_string);
        failure.or_else(|| (!ends_so).then(|| tell(&Product::boxed, story)))
    });
}

#[test]
fn open_stories_still_fail() {
    check("open", |_, story| failures(&Product::boxed, story).is_empty().then(|| "It passes now, so move it.".into()));
}

/// Their text is wrong, or once was. Whatever it is, each word in it that nobody wrote is marked.
#[test]
fn marked_stories_keep_the_four_rules() {
    check("marked", |_, story| {
        failures(&Product::boxed, story).iter().find(|it| it.fault.kind.is_breach()).map(ToString::to_string)
    });
}
