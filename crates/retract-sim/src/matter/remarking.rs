//! A partner who comments, accepts runs and names versions, and so changes no text.

use std::collections::BTreeMap;
use std::rc::Rc;

use retract_api::{CommentList, Commented, Doc, Passage, Receipt, Redline, Review, Run, RunList, VersionList};
use retract_text::{ChangeId, Version};
use serde_json::{Value, json};

use super::Matter;
use crate::calls::{Client, Request};

/// What peers have said is saved.
#[derive(Default)]
pub(super) struct Remarks {
    /// The words of threads and replies, no two alike.
    said: Vec<String>,
    /// Each name with its version.
    versions: Vec<(String, String)>,
    /// Each run with the passages that it had in some version, but for those that were taken back, which nobody accepts.
    accepted: Vec<(Run, Vec<Passage>, Version)>,
    /// The word of each edit that the drafter has sent a Ctrl-Z for, with that change if a reply came.
    pub withdrawn: BTreeMap<String, Option<ChangeId>>,
}

impl Matter {
    pub(super) async fn remark(self: Rc<Self>, client: Client) {
        while self.goes_on_after(10).await {
            self.remark_once(&client).await;
        }
    }

    async fn remark_once(&self, client: &Client) -> Option<()> {
        let words = format!("remark {}", self.keys.get());
        let save = async |what, rest: &str, body: Value| {
            let reply = client.send::<Receipt>(&self.post(rest, body), &mut client.any_server(), None).await?;
            reply.saved.then(|| self.sim.world().count(what, 1))
        };
        let Doc { text, version, .. } = self.get(client, client.any_server(), "").await?;
        match self.sim.draw(0..3) {
            0 => {
                let at = self.sim.pick(0..text.chars().count())?;
                let add = self.post("/comments", json!({"text": words, "at": at, "len": 1, "base": version}));
                let made =
                    client.send::<Commented>(&add, &mut client.any_server(), None).await.filter(|it| it.saved)?;
                self.remarks.borrow_mut().said.push(words.clone());
                let (thread, answer) = (format!("/comments/{}", made.comment), format!("on {words}"));
                save("comments answered", &format!("{thread}/replies"), json!({"text": answer})).await?;
                self.remarks.borrow_mut().said.push(answer);
                save("threads resolved", &format!("{thread}/resolve"), json!({"resolved": true})).await
            }
            1 => {
                save("versions named", "/versions", json!({"name": words, "at": version})).await?;
                self.remarks.borrow_mut().versions.push((words, version));
                Some(())
            }
            _ => {
                let RunList { runs, .. } = self.get(client, client.any_server(), "/runs?limit=6").await?;
                let path = format!("/runs/{}", self.sim.pick(&runs)?.run);
                let Redline { version, run, passages } =
                    self.get(client, client.any_server(), &format!("{path}/passages")).await?;
                save("runs accepted", &format!("{path}/accept"), json!({"previewed": version})).await?;
                let standing = passages.into_iter().filter(|it| it.review != Review::TakenBack);
                self.remarks.borrow_mut().accepted.push((run, standing.collect(), version.parse().expect("it is one")));
                Some(())
            }
        }
    }

    pub(super) async fn check_remarks(&self, admin: &Client, peer: usize) -> Option<()> {
        let (Remarks { said, versions: named, accepted, withdrawn }, get) =
            (self.remarks.take(), |rest: &str| Request::get_in(self.doc(), rest));
        let CommentList { comments, .. } = admin.require(peer, &get("/comments?limit=1000")).await?;
        let texts = || comments.iter().flat_map(|it| it.replies.iter().map(|reply| &reply.text).chain([&it.text]));
        for words in said.iter().filter(|&words| texts().all(|text| text != words)) {
            self.fail(format!("the saved comment {words:?} is gone"));
        }
        let VersionList { versions, .. } = admin.require(peer, &get("/versions?limit=1000")).await?;
        for (name, _) in
            named.iter().filter(|(name, at)| !versions.iter().any(|it| it.name == *name && it.version == *at))
        {
            self.fail(format!("the saved version {name:?} is gone"));
        }
        for (Run { run, reverted_by, .. }, read, previewed) in accepted {
            let Redline { passages, .. } = admin.require(peer, &get(&format!("/runs/{run}/passages"))).await?;
            // A part that stood taken back was not accepted, and may have returned.
            let was_read = |now: &Passage| {
                read.iter().any(|then| then.id == now.id && (reverted_by.is_empty() || then.present == now.present))
            };
            // Its author's Ctrl-Z ends a passage's acceptance, also if a reviewer then takes that Ctrl-Z back.
            let document = self.sim.world().peers[peer].durable(self.doc());
            let was_seen = |undo: ChangeId| document.includes(&previewed, &undo.into()) == Ok(true);
            let was_withdrawn = |now: &Passage| {
                withdrawn.iter().any(|(word, undo)| now.written.contains(word) && !undo.is_some_and(was_seen))
            };
            for passage in passages.iter().filter(|it| was_read(it) && !was_withdrawn(it) && it.review == Review::Open)
            {
                self.fail(format!("{passage:?} is open, although it was accepted"));
            }
        }
        Some(())
    }
}
