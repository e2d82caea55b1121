//! The proxy that the environment names.

use reqwest::{NoProxy, Proxy};

use crate::{Error, Result};

const THIS_MACHINE: &str = "localhost,127.0.0.0/8,::1";

/// Only for `https`, since a proxy could read the token in any other request.
pub fn from_environment() -> Result<Option<Proxy>> {
    let Some(url) = variable("https_proxy") else { return Ok(None) };
    // The URL may hold a password, so the error does not repeat it.
    let proxy =
        Proxy::https(url).map_err(|_| Error::Invalid("HTTPS_PROXY looks like http://proxy.example.com:3128".into()))?;
    Ok(Some(
        proxy.no_proxy(NoProxy::from_string(&format!("{THIS_MACHINE},{}", variable("no_proxy").unwrap_or_default()))),
    ))
}

fn variable(name: &str) -> Option<String> {
    std::env::var(name).or_else(|_| std::env::var(name.to_uppercase())).ok().filter(|value| !value.is_empty())
}
