//! Generated histories of three clocks on a query's route: a coordinator, a relay and a leaf.

use super::clock_history::{CallerClock, ClockHistory};
use super::clock_samples::{PingTimes, VALIDITY};
use super::clock_steps::ClockSteps;
use insitu_join::{ClockOffset, Clocks, MatchContext, TraceEvent, Verdict, find_match};
use insitu_query::Micros;
use insitu_query::syntax::parse_pattern;
use insitu_query::time::{HOUR, MILLISECOND, SECOND, Window};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

const EPOCH: Micros = 1_000_000 * SECOND;

#[derive(Clone, Copy, Debug)]
enum Change {
    Step(Micros),
    /// Parts per million, and the duration.
    Slew(i64, Micros),
    /// The machine stands still for this long. Its wall clock is right afterwards.
    Pause(Micros),
}

#[derive(Clone, Debug, Default)]
struct Clock {
    offset: Micros,
    /// In parts per million, against true time.
    oscillator_error: i64,
    drift: i64,
    /// With their true times.
    changes: Vec<(Micros, Change)>,
}

impl Clock {
    /// The oscillator's time, the boot time and the wall clock's time.
    fn read_times(&self, time: Micros) -> [Micros; 3] {
        let mut raw_time = time + time * self.oscillator_error / SECOND;
        let mut boot_time = time + time * self.drift / SECOND;
        let mut difference = EPOCH + self.offset;
        for &(start, change) in self.changes.iter().filter(|change| change.0 <= time) {
            match change {
                Change::Step(size) => difference += size,
                Change::Slew(rate, duration) => {
                    boot_time += duration.min(time - start) * rate / SECOND
                }
                Change::Pause(duration) => {
                    let paused = duration.min(time - start);
                    (raw_time, boot_time) = (raw_time - paused, boot_time - paused);
                    difference += paused;
                }
            }
        }
        [raw_time, boot_time, boot_time + difference]
    }

    fn read_time(&self, time: Micros) -> Micros {
        self.read_times(time)[2]
    }

    fn is_paused(&self, since: Micros, until: Micros) -> bool {
        self.changes.iter().any(|&(start, change)| {
            matches!(change, Change::Pause(duration) if start <= until && since < start + duration)
        })
    }
}

#[derive(Clone, Copy, Debug)]
struct Link {
    one_way_delay: Micros,
    /// The probability that a message waits for up to 50 ms more.
    load: f64,
}

#[derive(Default)]
struct Node {
    steps: ClockSteps,
    history: ClockHistory,
}

impl Node {
    fn take_sample(&mut self, clock: &Clock, time: Micros) {
        let [raw_time, boot_time, time] = clock.read_times(time);
        (self.steps).add_reading(raw_time, Some(("boot", boot_time)), time);
    }
}

/// The offsets of `clocks` in a query at `end`. Each node pings its neighbours every 12 to 15 s.
fn measure_offsets(
    rng: &mut StdRng,
    clocks: &[Clock; 3],
    link: Link,
    end: Micros,
) -> Vec<ClockOffset> {
    let mut nodes = [(); 3].map(|()| Node::default());
    let mut pings = [(0, 1), (1, 0), (1, 2), (2, 1)].map(|pair| (pair, 0));
    for second in 0..end / SECOND {
        let mut time = second * SECOND;
        for (node, clock) in nodes.iter_mut().zip(clocks) {
            if !clock.is_paused(time, time) {
                node.take_sample(clock, time);
            }
        }
        for ((own, peer), next_second) in &mut pings {
            let [sent, answered, received] = [(); 3].map(|()| {
                let wait = rng.random_range(0..50 * MILLISECOND);
                time += link.one_way_delay + wait * Micros::from(rng.random_bool(link.load));
                time
            });
            let is_paused = |node: usize| clocks[node].is_paused(sent, received);
            if *next_second > second
                || received >= (second + 1) * SECOND
                || is_paused(*own)
                || is_paused(*peer)
            {
                time = sent - link.one_way_delay;
                continue;
            }
            *next_second = second + rng.random_range(12..=15).min(second + 1);
            let [sent, answer, received] =
                [(*own, sent), (*peer, answered), (*own, received)].map(|(node, time)| {
                    nodes[node].take_sample(&clocks[node], time);
                    nodes[node].steps.get_reading()
                });
            let ping = PingTimes {
                sent,
                peer_time: answer.time,
                peer_movement: Some(answer.movement),
                received,
            };
            let Node { steps, history } = &mut nodes[*own];
            history.add_sample(&peer.to_string(), &ping, steps);
        }
    }
    for (node, clock) in nodes.iter_mut().zip(clocks) {
        node.take_sample(clock, end);
    }
    let reference_changes = nodes[0].steps.list_reference_changes(Window::ALL);
    let mut offsets = vec![nodes[0].steps.build_reference_offset(Window::ALL)];
    for (index, [caller, node]) in nodes.array_windows().enumerate() {
        let caller = CallerClock {
            offset: &offsets[index],
            movement: Some(caller.steps.get_reading().movement),
            reference_changes: &reference_changes,
        };
        let offset = (node.history).compose(&index.to_string(), &caller, &node.steps);
        offsets.push(offset.unwrap());
    }
    offsets
}

