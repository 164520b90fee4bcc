//! For each assumption of docs/promises.md: an ordinary and a rare history with equal files, and the setting that decides.

use crate::lookalikes::set_modified;
use crate::repeats::open_catalog;
use crate::support::*;
use crate::undated::{OUTPUT, describe_ages, write_old_file};
use insitu_logfiles::Repeats;

/// The ages of `job.log` after `operation`, without and with `overwrites`. The agent is down meanwhile.
fn describe_ages_after(operation: fn(&LogDirectory)) -> [String; 2] {
    [false, true].map(|overwrites| {
        let logs = LogDirectory::new();
        write_old_file(&logs, "job.log", OUTPUT);
        let describe_logs = || describe_ages(&logs, &open_catalog(&logs, None, overwrites));
        assert_eq!(describe_logs(), "old");
        operation(&logs);
        describe_logs()
    })
}

/// The counts after `history`, in a first listing: by default, with `Repeats::Copies` and with `Repeats::Runs`.
fn describe_counts_after(history: impl Fn(&LogDirectory)) -> [String; 3] {
    [None, Some(Repeats::Copies), Some(Repeats::Runs)].map(|repeats| {
        let logs = LogDirectory::new();
        history(&logs);
        describe_count(&open_catalog(&logs, repeats, false))
    })
}

#[test]
fn a1_append_equals_a_longer_rewrite_unless_overwrites_is_set() {
    let append: fn(&LogDirectory) = |logs| logs.append("job.log", "retry failed\n");
    let rewrite = |logs: &LogDirectory| logs.write("job.log", [OUTPUT, "retry failed\n"].concat());
    for history in [append, rewrite] {
        assert_eq!(describe_ages_after(history), ["old", "new"]);
    }
}

#[test]
fn a1_rotation_in_an_outage_equals_that_of_a_later_run_unless_overwrites_is_set() {
    fn rotate_log(logs: &LogDirectory) {
        let content = std::fs::read(logs.get_path("job.log")).unwrap();
        logs.write("job.log.1.gz", compress_gzip(content));
        logs.write("job.log", "");
    }
    fn rotate_later_run(logs: &LogDirectory) {
        logs.write("job.log", "");
        logs.append("job.log", OUTPUT);
        rotate_log(logs);
    }
    for history in [rotate_log, rotate_later_run] {
        assert_eq!(describe_ages_after(history), ["old", "new"]);
    }
}

#[test]
fn a2_undated_output_equals_a_manual_copy_unless_repeats_is_set() {
    let banner = "2023-11-03T10:15:00Z is the date of this release\n";
    for name in ["payment/job.log", "checkout/job.log.1"] {
        for (text, is_copy) in [
            (OUTPUT, false),
            (OUTPUT, true),
            (banner, false),
            (banner, true),
        ] {
            let counts = describe_counts_after(|logs| {
                write_old_file(logs, "checkout/job.log.2", text);
                match is_copy {
                    true => logs.copy("checkout/job.log.2", name),
                    false => logs.write(name, text),
                }
            });
            assert_eq!(
                counts,
                ["2", "1", "2"],
                "{name}, {text}, is_copy = {is_copy}"
            );
        }
    }
}

/// `store` is an `olddir` elsewhere, or the directory of an instance that has no live file.
#[test]
fn a3_dated_copy_equals_a_repeated_table_unless_repeats_is_set() {
    let table = generate_lines(0..1000);
    for name in ["live/job.log.1", "store/job.log.1"] {
        for is_copy in [true, false] {
            let counts = describe_counts_after(|logs| {
                write_old_file(logs, "live/job.log", &table);
                logs.wait_for_settled_stamps();
                match is_copy {
                    true => logs.copy("live/job.log", name),
                    false => logs.write(name, &table),
                }
                logs.append("live/job.log", generate_lines(1000..1001));
                logs.mark_written_later("live/job.log");
            });
            assert_eq!(counts, ["1", "1", "2"], "{name}, is_copy = {is_copy}");
        }
    }
}

#[test]
fn a4_equal_run_equals_a_new_modification_time() {
    let run_job: fn(&LogDirectory) = |logs| logs.write("job.log", OUTPUT);
    let touch_log = |logs: &LogDirectory| {
        let seconds = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() + 1;
        set_modified(logs, "job.log", seconds);
    };
    for history in [run_job, touch_log] {
        assert_eq!(describe_ages_after(history), ["new", "new"]);
    }
}
