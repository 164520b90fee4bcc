//! Tells a proxy from any other service that logs only a request ID and a duration. A proxy's span encloses the spans
//! of its request, whereas another service may as well be their callee.

use super::LoggedDuration;
use insitu_formats::{Event, LineFormat};

/// A field whose name starts with one of these, in any letter case, is about the server that a request was passed to.
const FORWARDING_PREFIXES: [&str; 5] =
    ["upstream", "backend", "proxy", "downstream", "ServiceAddr"];
/// A service is a proxy if its name has one of these words.
const PROXY_WORDS: [&str; 15] = [
    "proxy",
    "ingress",
    "edge",
    "lb",
    "loadbalancer",
    "balancer",
    "sidecar",
    "nginx",
    "openresty",
    "envoy",
    "haproxy",
    "traefik",
    "caddy",
    "varnish",
    "kong",
];
/// A gateway is a proxy if its name starts with one of these words. `payment-gateway` is usually a callee.
const GATEWAY_WORDS: [&str; 4] = ["gateway", "api", "http", "web"];

/// Whether `event` is in the format of an access log, or names a server behind its own.
pub(super) fn is_proxy_event(event: &Event<'_>) -> bool {
    let is_forwarding = |name: &[u8]| {
        FORWARDING_PREFIXES.iter().any(|prefix| {
            (name.get(..prefix.len()))
                .is_some_and(|start| start.eq_ignore_ascii_case(prefix.as_bytes()))
        })
    };
    event.format == LineFormat::Access || event.fields().any(|field| is_forwarding(field.name))
}

/// Whether an event of `service` that states `duration` and has no span ID is a proxy's.
pub fn is_proxy(duration: LoggedDuration, service: &str) -> bool {
    duration.is_from_proxy || is_proxy_service(service)
}

pub(super) fn is_proxy_service(name: &str) -> bool {
    let words = name.split(|character: char| !character.is_alphabetic());
    let is_among =
        |word: &str, known: &[&str]| known.iter().any(|known| word.eq_ignore_ascii_case(known));
    let is_gateway = words.clone().any(|word| is_among(word, &["gateway"]))
        && (words.clone().next()).is_some_and(|word| is_among(word, &GATEWAY_WORDS));
    is_gateway || words.clone().any(|word| is_among(word, &PROXY_WORDS))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_proxy_is_known_by_a_word_of_its_name() {
        for name in [
            "gateway",
            "API-Gateway",
            "ingress-nginx",
            "lb2",
            "auth_proxy",
        ] {
            assert!(is_proxy_service(name), "{name}");
        }
        for name in ["ledger", "payment-gateway", "api", "bulb"] {
            assert!(!is_proxy_service(name), "{name}");
        }
    }
}
