//! Lawyers who type, paste and move on the live socket, an agent that edits by quote and by whole text, and one that
//! gets everything wrong.

use std::rc::Rc;

use retract_api::{Authorship, ClauseText, Code, Doc, EditReply, RunClosed, RunOpened};
use retract_prose::Splice;
use retract_service::access::Kind;
use retract_traffic::Pen;
use serde_json::{Value, json};

use super::Matter;
use crate::calls::{Answer, Client, Failed, Observer, Request};
use crate::live::Editor;
use crate::world::{MS, SECOND};

/// An edit that writes a word which no other does.
pub(super) struct Serial {
    word: String,
    request: Request,
    may_have_landed: bool,
    is_saved: bool,
}

fn splices(splices: &[Splice]) -> Value {
    splices.iter().map(|Splice { at, delete, insert }| json!({"at": at, "delete": delete, "insert": insert})).collect()
}

impl Matter {
    pub(super) async fn type_on(self: Rc<Self>, client: Client) {
        while self.goes_on_after(3).await {
            self.type_run(&client).await;
        }
    }

    async fn type_run(&self, client: &Client) -> Option<()> {
        let mut editor = Editor::connect(client, self.doc(), client.any_server()).await?;
        editor.open_run(true).await?;
        let (mut text, mut base) = (String::new(), None);
        for round in 0..self.sim.draw(1..5) {
            // With no edit unanswered, the screen is the mirror.
            if round == 0 || editor.is_answered() {
                (text, base) = (String::from_iter(&editor.mirror), Some(editor.version.clone()));
            }
            for edit in self.next_keys(&text) {
                if editor.is_broken {
                    break;
                }
                text = retract_prose::apply(&text, &edit);
                editor.edit(base.take(), splices(&edit), text.clone());
                if self.sim.chance(0.2) {
                    editor.follow(self.sim.now() + self.sim.draw(0..100 * MS)).await;
                }
            }
            editor.follow(self.sim.now() + self.sim.draw(0..4 * self.scenario.pace)).await;
            if !self.is_busy() || editor.is_broken || !editor.is_connected() {
                break;
            }
        }
        editor.leave().await;
        Some(())
    }

    /// The edits of one change that a person makes.
    fn next_keys(&self, text: &str) -> Vec<Vec<Splice>> {
        let (mut pen, mut rng) = (self.pen.borrow_mut(), self.sim.world().rng.fork());
        let one_by_one = |keys: Vec<Splice>| keys.into_iter().map(|key| vec![key]).collect();
        let (what, mut edits): (_, Vec<_>) = match rng.u8(..8) {
            0 => ("pastes", vec![vec![pen.paste(text, &mut rng)]]),
            1 => ("moves", one_by_one(Pen::move_text(text, &mut rng))),
            2 => ("moves", vec![Pen::move_text(text, &mut rng)]),
            _ => ("changes typed key by key", one_by_one(pen.type_words(text, &mut rng))),
        };
        self.sim.world().count(what, 1);
        edits.retain(|edit| !edit.is_empty());
        edits
    }

    pub(super) async fn draft(self: Rc<Self>, client: Client) {
        while self.goes_on_after(2).await {
            let (mut entry, mut run) = (client.any_server(), None);
            if self.sim.chance(0.5) {
                let open = self.post("/runs", json!({"label": "Redraft"}));
                run = client.send(&open, &mut entry, None).await.map(|opened: RunOpened| opened.run);
            }
            for _ in 0..self.sim.draw(1..6) {
                let edited = self.edit_words(&client, &mut entry, run.as_deref()).await;
                if let Some(EditReply { change, .. }) = edited.filter(|_| self.sim.chance(0.15)) {
                    let undo = self.post("/edits/undo", json!({"run": run, "first": change, "last": change}));
                    let word = self.serials.borrow().last().expect("the edit has one").word.clone();
                    self.remarks.borrow_mut().withdrawn.insert(word.clone(), None);
                    let undone = client.send::<EditReply>(&undo, &mut entry, None).await;
                    let change = undone.as_ref().map(|reply| reply.change.parse().expect("it names a change"));
                    self.remarks.borrow_mut().withdrawn.insert(word, change);
                    self.sim.world().count("edits taken back by Ctrl-Z", undone.is_some().into());
                }
                if !self.goes_on_after(2).await {
                    break;
                }
            }
            if let Some(run) = run {
                client.send::<RunClosed>(&self.post(&format!("/runs/{run}/close"), json!({})), &mut entry, None).await;
            }
        }
    }

