//! Records that a logger writes to two files.

use crate::support::{Node, append};
use insitu_model::store::StepScan;
use insitu_query::syntax::parse_filter;
use insitu_query::time::Window;
use std::ops::ControlFlow;

fn format_warnings(message: &str) -> String {
    let format_line = |trace: u32| {
        format!(
            "2024-03-05T10:00:{:02}Z WARN {message} trace_id=ab{trace:030x}\n",
            trace / 100
        )
    };
    (1..5000).map(format_line).collect()
}

#[test]
fn equal_records_in_two_files_have_a_notice_that_names_both() {
    for (is_indexed, other_message) in [(false, "slow"), (true, "slow"), (true, "stale")] {
        let mut node = Node::new(is_indexed);
        append(
            &node.get_log_path("all.log"),
            format_warnings("slow").as_bytes(),
        );
        append(
            &node.get_log_path("warn.log"),
            format_warnings(other_message).as_bytes(),
        );
        node.wait_until_indexed();
        let steps = [StepScan {
            filter: parse_filter("level:warn").unwrap(),
            window: Window::ALL,
        }];
        let snapshots = [node.open_snapshot(), node.open_snapshot()];
        snapshots[0].count_steps(&steps, u64::MAX);
        snapshots[1].read_tuples(&steps, None, &|_| ControlFlow::Continue(()));
        for snapshot in snapshots {
            let notices = snapshot.get_report(Window::ALL).notices.concat();
            let names_both = notices.contains("all.log") && notices.contains("warn.log");
            assert_eq!(names_both, other_message == "slow", "{notices}");
        }
    }
}
