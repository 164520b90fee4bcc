//! The order of a stream's generations.
//!
//! File position orders the events of one generation. It orders those of two generations only if they are in one
//! *run*: a sequence in which each generation ends before the next one starts. Between runs the order is unknown,
//! and timestamps decide. So a wrong [`AgeKey`] can split a run, but cannot reverse two events of different times.

use crate::{MINUTE, Micros};
use serde::{Deserialize, Serialize};
use std::sync::OnceLock;

/// What the names of a stream's files say about their writers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileNaming {
    /// `app.log.1` is a rotation of `app.log`, although workers may have reopened the log at different times.
    Rotations,
    /// `worker.1.log` beside `worker.log` is a rotation, or the file of another writer.
    RotationsOrWriters,
    /// `worker.1.log` and `worker.2.log`, or `worker.log.4101` and `worker.log.4102`, may have a writer each.
    Writers,
}

/// The timestamps of a generation's first events.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StartTimes {
    /// The earliest.
    pub min: Micros,
    /// Unlike `min`, it does not depend on a few lines that were written late.
    pub median: Micros,
    /// The latest.
    pub max: Micros,
}

impl StartTimes {
    /// `None` if `times` is empty.
    pub fn new(mut times: Vec<Micros>) -> Option<StartTimes> {
        times.sort_unstable();
        Some(StartTimes {
            min: *times.first()?,
            median: times[times.len() / 2],
            max: *times.last()?,
        })
    }

    /// Adds `difference` to each time.
    pub fn shift(self, difference: Micros) -> StartTimes {
        StartTimes {
            min: self.min + difference,
            median: self.median + difference,
            max: self.max + difference,
        }
    }
}

/// Sorts the generations of a stream oldest first. A stable sort leaves ties to the names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct AgeKey {
    is_live: bool,
    median_time: Micros,
    max_time: Micros,
    /// The modification time, if it is within a minute of `max_time`. Any other may be the time of a copy.
    closing_time: Micros,
}

impl AgeKey {
    /// `is_live` says that the file has the stream's own name. `start_times` is `None` without timestamps.
    pub fn new(is_live: bool, start_times: Option<StartTimes>, modified: Micros) -> AgeKey {
        let max_time = start_times.map_or(modified, |times| times.max);
        let is_closed_at_once = modified.abs_diff(max_time) < MINUTE as u64;
        AgeKey {
            is_live,
            median_time: start_times.map_or(modified, |times| times.median),
            max_time,
            closing_time: if is_closed_at_once {
                modified
            } else {
                Micros::MAX
            },
        }
    }
}

/// How the events of a generation relate to those of the next one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    /// All were written before them, so both generations are in one run.
    Sequential,
    /// Their times overlap, or the files may have different writers.
    Unknown,
}

impl Order {
    /// Compares the latest time of a generation's last events with the start of the next generation. Either is
    /// `None` without timestamps, and then `naming` decides.
    pub fn between(
        naming: FileNaming,
        older_end: Option<Micros>,
        newer_start: Option<StartTimes>,
    ) -> Order {
        let has_overlap = older_end
            .zip(newer_start)
            .is_some_and(|(end, start)| end > start.min);
        if has_overlap || naming == FileNaming::Writers {
            Order::Unknown
        } else {
            Order::Sequential
        }
    }
}

/// Divides a stream's generations into runs on demand, because the end of an archive can cost a pass over it.
pub struct Runs {
    /// By generation, the order between it and the next one.
    orders: Vec<OnceLock<Order>>,
    /// By generation, the index of the newest generation of its run.
    run_ends: Vec<OnceLock<usize>>,
}

impl Runs {
    /// Generations have the indexes `0..generation_count`, oldest first.
    pub fn new(generation_count: usize) -> Runs {
        Runs {
            orders: vec![OnceLock::new(); generation_count.saturating_sub(1)],
            run_ends: vec![OnceLock::new(); generation_count],
        }
    }

    /// The order between the generations `index` and `index + 1`. Calls `find_order(index)` at most once.
    pub fn get_order(&self, index: usize, find_order: impl Fn(usize) -> Order) -> Order {
        self.orders.get(index).map_or(Order::Unknown, |order| {
            *order.get_or_init(|| find_order(index))
        })
    }

    /// The index of the newest generation in the run of `index`. Never examines an older generation than `index`.
    pub fn get_run_end(&self, index: usize, find_order: impl Fn(usize) -> Order) -> usize {
        let mut last = index;
        while self.run_ends[last].get().is_none()
            && self.get_order(last, &find_order) == Order::Sequential
        {
            last += 1;
        }
        let run_end = *self.run_ends[last].get_or_init(|| last);
        for cell in &self.run_ends[index..last] {
            cell.get_or_init(|| run_end);
        }
        run_end
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::RefCell;

    #[test]
    fn order_is_sequential_only_without_overlap() {
        let start = StartTimes::new(vec![20, 10, 30]);
        for (naming, older_end, newer_start, expected) in [
            (FileNaming::Rotations, Some(10), start, Order::Sequential),
            (FileNaming::Rotations, Some(11), start, Order::Unknown),
            (FileNaming::Rotations, None, start, Order::Sequential),
            (FileNaming::Rotations, Some(11), None, Order::Sequential),
            (FileNaming::Writers, Some(10), start, Order::Unknown),
        ] {
            assert_eq!(Order::between(naming, older_end, newer_start), expected);
        }
    }

    #[test]
    fn runs_examine_each_needed_boundary_once() {
        let examined = RefCell::new(Vec::new());
        let find_order = |index| {
            examined.borrow_mut().push(index);
            match index {
                2 => Order::Unknown,
                _ => Order::Sequential,
            }
        };
        let runs = Runs::new(6);
        let run_ends = [4, 3, 5, 1, 2].map(|index| runs.get_run_end(index, find_order));
        assert_eq!(run_ends, [5, 5, 5, 2, 2]);
        assert_eq!(*examined.borrow(), [4, 3, 1, 2]);
    }
}