fn generate_steady_clock(rng: &mut StdRng) -> Clock {
    Clock {
        offset: *[0, 0, 30, -300, 3_000].choose(rng).unwrap() * MILLISECOND,
        oscillator_error: rng.random_range(-80..=80),
        ..Clock::default()
    }
}

/// Up to three changes between the true times `since` and `until`.
fn generate_changes(rng: &mut StdRng, since: Micros, until: Micros) -> Vec<(Micros, Change)> {
    let mut changes = Vec::new();
    let mut time = rng.random_range(since..until);
    while time < until && changes.len() < 3 && rng.random_bool(0.6) {
        let sign = *[-1, 1].choose(rng).unwrap();
        let duration = rng.random_range(2..25).min((until - time) / SECOND) * SECOND;
        let step_size = [5, 70, 400, 3_000, 45_000].choose(rng).unwrap() * MILLISECOND;
        let change = match rng.random_range(0..5) {
            0..3 => Change::Step(sign * step_size),
            3 => Change::Slew(sign * [500, 1_000, 83_333].choose(rng).unwrap(), duration),
            _ => Change::Pause(duration),
        };
        changes.push((time, change));
        time += rng.random_range(2..20) * SECOND
            + duration * Micros::from(!matches!(change, Change::Step(_)));
    }
    changes
}

fn generate_link(rng: &mut StdRng) -> Link {
    Link {
        one_way_delay: *[50, 50, 2_000, 40_000, 65_000].choose(rng).unwrap(),
        load: *[0.0, 0.0, 0.3].choose(rng).unwrap(),
    }
}

#[test]
fn true_difference_of_two_clocks_is_always_within_the_bounds() {
    for seed in 0..2_000 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let end = rng.random_range(60..400) * SECOND;
        let mut clocks = [(); 3].map(|()| Clock {
            drift: *[0, 0, 40, -40].choose(rng).unwrap(),
            changes: generate_changes(rng, (end - 150 * SECOND).max(20 * SECOND), end),
            ..generate_steady_clock(rng)
        });
        if let Some((_, Change::Step(size))) = clocks[rng.random_range(0..3)].changes.first_mut() {
            *size = size.signum() * HOUR;
        }
        // Only a steady peer shows that a pause of the coordinator was no step.
        if clocks[0].is_paused(0, end) {
            clocks[1].changes.clear();
        }
        let link = generate_link(rng);
        let offsets = measure_offsets(rng, &clocks, link, end);
        for time in (SECOND..end).step_by(700_001) {
            let reference_times = (clocks.iter().zip(&offsets))
                .filter(|(clock, _)| !clock.is_paused(time, time))
                .map(|(clock, offset)| {
                    let own_time = clock.read_time(time);
                    let period = offset.find_period(own_time)?;
                    Some((own_time - period.high, own_time - period.low))
                });
            let case = || format!("seed {seed} at {time}: {clocks:?}, {link:?}, {offsets:?}");
            let Some(times) = Option::<Vec<_>>::from_iter(reference_times) else {
                let is_paused = |clock: &Clock| clock.is_paused(time - VALIDITY, time + VALIDITY);
                assert!(clocks.iter().any(is_paused), "no offset for {}", case());
                continue;
            };
            let start = times.iter().map(|times| times.0).max();
            let end = times.iter().map(|times| times.1).min();
            assert!(start <= end, "{times:?} for {}", case());
        }
    }
}

