//! journald's rate limits on this machine, from journald.conf(5) and the units' `LogRateLimit…` settings.

use crate::observe::read_clock;
use insitu_journal::RateLimit;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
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
/// How long the limit of a unit that has stopped is kept for the entries that are not decoded yet, in microseconds.
const MAX_ENDED_LIMIT_AGE: i64 = 3_600_000_000;

#[derive(Default)]
pub(super) struct RateLimits {
    default: RateLimit,
    unit_limits: BTreeMap<String, UnitLimit>,
}

#[derive(Clone)]
struct UnitLimit {
    limit: RateLimit,
    /// From the creation of the unit's symlink to the first load that has found none, or to `i64::MAX`.
    times: Range<i64>,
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
        let cached = CACHE.lock().get(&config_name).cloned();
        if let Some((time, limits)) = &cached
            && time.elapsed() < MAX_CACHE_AGE
        {
            return limits.clone();
        }
        let mut limits = RateLimits::load(Path::new("/"), &config_name);
        if let Some((_, previous)) = cached {
            limits.keep_ended_limits(&previous, read_clock());
        }
        let limits = Arc::new(limits);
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
                && let Ok(metadata) = path.symlink_metadata()
            {
                let start = metadata.ctime() * 1_000_000 + metadata.ctime_nsec() / 1000;
                let UnitLimit { limit, .. } = (limits.unit_limits.entry(unit.to_owned()))
                    .or_insert(UnitLimit {
                        limit: limits.default,
                        times: start..i64::MAX,
                    });
                limit.is_of_unit = true;
                match key {
                    "burst" => limit.burst = value.unsigned_abs(),
                    _ => limit.interval = value,
                }
            }
        }
        limits
    }

    /// Adds the limits of the units that have stopped between the load of `previous` and `now`, or not long before.
    fn keep_ended_limits(&mut self, previous: &RateLimits, now: i64) {
        for (unit, UnitLimit { limit, times }) in &previous.unit_limits {
            if times.end > now - MAX_ENDED_LIMIT_AGE {
                self.unit_limits.entry(unit.clone()).or_insert(UnitLimit {
                    limit: *limit,
                    times: times.start..times.end.min(now),
                });
            }
        }
    }

    /// The limit for an entry that journald has received at `time`.
    pub fn get_limit(&self, unit: &str, time: i64) -> RateLimit {
        (self.unit_limits.get(unit))
            .filter(|it| it.times.end == i64::MAX || it.times.contains(&time))
            .map_or(self.default, |it| it.limit)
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

    /// Bug 2471.
    #[test]
    fn limit_of_a_stopped_unit_holds_for_the_entries_of_its_run() {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join(UNIT_DIRECTORY);
        let link = directory.join("log-rate-limit-burst:job.service");
        std::fs::create_dir_all(directory).unwrap();
        std::os::unix::fs::symlink("50000", &link).unwrap();
        let mut limits = RateLimits::load(root.path(), "journald.conf");
        let start = limits.unit_limits["job.service"].times.start;
        std::fs::remove_file(link).unwrap();
        for (elapsed, expected_burst) in [
            (10, 50_000),
            (20, 50_000),
            (2 * MAX_ENDED_LIMIT_AGE, 10_000),
        ] {
            let previous =
                std::mem::replace(&mut limits, RateLimits::load(root.path(), "journald.conf"));
            limits.keep_ended_limits(&previous, start + elapsed);
            let bursts =
                [-1, 5, 15].map(|offset| limits.get_limit("job.service", start + offset).burst);
            assert_eq!(bursts, [10_000, expected_burst, 10_000]);
        }
    }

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
                RateLimits::load(root.path(), config_name).get_limit(unit, 0),
                RateLimit {
                    interval,
                    burst,
                    is_of_unit: unit == "db.service"
                }
            );
        }
    }
}
