//! The flags that choose which fields tie events into traces.

use crate::oracle::TraceKey;
use insitu_formats::normalize_trace_id;

const TRACE_ID: &str = "trace_id";
const REQUEST_ID: &str = "request_id";

#[derive(
    Clone, Debug, Default, PartialEq, Eq, clap::Args, serde::Serialize, serde::Deserialize,
)]
pub struct Linking {
    #[arg(long)]
    pub key: Option<String>,
    #[arg(long)]
    pub link: Vec<String>,
    #[arg(long)]
    pub no_link: bool,
}

impl Linking {
    /// The ID fields by rank. The first is the key.
    pub fn list_fields(&self) -> Vec<&str> {
        let fields = match self.key.as_deref() {
            None | Some(TRACE_ID) => vec![TRACE_ID, REQUEST_ID],
            Some(REQUEST_ID) => vec![REQUEST_ID, TRACE_ID],
            Some(key) => vec![key],
        };
        fields
            .into_iter()
            .chain(self.link.iter().map(String::as_str))
            .collect()
    }

    pub fn has_default_key(&self) -> bool {
        self.key.as_deref().is_none_or(|key| key == TRACE_ID)
    }

    /// Whether the field of `rank` is one of `--link`.
    pub fn is_link_rank(&self, rank: usize) -> bool {
        rank >= self.list_fields().len() - self.link.len()
    }

    /// The form in which equal values of the key are equal.
    pub fn normalize_key(&self, value: &str) -> Option<TraceKey> {
        normalize_value(self.list_fields()[0], value.as_bytes())
    }

    /// The form in which `value` can be an ID of each rank.
    pub fn list_readings(&self, value: &str) -> Vec<(usize, TraceKey)> {
        let fields = self.list_fields().into_iter().enumerate();
        fields
            .filter_map(|(rank, field)| Some((rank, normalize_value(field, value.as_bytes())?)))
            .collect()
    }

    pub fn to_arguments(&self) -> Vec<String> {
        let keys = self.key.iter().map(|field| format!("--key={field}"));
        let links = self.link.iter().map(|field| format!("--link={field}"));
        keys.chain(links)
            .chain(self.no_link.then(|| "--no-link".into()))
            .collect()
    }
}

/// Trace and request IDs have several spellings, and values that mean "none". Other fields are taken as logged.
pub fn normalize_value(field: &str, value: &[u8]) -> Option<TraceKey> {
    let value = match field {
        TRACE_ID | REQUEST_ID => &normalize_trace_id(value)?,
        _ => value,
    };
    Some(String::from_utf8_lossy(value).into_owned())
}

/// The last 16 digits of a 128-bit ID, or else `id`.
pub fn get_low_half(id: &str) -> &str {
    let is_long = id.len() == 32 && id.bytes().all(|byte| byte.is_ascii_hexdigit());
    if is_long { &id[16..] } else { id }
}
