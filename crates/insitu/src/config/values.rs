//! Values that are validated while they are parsed, so that an error has their position.

use insitu_query::Micros;
use insitu_query::time::{TimeError, parse_duration};
use serde::Deserialize;
use std::str::FromStr;
use tracing::level_filters::{LevelFilter, ParseLevelFilterError};

/// A duration such as `500ms`, or a signed one such as `-1.5s`.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(try_from = "String")]
pub struct Duration<const IS_SIGNED: bool = false>(pub Micros);

impl<const IS_SIGNED: bool> TryFrom<String> for Duration<IS_SIGNED> {
    type Error = TimeError;

    fn try_from(text: String) -> Result<Self, TimeError> {
        match text.strip_prefix('-') {
            Some(magnitude) if IS_SIGNED => Ok(Duration(-parse_duration(magnitude)?)),
            _ => parse_duration(&text).map(Duration),
        }
    }
}

/// `off`, `error`, `warn`, `info`, `debug` or `trace`.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(try_from = "String")]
pub struct LogLevel(pub LevelFilter);

impl TryFrom<String> for LogLevel {
    type Error = ParseLevelFilterError;

    fn try_from(text: String) -> Result<LogLevel, ParseLevelFilterError> {
        text.parse().map(LogLevel)
    }
}

/// The name of a node or a user, which is also the name of its directory.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "String")]
pub struct Name(pub String);

impl TryFrom<String> for Name {
    type Error = String;

    fn try_from(name: String) -> Result<Name, String> {
        if name.is_empty()
            || name.starts_with('.')
            || name.contains(|c: char| c == '/' || c.is_control())
        {
            return Err(format!(
                "invalid name {name:?}: it must not be empty, start with a dot, or hold a slash or control code"
            ));
        }
        Ok(Name(name))
    }
}

impl FromStr for Name {
    type Err = String;

    fn from_str(name: &str) -> Result<Name, String> {
        name.to_owned().try_into()
    }
}

/// `host:port`, where the host is a DNS name, an IPv4 address or a bracketed IPv6 address.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "String")]
pub struct Address {
    pub host: String,
    pub port: u16,
}

impl TryFrom<String> for Address {
    type Error = String;

    fn try_from(text: String) -> Result<Address, String> {
        let is_host = |host: &str| match host
            .strip_prefix('[')
            .and_then(|host| host.strip_suffix(']'))
        {
            Some(ipv6) => ipv6.parse::<std::net::Ipv6Addr>().is_ok(),
            None => {
                !host.is_empty()
                    && host
                        .chars()
                        .all(|c| c.is_ascii_alphanumeric() || "-._".contains(c))
            }
        };
        text.rsplit_once(':')
            .and_then(|(host, port)| {
                Some(Address {
                    host: host.to_owned(),
                    port: port.parse().ok()?,
                })
            })
            .filter(|address| address.port != 0 && is_host(&address.host))
            .ok_or_else(|| {
                format!("invalid address {text:?}: expected host:port, such as \"10.0.0.7:7441\"")
            })
    }
}

impl std::fmt::Display for Address {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}:{}", self.host, self.port)
    }
}
