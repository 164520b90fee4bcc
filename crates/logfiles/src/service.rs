//! The service name that a stream's path suggests.

use crate::names::{StemNumber, list_base_names, strip_log_extension};
use crate::stream::Stream;
use regex::Regex;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

/// The characters of the random parts of Kubernetes names, which exclude vowels and the digits 0, 1 and 3.
const RANDOM: &str = "[bcdfghjklmnpqrstvwxz24-9]";

fn compile_regex(pattern: &str) -> Regex {
    Regex::new(pattern).expect("the pattern is a valid constant")
}

/// Kubernetes cuts the prefix of a generated name so that the name has this length.
const MAX_POD_NAME_LENGTH: usize = 63;

/// The pod's name, if `stream_path` is that of a container's log.
pub(crate) fn find_pod_name(stream_path: &Path) -> Option<&str> {
    static KUBELET_LAYOUTS: LazyLock<[Regex; 2]> = LazyLock::new(|| {
        [
            // NAMESPACE_POD_UID/CONTAINER/RESTART.log
            compile_regex(r"(?:^|/)[^/_]+_([^/_]+)_[^/_]+/[^/]+/\d+\.log$"),
            // POD_NAMESPACE_CONTAINER-ID.log
            compile_regex(r"(?:^|/)([^/_]+)_[^/_]+_[^/_]+-[0-9a-f]{64}\.log$"),
        ]
    });
    let path = stream_path.to_str()?;
    let captures = KUBELET_LAYOUTS
        .iter()
        .find_map(|layout| layout.captures(path))?;
    Some(captures.get(1)?.as_str())
}

pub(crate) fn derive_service(stream_path: &Path) -> String {
    static DEPLOYMENT_SUFFIX: LazyLock<Regex> = LazyLock::new(|| {
        compile_regex(&format!(
            "-(?:{RANDOM}{{6,10}}|[0-9a-f]{{8,10}})-[a-z0-9]{{5}}$"
        ))
    });
    // Outside the kubelet's layouts, such a suffix could be an instance number or an abbreviation.
    static POD_SUFFIX: LazyLock<Regex> =
        LazyLock::new(|| compile_regex(&format!(r"-(?:{RANDOM}{{5}}|\d+)$")));
    static CUT_SUFFIX: LazyLock<Regex> =
        LazyLock::new(|| compile_regex(&format!("(?:-{RANDOM}{{0,10}})?{RANDOM}{{5}}$")));

    if let Some(pod) = find_pod_name(stream_path) {
        let suffix = if DEPLOYMENT_SUFFIX.is_match(pod) {
            &DEPLOYMENT_SUFFIX
        } else if pod.len() == MAX_POD_NAME_LENGTH && CUT_SUFFIX.is_match(pod) {
            &CUT_SUFFIX
        } else {
            &POD_SUFFIX
        };
        return suffix.replace(pod, "").into_owned();
    }
    let name = list_base_names(stream_path.file_name().unwrap_or_default())
        .pop()
        .unwrap_or_default();
    let stem = strip_log_extension(&name)
        .unwrap_or(&name)
        .to_string_lossy();
    DEPLOYMENT_SUFFIX.replace(&stem, "").into_owned()
}

impl Stream {
    /// The path and the default service of the log that this stream may be a rotation of, as `app3.log` is of winston's
    /// `app.log`.
    pub fn get_stem_service(&self) -> Option<(PathBuf, String)> {
        let (name, number) = StemNumber::parse(self.path.file_name()?)?;
        let path = self.path.with_file_name(name);
        let service = derive_service(&path);
        (number.value > 0 && !number.is_instance_style).then_some((path, service))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pods_of_a_deployment_with_a_name_of_any_length_have_one_service() {
        for length in 40..=63 {
            let deployment = format!("shop-{}", "a".repeat(length - 5));
            let prefix = format!("{deployment}-7b598fc7d9-");
            let pod = format!("{}x7k2p", &prefix[..prefix.len().min(58)]);
            let path = format!("/var/log/pods/shop_{pod}_0b1e-77/app/0.log");
            assert_eq!(derive_service(path.as_ref()), deployment[..length.min(58)]);
        }
    }

    #[test]
    fn service_is_the_name_without_suffixes() {
        let container_link = format!(
            "/var/log/containers/cart-9cdb6588f-554sm_shop_app-{}.log",
            "0f".repeat(32)
        );
        for (path, expected) in [
            ("/logs/payment.log", "payment"),
            ("/logs/nova-api.log", "nova-api"),
            ("/logs/app-1.log", "app-1"),
            ("/logs/syslog", "syslog"),
            ("/logs/api.access.jsonl", "api.access"),
            (
                "/logs/ts-basic-service-5dc8d4f9fd-46997.log",
                "ts-basic-service",
            ),
            (
                "/logs/shippingservice-7b598fc7d-lmggd.log",
                "shippingservice",
            ),
            ("/logs/order-processor-audit.log", "order-processor-audit"),
            (
                "/var/log/pods/shop_cart-9cdb6588f-554sm_0b1e-77/app/0.log",
                "cart",
            ),
            ("/var/log/pods/shop_kafka-2_0b1e-77/broker/3.log", "kafka"),
            (
                "/var/log/pods/kube-system_kube-proxy-x7k2p_0b1e-77/proxy/0.log",
                "kube-proxy",
            ),
            (&container_link, "cart"),
        ] {
            assert_eq!(derive_service(path.as_ref()), expected);
        }
    }
}
