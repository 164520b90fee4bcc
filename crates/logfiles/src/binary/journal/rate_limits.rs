//! journald's rate limits on this machine, from journald.conf(5) and the units' `LogRateLimit…` settings.

use insitu_journal::RateLimit;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// In ascending precedence.
const CONFIG_DIRECTORIES: [&str; 4] = [
    "usr/lib/systemd",
    "usr/local/lib/systemd",
    "run/systemd",
    "etc/systemd",
];
/// systemd passes a running unit's settings to journald as the targets of symlinks here.
const UNIT_DIRECTORY: &str = "run/systemd/units";
const MAX_CACHE_AGE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct RateLimits {
    default: RateLimit,
    unit_limits: BTreeMap<String, RateLimit>,
}

impl RateLimits {
    /// The limits of the journald that writes the file at `path`. A namespace's directory is `MACHINE_ID.NAMESPACE`.
    pub fn load_cached(path: &Path) -> Arc<RateLimits> {
        static CACHE: Mutex<BTreeMap<String, (Instant, Arc<RateLimits>)>> =
            Mutex::new(BTreeMap::new());
        let config_name = match path.parent().and_then(Path::extension) {
            Some(namespace) => format!("journald@{}.conf", namespace.display()),
            None => "journald.conf".to_owned(),
        };
        if let Some((time, limits)) = CACHE.lock().get(&config_name)
            && time.elapsed() < MAX_CACHE_AGE
        {
            return limits.clone();
        }
        let limits = Arc::new(RateLimits::load(Path::new("/"), &config_name));
        (CACHE.lock()).insert(config_name, (Instant::now(), limits.clone()));
        limits
    }

    /// Like journald, it skips what it cannot read or parse.
    fn load(root: &Path, config_name: &str) -> RateLimits {
        let directories = CONFIG_DIRECTORIES.map(|directory| root.join(directory));
        let main_path = (directories.iter().map(|it| it.join(config_name))).rfind(|it| it.exists());
        let drop_in_paths = (directories.iter())
            .flat_map(|directory| list_directory(&directory.join(format!("{config_name}.d"))))
            .filter(|(name, _)| name.ends_with(".conf"));
        let mut limits = RateLimits::default();
        for path in (main_path.into_iter()).chain(BTreeMap::from_iter(drop_in_paths).into_values())
        {
            let text = std::fs::read_to_string(path).unwrap_or_default();
            for (key, value) in text.lines().filter_map(|line| line.split_once('=')) {
                let (limit, value) = (&mut limits.default, value.trim());
                match key.trim() {
                    "RateLimitBurst" => limit.burst = value.parse().unwrap_or(limit.burst),
                    "RateLimitIntervalSec" | "RateLimitInterval" => {
                        limit.interval = parse_time_span(value).unwrap_or(limit.interval);
                    }
                    _ => {}
                }
            }
        }
        for (name, path) in list_directory(&root.join(UNIT_DIRECTORY)) {
            if let Some(setting) = name.strip_prefix("log-rate-limit-")
                && let Some((key, unit)) = setting.split_once(':')
                && let Ok(target) = path.read_link()
                && let Ok(value) = target.to_string_lossy().parse::<i64>()
            {
                let limit = (limits.unit_limits.entry(unit.to_owned())).or_insert(limits.default);
                limit.is_of_unit = true;
                match key {
                    "burst" => limit.burst = value.unsigned_abs(),
                    _ => limit.interval = value,
                }
            }
        }
        limits
    }

    pub fn get_limit(&self, unit: &str) -> RateLimit {
        *self.unit_limits.get(unit).unwrap_or(&self.default)
    }
}

fn list_directory(directory: &Path) -> impl Iterator<Item = (String, PathBuf)> + use<> {
    let entries = directory.read_dir().into_iter().flatten().flatten();
    entries.map(|entry| (entry.file_name().display().to_string(), entry.path()))
}

/// In microseconds. A number without a unit has seconds.
fn parse_time_span(text: &str) -> Option<i64> {
    let span: jiff::Span = (text.parse().or_else(|_| format!("{text}s").parse())).ok()?;
    let duration = span.to_duration(jiff::SpanRelativeTo::days_are_24_hours());
    duration.ok()?.as_micros().try_into().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn drop_ins_override_the_main_file_and_units_override_both() {
        let root = tempfile::tempdir().unwrap();
        for (path, text) in [
            ("usr/lib/systemd/journald.conf", "RateLimitBurst=1"),
            (
                "etc/systemd/journald.conf",
                "#RateLimitBurst=2\nRateLimitIntervalSec = 1min 30s",
            ),
            ("usr/lib/systemd/journald.conf.d/b.conf", "RateLimitBurst=3"),
            ("run/systemd/journald.conf.d/b.conf", "RateLimitBurst=4\r\n"),
            ("etc/systemd/journald.conf.d/a.conf", "RateLimitBurst=5"),
            ("etc/systemd/journald.conf.d/c.conf.old", "RateLimitBurst=6"),
            ("etc/systemd/journald@shop.conf", "RateLimitInterval=7"),
            ("run/systemd/units/invocation:other.service", ""),
        ] {
            let path = root.path().join(path);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, text).unwrap();
        }
        let link = root
            .path()
            .join(UNIT_DIRECTORY)
            .join("log-rate-limit-interval:db.service");
        std::os::unix::fs::symlink("0", link).unwrap();
        for (config_name, unit, seconds, burst) in [
            ("journald.conf", "other.service", 90, 4),
            ("journald.conf", "db.service", 0, 4),
            ("journald@shop.conf", "other.service", 7, 10_000),
            ("journald@absent.conf", "other.service", 30, 10_000),
        ] {
            let interval = seconds * 1_000_000;
            assert_eq!(
                RateLimits::load(root.path(), config_name).get_limit(unit),
                RateLimit {
                    interval,
                    burst,
                    is_of_unit: unit == "db.service"
                }
            );
        }
    }
}
