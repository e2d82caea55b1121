//! A cluster in this process, and plain blocking clients that hide nothing.

use std::collections::VecDeque;
use std::net::TcpStream;
use std::time::{Duration, Instant};

use retract_peer::access::{Claims, ClusterKey, Credential, Kind, new_claims};
use retract_peer::{Config, Level, Peer};
use serde_json::{Value, json};
use tungstenite::{Message, WebSocket};

pub const CONTRACT: &str = "# Services Agreement\n\n\
    ## 1. Fees\n\nThe Customer shall pay within 30 days of the invoice.\n\n\
    ## 2. Term\n\nThe term is one year. Either party may end it on 90 days\u{2019} notice.\n\n\
    ## 3. Law\n\nThe law of England governs.\n";

pub const HOUR_MS: i64 = 3_600_000;

const PATIENCE: Duration = Duration::from_secs(30);

pub fn eventually<T>(what: &str, mut check: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(found) = check() {
            return found;
        }
        assert!(Instant::now() < deadline, "never happened: {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

pub struct Cluster {
    peers: Vec<Option<Peer>>,
    urls: Vec<String>,
    key: ClusterKey,
    folder: tempfile::TempDir,
}

impl Cluster {
    pub fn start(size: usize) -> Self {
        Self::with_clock_errors(&vec![0; size])
    }

    /// One peer for each entry, whose clock is so many milliseconds ahead.
    pub fn with_clock_errors(errors_ms: &[i64]) -> Self {
        Self::configured(errors_ms, Level::NEWEST)
    }

    /// As during an upgrade.
    pub fn at_level(size: usize, level: Level) -> Self {
        Self::configured(&vec![0; size], level)
    }

    fn configured(errors_ms: &[i64], level: Level) -> Self {
        let size = errors_ms.len();
        let folder = tempfile::tempdir().unwrap();
        let key_file = folder.path().join("key");
        let key = ClusterKey::create(&key_file).unwrap();
        let mut peers: Vec<Peer> = Vec::new();
        for (index, &clock_error_ms) in errors_ms.iter().enumerate() {
            let (name, credential) = (format!("m{index}"), Credential::load(&key_file).unwrap());
            let join = peers.first().map(|first| first.profile().address.clone()).into_iter().collect();
            let config =
                Config { join, clock_error_ms, level, ..Config::local(folder.path().join(&name), credential, &name) };
            if index == 0 {
                retract_peer::found(&config.dir).unwrap();
            }
            let page = |_: &str, _| axum::Router::new().route("/", axum::routing::get(async || "a page"));
            peers.push(Peer::start(config, page).unwrap());
        }
        let urls = peers.iter().map(|peer| peer.profile().url.clone()).collect();
        let cluster = Self { peers: peers.into_iter().map(Some).collect(), urls, key, folder };
        for peer in 0..size {
            let formed = json!({"ready": true, "peers": size});
            eventually("the cluster forms", || {
                (cluster.bearing(peer, "").get("/v1/health").ok() == formed).then_some(())
            });
        }
        // A peer that has yet to hear that another is ready leaves that one out of a new document's first list of holders, and
        // the document's version then moves by itself.
        for peer in 0..size {
            let up = || column(&cluster.admin(peer).get("/v1/cluster").ok()["peers"], "up");
            eventually("all have answered", || (up() == json!(vec![true; size])).then_some(()));
        }
        cluster
    }

    pub fn stop(&mut self, peer: usize) {
        self.peers[peer] = None;
    }

    /// Starts a laptop, and gives its number once it is linked.
    pub fn add_laptop(&mut self, owner: &Claims) -> usize {
        let (number, name) = (self.peers.len(), format!("m{}", self.peers.len()));
        let join = self.peers.iter().flatten().take(1).map(|peer| peer.profile().address.clone()).collect();
        let credential = Credential::Laptop(self.key.enrol_laptop(owner));
        let config = Config { join, listen: None, ..Config::local(self.folder(number), credential, &name) };
        let peer = Peer::start(config, |_, _| axum::Router::new()).unwrap();
        self.urls.push(peer.profile().url.clone());
        self.peers.push(Some(peer));
        eventually("it is ready", || (self.bearing(number, "").get("/v1/ready").code == 200).then_some(()));
        number
    }

    pub fn folder(&self, peer: usize) -> std::path::PathBuf {
        self.folder.path().join(format!("m{peer}"))
    }

    /// Stops the only peer, and starts it again after `meanwhile`.
    pub fn restart(&mut self, peer: usize, meanwhile: impl FnOnce()) {
        self.stop(peer);
        meanwhile();
        let credential = Credential::load(&self.folder.path().join("key")).unwrap();
        let config = Config::local(self.folder(peer), credential, &format!("m{peer}"));
        let started = self.peers[peer].insert(Peer::start(config, |_, _| axum::Router::new()).unwrap());
        self.urls[peer] = started.profile().url.clone();
    }

    pub fn person(&self, peer: usize, author: &str) -> Client {
        self.claiming(peer, &new_claims(author, Kind::Person))
    }

    pub fn agent(&self, peer: usize) -> Client {
        self.claiming(peer, &new_claims("drafter", Kind::Agent))
    }

    /// The same agent, with a token made with `--reviewer`.
    pub fn reviewing_agent(&self, peer: usize) -> Client {
        self.claiming(peer, &Claims { reviewer: true, ..new_claims("drafter", Kind::Agent) })
    }

    pub fn admin(&self, peer: usize) -> Client {
        self.claiming(peer, &new_claims("operator", Kind::Admin))
    }

    pub fn claiming(&self, peer: usize, claims: &Claims) -> Client {
        self.bearing(peer, &self.key.sign(claims))
    }

    pub fn bearing(&self, peer: usize, token: &str) -> Client {
        let config =
            ureq::Agent::config_builder().http_status_as_error(false).proxy(None).timeout_global(Some(PATIENCE));
        Client { url: self.urls[peer].clone(), token: token.to_owned(), http: config.build().into() }
    }

    /// The path of a new document that every peer can serve.
    pub fn document(&self, text: &str) -> String {
        let created = self.person(0, "clerk").post("/v1/docs", json!({"title": "Services", "text": text})).status(201);
        format!("/v1/docs/{}", string(&created["id"]))
    }

    /// The peers that hold a document, and those that do not.
    pub fn holders(&self, doc: &str) -> (Vec<usize>, Vec<usize>) {
        let replicas = self.admin(0).get(doc).ok()["replicas"].take();
        (0..self.urls.len()).partition(|&peer| list(&replicas).iter().any(|replica| replica["url"] == self.urls[peer]))
    }

    /// Waits until every running peer gives the same version, and returns the text.
    pub fn settled_text(&self, doc: &str) -> String {
        let readers: Vec<_> =
            (0..self.urls.len()).filter(|&peer| self.peers[peer].is_some()).map(|peer| self.admin(peer)).collect();
        eventually("the replicas agree", || {
            let read: Vec<Value> = readers.iter().map(|reader| reader.get(doc).ok()).collect();
            let agree =
                read.iter().all(|each| each["version"] == read[0]["version"] && each["text"] == read[0]["text"]);
            agree.then(|| string(&read[0]["text"]))
        })
    }
}

pub fn string(value: &Value) -> String {
    value.as_str().unwrap_or_else(|| panic!("not a string: {value}")).to_owned()
}

pub fn list(value: &Value) -> &[Value] {
    value.as_array().unwrap_or_else(|| panic!("not a list: {value}"))
}

/// One field of each entry.
pub fn column(entries: &Value, field: &str) -> Value {
    list(entries).iter().map(|entry| entry[field].clone()).collect()
}

pub struct Client {
    pub url: String,
    pub token: String,
    http: ureq::Agent,
}

pub struct Reply {
    pub code: u16,
    pub headers: ureq::http::HeaderMap,
    pub body: Value,
    call: String,
}

impl Reply {
    #[track_caller]
    pub fn status(self, status: u16) -> Value {
        assert_eq!(self.code, status, "{}: {}", self.call, self.body);
        self.body
    }

    #[track_caller]
    pub fn ok(self) -> Value {
        self.status(200)
    }

    #[track_caller]
    pub fn refused(mut self, status: u16, code: &str) -> Value {
        let error = self.body["error"].take();
        assert_eq!((self.code, &error["code"]), (status, &json!(code)), "{}: {error} {}", self.call, self.body);
        assert!(!string(&error["message"]).is_empty());
        error
    }
}

impl Client {
    pub fn get(&self, path: &str) -> Reply {
        self.send("GET", path, &[], b"")
    }

    pub fn post(&self, path: &str, body: Value) -> Reply {
        self.send("POST", path, &[], body.to_string().as_bytes())
    }

    pub fn send(&self, method: &str, path: &str, headers: &[(&str, &str)], body: &[u8]) -> Reply {
        let mut request = ureq::http::Request::builder().method(method).uri(format!("{}{path}", self.url));
        if !self.token.is_empty() {
            request = request.header("authorization", format!("Bearer {}", self.token));
        }
        let request = headers.iter().fold(request, |request, (name, value)| request.header(*name, *value));
        let response = match body {
            [] => self.http.run(request.body(()).unwrap()),
            _ => self.http.run(request.body(body).unwrap()),
        };
        let (head, mut body) = response.unwrap().into_parts();
        let body =
            serde_json::from_slice(&body.with_config().limit(u64::MAX).read_to_vec().unwrap()).unwrap_or_default();
        Reply { code: head.status.as_u16(), headers: head.headers, body, call: format!("{method} {path}") }
    }

    pub fn version(&self, doc: &str) -> String {
        string(&self.get(doc).ok()["version"])
    }

    pub fn open_run(&self, doc: &str) -> String {
        string(&self.post(&format!("{doc}/runs"), json!({"label": "Redraft"})).status(201)["run"])
    }

    pub fn replace(&self, doc: &str, run: Option<&str>, find: &str, replace: &str) -> Reply {
        self.post(&format!("{doc}/edits"), json!({"run": run, "edits": [{"find": find, "replace": replace}]}))
    }

    pub fn revert(&self, doc: &str, selection: Value) -> Reply {
        self.post(&format!("{doc}/reverts"), selection)
    }

    /// A socket that has said nothing yet.
    pub fn socket(&self, doc: &str) -> Live {
        let address = self.url.trim_start_matches("http://");
        let stream = TcpStream::connect(address).unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        let config = tungstenite::protocol::WebSocketConfig::default().max_frame_size(None);
        let opened = tungstenite::client::client_with_config(format!("ws://{address}{doc}/live"), stream, Some(config));
        Live { socket: opened.unwrap().0, lines: VecDeque::new(), mirror: Vec::new(), version: String::new() }
    }

    /// A socket that counts in UTF-16 and has been welcomed.
    pub fn live(&self, doc: &str) -> Live {
        let mut live = self.socket(doc);
        live.send(&[json!({"hello": {"token": self.token, "unit": "utf16"}})]);
        live.expect("welcome");
        live
    }
}

/// Keeps a mirror of the peer's text from the messages that it reads.
pub struct Live {
    pub socket: WebSocket<TcpStream>,
    lines: VecDeque<Value>,
    pub mirror: Vec<u16>,
    pub version: String,
}

impl Live {
    /// As one frame.
    pub fn send(&mut self, messages: &[Value]) {
        let lines: Vec<String> = messages.iter().map(Value::to_string).collect();
        self.socket.send(Message::text(lines.join("\n"))).unwrap();
    }

    /// The next message's type and content, or `None` once the peer has closed the socket.
    pub fn next(&mut self) -> Option<(String, Value)> {
        while self.lines.is_empty() {
            match self.socket.read() {
                Ok(Message::Text(frame)) => self.lines.extend(frame.lines().map(|line| line.parse::<Value>().unwrap())),
                Err(tungstenite::Error::Io(error)) if error.kind() == std::io::ErrorKind::WouldBlock => {
                    panic!("no message")
                }
                _ => return None,
            }
        }
        let Some(Value::Object(message)) = self.lines.pop_front() else { panic!("a message is an object") };
        let (kind, content) = message.into_iter().next().unwrap();
        if kind == "welcome" || kind == "change" {
            self.apply(&content);
        }
        Some((kind, content))
    }

    /// Skips to the next message of a type. An error on the way fails the test.
    #[track_caller]
    pub fn expect(&mut self, wanted: &str) -> Value {
        let deadline = Instant::now() + PATIENCE;
        loop {
            let (kind, content) = self.next().unwrap_or_else(|| panic!("closed before a {wanted}"));
            if kind == wanted {
                return content;
            }
            assert!(kind != "error" && Instant::now() < deadline, "a {kind} in place of a {wanted}: {content}");
        }
    }

    pub fn open_run(&mut self, n: u64) -> String {
        self.send(&[json!({"open": {"n": n, "automatic": true}})]);
        string(&self.expect("opened")["run"])
    }

    pub fn await_saved(&mut self, n: u64) {
        while self.expect("saved")["n"] != n {}
    }

    pub fn catch_up(&mut self, version: &str) {
        while self.version != version {
            self.expect("change");
        }
    }

    pub fn text(&self) -> String {
        String::from_utf16(&self.mirror).unwrap()
    }

    fn apply(&mut self, content: &Value) {
        self.version = content["version"].as_str().unwrap_or_default().to_owned();
        if let Some(text) = content["text"].as_str() {
            self.mirror = text.encode_utf16().collect();
        }
        for patch in list(&content["patches"]) {
            let (at, delete) = (patch["at"].as_u64().unwrap() as usize, patch["delete"].as_u64().unwrap_or(0) as usize);
            self.mirror.splice(at..at + delete, patch["insert"].as_str().unwrap_or_default().encode_utf16());
        }
    }
}
