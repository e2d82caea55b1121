//! The Rust client of a Retract cluster.
//!
//! Every write gets a key, so sending it again is safe. A call that a peer does not answer is sent again, to the
//! document's other replicas too, until the client's patience runs out.
//!
//! ```no_run
//! # async fn example(token: &str) -> Result<(), retract_client::Error> {
//! use retract_client::{Client, api};
//!
//! let client = Client::new(["http://127.0.0.1:7400"], token)?;
//! let text = "Pay within 30 days.".into();
//! let (doc, _) = client.create(api::CreateDoc { title: "Terms".into(), text, ..Default::default() }).await?;
//!
//! let mut run = doc.start_run("Longer payment terms").await?;
//! run.edit(vec![api::Edit::Splice(api::Splice { at: 11, delete: 2, insert: "60".into() })]).await?;
//! let closed = run.close().await?;
//!
//! doc.revert(api::RevertRequest { run: Some(closed.run), ..Default::default() }).await?;
//! assert_eq!(doc.read().await?.text, "Pay within 30 days.");
//! # Ok(())
//! # }
//! ```

mod client;
mod distance;
mod doc;
mod error;
mod firm;
pub mod live;
mod progress;
mod proxy;
mod tls;
mod transport;
mod tried;
mod written;

pub use client::Client;
pub use doc::{Doc, Run};
pub use error::{Error, Result};
pub use retract_api as api;
#[doc(hidden)]
pub use tls::config as tls_config;
#[doc(hidden)]
pub use transport::http_client;
pub use transport::new_key;
pub use written::Written;