#[test]
fn steady_clocks_keep_one_narrow_period_on_a_loaded_link() {
    for seed in 0..100 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let clocks = [(); 3].map(|()| generate_steady_clock(rng));
        let link = Link {
            one_way_delay: 50,
            load: 0.3,
        };
        let end = rng.random_range(600..1_200) * SECOND;
        for offset in measure_offsets(rng, &clocks, link, end) {
            let periods = offset.periods.iter();
            let periods =
                Vec::from_iter(periods.filter(|period| period.window.until > EPOCH + 10 * SECOND));
            assert!(
                periods.len() == 1 && periods[0].get_width() <= 2 * MILLISECOND,
                "seed {seed}: {offset:?}"
            );
        }
    }
}

#[test]
fn offsets_after_the_last_change_are_as_narrow_as_without_it() {
    for seed in 0..300 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let clocks = [(); 3].map(|()| Clock {
            changes: generate_changes(rng, 20 * SECOND, 100 * SECOND),
            ..generate_steady_clock(rng)
        });
        let link = Link {
            load: 0.0,
            ..generate_link(rng)
        };
        let offsets = measure_offsets(rng, &clocks, link, 500 * SECOND);
        for (clock, offset) in clocks.iter().zip(offsets) {
            let period = offset.find_period(clock.read_time(450 * SECOND)).unwrap();
            let max_width = 6 * link.one_way_delay + 5 * MILLISECOND;
            assert!(
                period.get_width() <= max_width,
                "seed {seed}: {clocks:?}, {link:?}, {offset:?}"
            );
        }
    }
}

/// Bug 1816.
#[test]
fn pause_of_the_coordinator_is_no_step_of_the_reference() {
    let mut clocks = [(); 3].map(|()| Clock::default());
    clocks[0].changes = vec![(100 * SECOND, Change::Pause(5 * SECOND))];
    let link = Link {
        one_way_delay: 50,
        load: 0.0,
    };
    let offsets = measure_offsets(&mut StdRng::seed_from_u64(0), &clocks, link, 200 * SECOND);
    for period in offsets.iter().flat_map(|offset| &offset.periods) {
        assert!(period.low.abs().max(period.high) < 2 * MILLISECOND);
    }
}

/// Bugs 1804 and 2211.
#[test]
fn steps_and_slews_between_two_events_of_one_node_change_no_verdict_to_a_wrong_one() {
    let pattern = parse_pattern("({a} then {b}) within 2s").unwrap();
    for seed in 0..300 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let clock = Clock {
            changes: generate_changes(rng, 20 * SECOND, 60 * SECOND),
            ..generate_steady_clock(rng)
        };
        let mut node = Node::default();
        for time in (0..70).map(|second| second * SECOND) {
            if !clock.is_paused(time, time) {
                node.take_sample(&clock, time);
            }
        }
        let offset = ClockOffset {
            runs: node.steps.list_runs(Window::ALL),
            slews: node.steps.fast_slews.list_slews(Window::ALL),
            ..Default::default()
        };
        let context = MatchContext {
            pattern: &pattern,
            window: Window::ALL,
            settled_until: Micros::MAX,
            deleted_times: &[],
            has_gaps: false,
            copies: Default::default(),
            ambiguous_logs: &[],
            clocks: &Clocks {
                skew: 0,
                offsets: vec![Some(offset)],
            },
        };
        for start in (SECOND..65 * SECOND).step_by(300_001) {
            for (elapsed, is_match) in [(1_980 * MILLISECOND, true), (2_020 * MILLISECOND, false)] {
                let events = [0, 1].map(|index| TraceEvent {
                    time: clock.read_time(start + index * elapsed),
                    position: index as u64,
                    steps: 1 << index,
                    ..Default::default()
                });
                let verdict = find_match(context, &events).map(|found| found.verdict);
                let wrong_verdict = (!is_match).then_some(Verdict::Certain);
                assert!(
                    verdict != wrong_verdict || clock.is_paused(start, start + elapsed),
                    "seed {seed} at {start}: {verdict:?} for {clock:?}"
                );
            }
        }
    }
}