    /// Puts a new word after another or in its place, by quote, by clause or by whole text.
    async fn edit_words(self: &Rc<Self>, client: &Client, entry: &mut usize, run: Option<&str>) -> Option<EditReply> {
        let clause = self.sim.chance(0.3).then(|| self.sim.draw(1..4).to_string());
        let (text, version) = match &clause {
            Some(name) => self
                .get(client, *entry, &format!("/clauses/{name}"))
                .await
                .map(|it: ClauseText| (it.text, it.version))?,
            None => self.get(client, *entry, "").await.map(|it: Doc| (it.text, it.version))?,
        };
        let plain =
            text.split([' ', '\n']).filter(|word| word.len() > 3 && word.bytes().all(|byte| byte.is_ascii_lowercase()));
        let (old, index) = (self.sim.pick(plain)?, self.serials.borrow().len());
        let word = format!("Z{index:04}Z");
        let new = if self.sim.chance(0.5) { word.clone() } else { format!("{old} {word}") };
        let (what, edit, base) = match self.sim.chance(0.6) {
            true => (
                "edits by quote",
                json!({"find": old, "replace": new, "clause": clause}),
                self.sim.chance(0.5).then_some(version),
            ),
            false => {
                ("edits by whole text", json!({"text": text.replacen(old, &new, 1), "clause": clause}), Some(version))
            }
        };
        let request = self.post("/edits", json!({"run": run, "base": base, "edits": [edit]}));
        let request = Request { is_shared: self.sim.chance(0.15), ..request };
        self.serials.borrow_mut().push(Serial {
            word,
            request: request.clone(),
            may_have_landed: false,
            is_saved: false,
        });
        let matter = self.clone();
        let observer: Observer<EditReply> = Rc::new(move |Answer { result, .. }| {
            let serial = &mut matter.serials.borrow_mut()[index];
            serial.may_have_landed |= !matches!(result, Err(Failed::Refused(_)));
            serial.is_saved |= result.as_ref().is_ok_and(|reply| reply.saved);
        });
        if request.is_shared {
            // A client in a hurry asks a second peer without waiting for the first.
            let (client, request, observer) = (client.clone(), request.clone(), observer.clone());
            self.sim.spawn(async move { drop(client.send(&request, &mut client.any_server(), Some(observer)).await) });
            self.sim.world().count("keyed edits sent to two peers at once", 1);
        }
        let reply = client.send(&request, entry, Some(observer)).await?;
        self.sim.world().count(what, 1);
        Some(reply)
    }

    /// No edit shows twice, and none that was refused shows at all. Lawyers' copies of a word do not count.
    pub(super) fn check_serials(&self, text: &str, authorship: &Authorship) {
        let (mut rest, mut own) = (text.chars(), String::new());
        for stretch in &authorship.stretches {
            let is_own = authorship.writers[stretch.writer as usize].author == "drafter";
            own.extend(rest.by_ref().take(stretch.len as usize).map(|c| if is_own { c } else { ' ' }));
        }
        for Serial { word, may_have_landed, .. } in self.serials.borrow().iter() {
            if own.matches(word).count() > usize::from(*may_have_landed) {
                self.fail(format!("{word} shows too often in {text:?}"));
            }
        }
    }

    /// A saved edit's key gives a receipt for good, whatever has become of its words.
    pub(super) async fn check_keys(&self, peer: usize) {
        let saved: Vec<Request> =
            self.serials.borrow().iter().filter(|it| it.is_saved).map(|it| it.request.clone()).collect();
        let Some(request) = self.sim.pick(saved) else { return };
        let reply = Client::new(&self.sim, "drafter", Kind::Agent).require::<EditReply>(peer, &request).await;
        if reply.is_some_and(|reply| !reply.repeated) {
            self.fail(format!("p{peer} took {} again", request.body));
        }
    }

    /// Sends only writes that must be refused, and that would need a run to be opened.
    pub(super) async fn blunder(self: Rc<Self>, client: Client) {
        while self.goes_on_after(12).await {
            let entry = client.any_server();
            let Some(Doc { version, .. }) = self.get(&client, entry, "?brief=true").await else { continue };
            let Some(runs) = self.get::<Value>(&client, entry, "/runs").await else { continue };
            let (others, first) = (&runs["runs"][0], json!({"at": 0, "insert": "\u{1f600}"}));
            let (rest, body) = match self.sim.draw(0..5) {
                0 => ("/edits", json!({"base": version, "edits": [first, {"at": 1_000_000, "insert": "x"}]})),
                1 => ("/edits", json!({"base": version, "unit": "utf16", "edits": [first, {"at": 1, "insert": "x"}]})),
                2 => ("/edits", json!({"base": version, "edits": [first, {"find": "qqqq", "replace": "x"}]})),
                3 => ("/edits", json!({"base": version, "run": others["run"], "edits": [first]})),
                _ => ("/edits/undo", json!({"first": others["first"], "last": others["last"]})),
            };
            let answer =
                client.ask::<Value>(client.any_server(), &self.post(rest, body.clone()), Some(2 * SECOND)).await;
            if answer.result.is_ok() {
                self.fail(format!("p{} took {body}", answer.by.peer));
            }
            self.sim
                .world()
                .count("bad writes refused", answer.refusal().is_some_and(|code| code != Code::CatchingUp).into());
        }
    }
}
