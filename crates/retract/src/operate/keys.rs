//! `retract init`, `found`, `token` and `laptop`. They work on files alone, with no peer running.

use std::io::IsTerminal;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use retract_peer::access::{Claims, ClusterKey, Kind, new_claims};

use crate::terminal::{say, tell};

const MAX_NAME_CHARS: usize = 100;

/// Keeps a token within what proxies allow in a header.
const MAX_DOCS: usize = 100;
const MAX_GROUPS: usize = 100;

pub fn init(path: &Path) -> Result<()> {
    ClusterKey::create(path)?;
    say!("Wrote a new cluster's key to {}. Copy it to each server, and to nobody else.", path.display());
    Ok(())
}

pub fn found(dir: &Path) -> Result<()> {
    retract_peer::found(dir).with_context(|| format!("cannot found a cluster in {}", dir.display()))?;
    say!("Founded a cluster in {}. Start a peer there, and have the others join it.", dir.display());
    Ok(())
}

/// A token with no limits and the usual lifetime.
pub fn mint(key_file: &Path, author: &str, kind: Kind) -> Result<String> {
    Ok(ClusterKey::load(key_file)?.sign(&new_claims(author, kind)))
}

/// The author that a local cluster takes its user for.
pub fn login_name() -> String {
    std::env::var("USER").ok().and_then(|user| name(&user).ok()).unwrap_or("you".into())
}

/// What tokens and laptop credentials have in common.
#[derive(clap::Args)]
struct Grant {
    /// The cluster's key
    #[arg(long, value_name = "KEYFILE")]
    key: PathBuf,
    /// The name under which the bearer's edits appear
    #[arg(long, value_name = "NAME", value_parser = name)]
    author: String,
    /// How long it lasts, such as 12h, 30d or 1y
    #[arg(long, value_name = "TIME", default_value = "90d", value_parser = humantime::parse_duration)]
    expires: Duration,
    /// A group that the bearer is in, which matters can list as group:NAME. May be repeated
    #[arg(long = "group", value_name = "NAME", value_parser = name)]
    groups: Vec<String>,
}

impl Grant {
    fn claims(&self, kind: Kind) -> Result<Claims> {
        let century = Duration::from_secs(100 * 366 * 24 * 3_600);
        ensure!(!self.expires.is_zero() && self.expires <= century, "--expires must be above zero and at most 100y");
        ensure!(self.groups.len() <= MAX_GROUPS, "a token can name at most {MAX_GROUPS} groups");
        let claims = Claims { groups: self.groups.clone(), ..new_claims(&self.author, kind) };
        Ok(Claims { expires_ms: claims.issued_ms + self.expires.as_millis() as u64, ..claims })
    }

    /// Scripts get the token alone, even if they merge both outputs.
    fn print(&self, claims: &Claims, token: &str) {
        say!("{token}");
        if std::io::stderr().is_terminal() {
            let life = humantime::format_duration(self.expires);
            tell!("It lasts {life}. To withdraw it sooner: retract revoke {}", claims.id);
        }
    }
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum KindArg {
    Person,
    Agent,
    Admin,
    Monitor,
}

#[derive(clap::Args)]
pub struct Token {
    #[command(flatten)]
    grant: Grant,
    /// An admin can also open restricted documents and operate the cluster. A monitor can only read /metrics
    #[arg(long)]
    kind: KindArg,
    /// Whom an agent works for. It also gets in by that name, and a wall or a revocation of that name stops it
    #[arg(long = "for", value_name = "NAME", value_parser = name)]
    works_for: Option<String>,
    /// Limit the token to this document, by its full ID. May be repeated
    #[arg(long = "doc", value_name = "ID", value_parser = document)]
    docs: Vec<String>,
    /// Limit the token to reading
    #[arg(long)]
    read_only: bool,
    // Lets an agent do a reviewer's work. The gain was not measured. Off because a rogue agent could undo its own
    // taking back. Turn it on for an agent that is trusted to check others. See journal/access.md.
    /// Let an agent undo people's reverts and sweep other authors, as a person can
    #[arg(long, conflicts_with = "read_only")]
    reviewer: bool,
}

impl Token {
    pub fn run(self) -> Result<()> {
        let kind = match self.kind {
            KindArg::Person => Kind::Person,
            KindArg::Agent => Kind::Agent,
            KindArg::Admin => Kind::Admin,
            KindArg::Monitor => Kind::Monitor,
        };
        ensure!(self.docs.len() <= MAX_DOCS, "a token can name at most {MAX_DOCS} documents");
        ensure!(self.docs.is_empty() || kind != Kind::Admin, "an admin's token cannot be limited to documents");
        ensure!(self.works_for.is_none() || kind == Kind::Agent, "only an agent's token can be --for someone");
        let docs = Some(self.docs).filter(|docs| !docs.is_empty());
        let claims = Claims { docs, read_only: self.read_only, reviewer: self.reviewer, ..self.grant.claims(kind)? };
        let claims = self.works_for.iter().fold(claims, |claims, person| claims.working_for(person));
        self.grant.print(&claims, &ClusterKey::load(&self.grant.key)?.sign(&claims));
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct Laptop {
    #[command(flatten)]
    grant: Grant,
    /// The file to create. The laptop's peer takes it as its --key
    file: PathBuf,
}

impl Laptop {
    pub fn run(self) -> Result<()> {
        let claims = self.grant.claims(Kind::Person)?;
        let credential = ClusterKey::load(&self.grant.key)?.enrol_laptop(&claims);
        credential.write(&self.file)?;
        self.grant.print(&claims, credential.token());
        Ok(())
    }
}

/// An author's, a machine's or an office's name, which other people's screens and logs will show.
pub fn name(text: &str) -> Result<String> {
    ensure!(!text.is_empty() && text.trim() == text, "a name cannot be empty, or start or end with a space");
    ensure!(text.chars().count() <= MAX_NAME_CHARS, "a name has at most {MAX_NAME_CHARS} characters");
    ensure!(!text.contains(char::is_control), "a name cannot hold control characters");
    Ok(text.to_owned())
}

fn document(text: &str) -> Result<String> {
    let whole = text.len() == 32 && text.bytes().all(|byte| byte.is_ascii_hexdigit());
    ensure!(whole, "a token needs all 32 digits of a document's ID; `retract ls --json` shows them");
    Ok(text.to_ascii_lowercase())
}
