//! The proxy that the environment names. Libraries differ on `NO_PROXY`, so `clients/no_proxy.json` fixes its rule.

use std::net::IpAddr;

use ipnet::IpNet;
use reqwest::{Proxy, Url};

use crate::{Error, Result};

const THIS_MACHINE: &str = "localhost,127.0.0.0/8,::1";

/// Only for `https`, since a proxy could read the token in any other request.
pub fn from_environment() -> Result<Option<Proxy>> {
    let Some(named) = variable("https_proxy") else { return Ok(None) };
    // The URL may hold a password, so the error does not repeat it.
    let proxy = Url::parse(&if named.contains("://") { named } else { format!("http://{named}") })
        .map_err(|_| Error::Invalid("HTTPS_PROXY looks like http://proxy.example.com:3128".into()))?;
    let no_proxy = variable("no_proxy").unwrap_or_default();
    Ok(Some(Proxy::custom(move |url| (url.scheme() == "https" && !spares(&no_proxy, url)).then(|| proxy.clone()))))
}

fn spares(no_proxy: &str, url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    let own_port = format!(":{}", url.port_or_known_default().unwrap_or_default());
    let is_match = |entry: &str| {
        let name = entry.strip_suffix(&own_port).unwrap_or(entry).trim_matches(['[', ']']);
        match host.parse::<IpAddr>() {
            _ if name == "*" => true,
            Ok(address) => name.parse() == Ok(address) || name.parse::<IpNet>().is_ok_and(|net| net.contains(&address)),
            Err(_) => format!(".{host}").ends_with(&format!(".{}", name.trim_start_matches(['*', '.']))),
        }
    };
    format!("{THIS_MACHINE},{no_proxy}").to_lowercase().replace(',', " ").split_whitespace().any(is_match)
}

fn variable(name: &str) -> Option<String> {
    std::env::var(name).or_else(|_| std::env::var(name.to_uppercase())).ok().filter(|value| !value.is_empty())
}

#[test]
fn no_proxy_is_read_as_in_the_other_clients() {
    let table: serde_json::Value = serde_json::from_str(include_str!("../../../clients/no_proxy.json")).unwrap();
    for case in table["cases"].as_array().unwrap() {
        let url = Url::parse(case["url"].as_str().unwrap()).unwrap();
        for outcome in ["spares", "misses"] {
            for list in case[outcome].as_array().unwrap() {
                assert_eq!(spares(list.as_str().unwrap(), &url), outcome == "spares", "{list} {outcome} {url}");
            }
        }
    }
}
