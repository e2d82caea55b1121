//! `retract up` and `retract demo`, as a newcomer runs them.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use serde_json::Value;
use tempfile::TempDir;

use crate::cluster::{fail, retract, succeed};

/// A command that finds its cluster where it would for a user who has set nothing.
fn at_home(home: &Path, arguments: &[&str]) -> Command {
    let mut command = retract();
    command.args(arguments).env("XDG_DATA_HOME", home).current_dir(home);
    command
}

/// A command that holds a cluster up, and what it printed up to the link.
struct Foreground {
    process: Child,
    printed: String,
    peers: Vec<Pid>,
}

impl Foreground {
    fn start(home: &Path, arguments: &[&str]) -> Self {
        Self::of(home, at_home(home, arguments))
    }

    fn of(home: &Path, mut command: Command) -> Self {
        let process = command.stdout(Stdio::piped()).spawn().unwrap();
        let mut this = Self { process, printed: String::new(), peers: Vec::new() };
        let mut output = BufReader::new(this.process.stdout.as_mut().unwrap());
        while !this.printed.contains("Ctrl-C stops") {
            assert!(output.read_line(&mut this.printed).unwrap() > 0, "it ended after: {}", this.printed);
        }
        let file: Value = serde_json::from_slice(&std::fs::read(home.join("retract/cluster.json")).unwrap()).unwrap();
        let pid = |peer: &Value| Pid::from_raw(peer["pid"].as_i64().unwrap() as i32).unwrap();
        this.peers = file["peers"].as_array().unwrap().iter().map(pid).collect();
        this
    }

    fn stop(mut self) {
        kill_process(Pid::from_child(&self.process), Signal::TERM).unwrap();
        assert!(self.process.wait().unwrap().success());
        assert!(self.peers.iter().all(|&peer| test_kill_process(peer).is_err()), "a peer outlived its cluster");
    }
}

impl Drop for Foreground {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).ok();
    }
}

#[test]
fn up_survives_a_peer_and_finds_its_documents_again() {
    let home = TempDir::new().unwrap();
    let run = |arguments: &[&str]| succeed(&mut at_home(home.path(), arguments));
    assert!(fail(&mut at_home(home.path(), &["list"]), 1).contains("retract up"));

    let up = Foreground::start(home.path(), &["up", "--peers", "3", "--port", "0"]);
    assert!(up.printed.contains("share one disk") && up.printed.contains("#token="), "{}", up.printed);
    std::fs::write(home.path().join("terms.txt"), "Pay within 30 days.\n").unwrap();
    run(&["import", "terms.txt"]);
    kill_process(up.peers[0], Signal::KILL).unwrap();
    run(&["edit", "terms", "30", "60"]);
    up.stop();

    let up = Foreground::start(home.path(), &["up", "--peers", "3", "--port", "0"]);
    assert_eq!(run(&["print", "terms"]), "Pay within 60 days.\n");
    let foreign = fail(&mut at_home(home.path(), &["list", "--url", "http://127.0.0.1:1"]), 1);
    assert!(foreign.contains("needs a token"), "{foreign}");
    up.stop();
}

#[test]
fn up_starts_again_after_a_drain_and_a_lost_folder() {
    let home = TempDir::new().unwrap();
    let run = |arguments: &[&str]| succeed(&mut at_home(home.path(), arguments));
    let up = Foreground::start(home.path(), &["up", "--peers", "4", "--port", "0"]);
    std::fs::write(home.path().join("terms.txt"), "Pay within 30 days.\n").unwrap();
    run(&["import", "terms.txt"]);
    run(&["drain", "machine3"]);
    up.stop();

    std::fs::remove_dir_all(home.path().join("retract/peer0")).unwrap();
    let up = Foreground::start(home.path(), &["up", "--peers", "4", "--port", "0"]);
    assert!(up.printed.starts_with("peer0 "), "{}", up.printed);
    assert_eq!(run(&["print", "terms"]), "Pay within 30 days.\n");
    let status = at_home(home.path(), &["status", "--json"]).output().unwrap().stdout;
    let status: Value = serde_json::from_slice(&status).unwrap();
    assert_eq!(status["peers"].as_array().unwrap().len(), 3, "{status}");
    up.stop();
}

#[test]
fn the_demo_leaves_its_result_up() {
    let home = TempDir::new().unwrap();
    let demo = Foreground::start(home.path(), &["demo"]);
    assert!(demo.printed.contains("All 5 replicas hold exactly the expected text"), "{}", demo.printed);
    assert!(demo.printed.contains("“30”, deleted or overwritten by Amara"), "{}", demo.printed);
    assert!(demo.printed.contains("The review queue has 8 runs"), "{}", demo.printed);
    let clause = succeed(&mut at_home(home.path(), &["print", "Records Storage Agreement", "--clause", "14"]));
    let original = include_str!("../../src/demo/sample.md").lines().find(|line| line.starts_with("**14.")).unwrap();
    assert_eq!(clause.trim_end(), original.replace("30 days", "45 days"));
    demo.stop();
}

#[test]
fn the_demo_takes_a_file_from_windows_and_keeps_nothing_on_exit() {
    let home = TempDir::new().unwrap();
    let text = include_str!("../../src/demo/sample.md").replace('\n', "\r\n").replace("30", "thirty 🙂");
    std::fs::write(home.path().join("windows.md"), format!("\u{feff}{text}")).unwrap();
    let printed = succeed(&mut at_home(home.path(), &["demo", "windows.md", "--exit"]));
    assert!(printed.contains("All 5 replicas hold exactly the expected text"), "{printed}");
    assert!(!home.path().join("retract").exists());
}

#[test]
fn up_and_the_other_commands_agree_on_retract_dir() {
    let home = TempDir::new().unwrap();
    let elsewhere = |arguments: &[&str]| {
        let mut command = at_home(home.path(), arguments);
        command.env("XDG_DATA_HOME", home.path().join("unused")).env("RETRACT_DIR", home.path().join("retract"));
        command
    };
    let up = Foreground::of(home.path(), elsewhere(&["up", "--peers", "2", "--port", "0"]));
    succeed(&mut elsewhere(&["list"]));
    up.stop();
    assert!(!home.path().join("unused").exists());
}
