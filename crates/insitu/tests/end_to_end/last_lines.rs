//! A last line without a newline is withheld while its writer may still finish it, and is returned afterwards.

use crate::support::{ALL_TIME, share_machine, start_cluster};
use insitu_testkit::{Query, wait_until};
use std::fs::{self, File};
use std::io::Write;
use std::time::{Duration, Instant, SystemTime};

/// Less than the documented second for which a file must be idle.
const MAX_IDLE_TIME: Duration = Duration::from_millis(900);
const TIMEOUT: Duration = Duration::from_secs(60);

#[test]
fn half_written_line_is_returned_only_once_its_file_is_idle() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    fs::create_dir(logs.path().join("node")).unwrap();
    let mut file = File::create(logs.path().join("node/app.log")).unwrap();
    let first_line = "ts=2026-05-01T10:00:00Z msg=first";
    writeln!(file, "{first_line}").unwrap();
    let cluster = start_cluster(logs.path());
    let list_lines = || {
        let lines = cluster
            .client
            .run_query(&Query::search("*", ALL_TIME))
            .unwrap()
            .lines;
        Vec::from_iter(
            lines
                .into_iter()
                .map(|line| (line.text.unwrap(), line.unterminated)),
        )
    };

    let mut expected = vec![(first_line.to_owned(), false)];
    let mut second = 0;
    // A query that takes longer than the idle time proves nothing, so it is repeated with another line.
    wait_until("a query ends before the file is idle", TIMEOUT, || {
        second += 1;
        let line = format!("ts=2026-05-01T10:00:{second:02}Z amount=12");
        let start = Instant::now();
        write!(file, "{line}")?;
        file.set_modified(SystemTime::now())?;
        let lines = list_lines();
        let is_in_time = start.elapsed() < MAX_IDLE_TIME;
        assert!(!is_in_time || lines == expected, "{lines:?}");

        expected.insert(0, (line.clone(), true));
        wait_until("the line is returned", TIMEOUT, || {
            Ok(list_lines() == expected)
        })?;
        writeln!(file, "34")?;
        expected[0] = (line + "34", false);
        assert_eq!(list_lines(), expected);
        Ok(is_in_time)
    })
    .unwrap();
}
