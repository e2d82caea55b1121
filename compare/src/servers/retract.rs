//! Typists on Retract's live socket. Those of one document are spread over the three peers.

use std::process::Command;

use anyhow::{Result, bail, ensure};
use retract_client::live::{ClientMessage, Hello, LiveEdit, Open, PeerMessage, Receiver, Sender};
use retract_client::{Client, api};

use super::Options;
use super::launch::Running;
use super::trial::{Link, Load, Service};

pub struct Cluster {
    peers: Vec<Client>,
    /// One for each typist of each document.
    tokens: Vec<String>,
    documents: std::sync::Mutex<Vec<String>>,
}

pub struct Typist {
    sender: Sender,
    receiver: Receiver,
    line: usize,
    /// The peer's version as last heard, and the length of each line in it.
    version: String,
    lines: Vec<usize>,
    pressed: usize,
}

impl Cluster {
    pub fn new(running: &Running, options: &Options, load: Load) -> Result<Self> {
        let key_file = running.key_file()?;
        let token = |number: usize| {
            let mut command = Command::new(&options.retract);
            command
                .args(["token", "--kind", "person", "--author", &format!("lawyer {number}"), "--key"])
                .arg(&key_file);
            let output = command.output()?;
            ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
            Ok(String::from_utf8(output.stdout)?)
        };
        let numbers: Vec<_> = (0..load.documents * load.typists).collect();
        let tokens = std::thread::scope(|scope| {
            let mint = |part: &[usize]| part.iter().copied().map(token).collect::<Result<Vec<_>>>();
            let threads: Vec<_> = numbers.chunks(100).map(|part| scope.spawn(move || mint(part))).collect();
            threads.into_iter().map(|thread| thread.join().expect("minting does not panic")).collect::<Result<Vec<_>>>()
        })?
        .concat();
        let peer = |index| Ok(Client::new([format!("http://127.0.0.1:{}", running.port + index)], &tokens[0])?.fixed());
        Ok(Self { peers: (0..3).map(peer).collect::<Result<_>>()?, tokens, documents: Default::default() })
    }
}

impl Service for Cluster {
    type Link = Typist;

    async fn create(&self, number: usize, typists: usize) -> Result<String> {
        let request = api::CreateDoc { title: number.to_string(), text: "\n".repeat(typists), ..Default::default() };
        let peer = self.peers[number % self.peers.len()].with_token(&self.tokens[number * typists]);
        let id = peer.create(request).await?.1.id;
        self.documents.lock().unwrap().push(id.clone());
        Ok(id)
    }

    async fn join(&self, document: &str, line: usize, typists: usize) -> Result<Typist> {
        let number = self.documents.lock().unwrap().iter().take_while(|id| *id != document).count();
        let peer = self.peers[line % self.peers.len()].with_token(&self.tokens[number * typists + line]);
        let (welcome, mut sender, mut receiver) = peer.doc(document).live(Hello::default()).await?;
        ensure!(welcome.text == Some("\n".repeat(typists)), "a new document has the wrong text");
        sender.send([&ClientMessage::Open(Open { n: 1, automatic: true, ..Default::default() })]).await?;
        while !matches!(receiver.next().await?, PeerMessage::Saved(_)) {}
        Ok(Typist { sender, receiver, line, version: welcome.version, lines: vec![0; typists], pressed: 0 })
    }

    async fn texts(&self, document: &str) -> Result<Vec<String>> {
        let mut texts = Vec::new();
        for peer in &self.peers {
            texts.push(peer.doc(document).read().await?.text);
        }
        Ok(texts)
    }
}

impl Link for Typist {
    async fn press(&mut self, key: char) -> Result<()> {
        let at = self.lines[..self.line].iter().sum::<usize>() + self.line + self.pressed;
        let edit = LiveEdit {
            n: self.pressed as u64 + 2,
            run: None,
            base: Some(self.version.clone()),
            merge: self.lines[self.line] < self.pressed,
            splices: vec![api::Splice { at: at as u32, delete: 0, insert: key.into() }.into()],
            ..LiveEdit::default()
        };
        self.pressed += 1;
        Ok(self.sender.send([&ClientMessage::Edit(edit)]).await?)
    }

    async fn listen(&mut self, arrived: &mut [usize]) -> Result<()> {
        match self.receiver.next().await? {
            PeerMessage::Change(change) => {
                self.version = change.version;
                for patch in change.patches {
                    let mut end = 0;
                    let holds = |len: &usize| {
                        end += len + 1;
                        end > patch.at as usize
                    };
                    let Some(line) = self.lines.iter().position(holds) else { bail!("a patch is past the end") };
                    self.lines[line] += patch.insert.len();
                    if line != self.line {
                        arrived[line] = self.lines[line];
                    }
                }
            }
            PeerMessage::Saved(saved) => arrived[self.line] = saved.n as usize - 1,
            PeerMessage::Error(failure) => bail!(failure.error),
            _ => {}
        }
        Ok(())
    }
}
