//! The calls that concern matters, users, and the tokens of one's own agents.

use retract_api as api;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::transport::{Request, ensure_key};
use crate::{Client, Result};

impl Client {
    /// On a peer that is cut off, a wall would stop nobody elsewhere.
    async fn record<T: DeserializeOwned>(&self, path: &[&str], request: &impl Serialize) -> Result<T> {
        self.0.leave_cut_off_peer().await;
        self.0.call(Request::post(path, request)).await
    }

    pub async fn create_matter(&self, mut request: api::CreateMatter) -> Result<api::MatterSaved> {
        ensure_key(&mut request.key);
        self.record(&["matters"], &request).await
    }

    pub async fn matters(&self, query: &api::ListMatters) -> Result<api::MatterList> {
        self.0.call(Request::get(&["matters"]).query(query)).await
    }

    pub async fn matter(&self, matter: &str) -> Result<api::Matter> {
        self.0.call(Request::get(&["matters", matter])).await
    }

    pub async fn set_members(&self, matter: &str, mut request: api::SetMembers) -> Result<api::MatterSaved> {
        ensure_key(&mut request.key);
        self.record(&["matters", matter, "members"], &request).await
    }

    pub async fn set_wall(&self, matter: &str, mut request: api::SetWall) -> Result<api::Recorded> {
        ensure_key(&mut request.key);
        self.record(&["matters", matter, "walls"], &request).await
    }

    pub async fn users(&self, query: &api::ListUsers) -> Result<api::UserList> {
        self.0.call(Request::get(&["users"]).query(query)).await
    }

    pub async fn disable_user(&self, name: &str, mut request: api::DisableUser) -> Result<api::Recorded> {
        ensure_key(&mut request.key);
        self.record(&["users", name, "disable"], &request).await
    }

    /// Lets another account at the provider sign in under a name.
    pub async fn release_user(&self, name: &str, mut request: api::Write) -> Result<api::Recorded> {
        ensure_key(&mut request.key);
        self.record(&["users", name, "release"], &request).await
    }

    /// Makes a token for an agent that works for the caller. [`Self::revoke`] ends it.
    pub async fn create_token(&self, mut request: api::CreateToken) -> Result<api::TokenCreated> {
        ensure_key(&mut request.key);
        self.record(&["tokens"], &request).await
    }

    pub async fn tokens(&self) -> Result<api::TokenList> {
        self.0.call(Request::get(&["tokens"])).await
    }
}
