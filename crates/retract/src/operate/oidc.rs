//! A server's settings for signing people in.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use retract_peer::Oidc;

const USUAL_SCOPES: &str = "openid profile email";
const USUAL_HOURS: f64 = 10.0;
const MOST_HOURS: f64 = 30.0 * 24.0;

#[derive(Default, PartialEq, clap::Args)]
#[command(next_help_heading = "Signing in")]
pub struct OidcSettings {
    /// The OpenID Connect provider. It needs the next three too
    #[arg(long, value_name = "URL")]
    oidc_issuer: Option<String>,
    /// What the provider calls Retract
    #[arg(long, value_name = "ID")]
    oidc_client_id: Option<String>,
    /// Holds the secret that goes with that
    #[arg(long, value_name = "FILE")]
    oidc_secret_file: Option<PathBuf>,
    /// The claim that gives an author's name, such as email. Users must not be able to set it themselves
    #[arg(long, value_name = "CLAIM")]
    oidc_author_claim: Option<String>,
    /// What to ask the provider for, with spaces between them [default: openid profile email]
    #[arg(long, value_name = "SCOPES")]
    oidc_scopes: Option<String>,
    /// The claim that lists someone's groups [default: groups]
    #[arg(long, value_name = "CLAIM")]
    oidc_groups_claim: Option<String>,
    /// Whoever is in this group signs in as an admin
    #[arg(long, value_name = "GROUP")]
    oidc_admin_group: Option<String>,
    /// How long a token from signing in lasts [default: 10]
    #[arg(long, value_name = "HOURS")]
    oidc_hours: Option<f64>,
    /// The firm's one address. The provider sends people back to /oauth/callback there [default: --url]
    #[arg(long, value_name = "URL")]
    oidc_url: Option<String>,
}

impl OidcSettings {
    /// Fills in whatever the flags left out, and takes those settings out of the file.
    pub fn or_file(self, file: &mut toml::Table, beside: impl Fn(Option<PathBuf>) -> Option<PathBuf>) -> Result<Self> {
        fn take<T: serde::de::DeserializeOwned>(file: &mut toml::Table, name: &'static str) -> Result<Option<T>> {
            file.remove(name).map(toml::Value::try_into).transpose().context(name)
        }
        Ok(Self {
            oidc_issuer: self.oidc_issuer.or(take(file, "oidc-issuer")?),
            oidc_client_id: self.oidc_client_id.or(take(file, "oidc-client-id")?),
            oidc_secret_file: self.oidc_secret_file.or(beside(take(file, "oidc-secret-file")?)),
            oidc_author_claim: self.oidc_author_claim.or(take(file, "oidc-author-claim")?),
            oidc_scopes: self.oidc_scopes.or(take(file, "oidc-scopes")?),
            oidc_groups_claim: self.oidc_groups_claim.or(take(file, "oidc-groups-claim")?),
            oidc_admin_group: self.oidc_admin_group.or(take(file, "oidc-admin-group")?),
            oidc_hours: self.oidc_hours.or(take(file, "oidc-hours")?),
            oidc_url: self.oidc_url.or(take(file, "oidc-url")?),
        })
    }

    pub fn into_config(self) -> Result<Option<Oidc>> {
        if self == Self::default() {
            return Ok(None);
        }
        let needs = |name: &str| format!("signing in needs --oidc-{name}, or `oidc-{name}` in the --config file");
        let given = |value: Option<String>, name| value.filter(|it| !it.is_empty()).with_context(|| needs(name));
        let hours = self.oidc_hours.unwrap_or(USUAL_HOURS);
        ensure!(hours > 0.0 && hours <= MOST_HOURS, "--oidc-hours is above 0, and at most {MOST_HOURS}");
        let url = self.oidc_url.map(|url| url.trim_end_matches('/').to_owned());
        let is_url = |url: &String| url.starts_with("https://") || url.starts_with("http://");
        ensure!(url.iter().all(is_url), "--oidc-url starts with https:// or http://");
        Ok(Some(Oidc {
            issuer: given(self.oidc_issuer, "issuer")?,
            client_id: given(self.oidc_client_id, "client-id")?,
            secret_file: self.oidc_secret_file.with_context(|| needs("secret-file"))?,
            author_claim: given(self.oidc_author_claim, "author-claim")?,
            scopes: self.oidc_scopes.as_deref().unwrap_or(USUAL_SCOPES).split_whitespace().map(Into::into).collect(),
            groups_claim: self.oidc_groups_claim.unwrap_or("groups".into()),
            admin_group: self.oidc_admin_group,
            life: Duration::from_secs_f64(hours * 3_600.0),
            url,
        }))
    }
}
