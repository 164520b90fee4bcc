//! The pool's total, its shares and its queues.

use futures::FutureExt;
use insitu_memory::{Budget, Cache, MemoryPool, Purpose, Rank, Reservation, ReserveError};
use insitu_scheduler::Work;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::{Instant, timeout};

const MIB: u64 = 1 << 20;

fn get_rank(user_share: u32, started: i64) -> Rank {
    Rank {
        user_share,
        started,
        query_id: 0,
    }
}

#[tokio::test]
async fn full_queue_sheds_the_highest_rank_and_runs_the_lowest() {
    let budget = Budget::create_semaphore(1, 2);
    let running = budget.try_reserve(1).unwrap();
    let mut waiters = [(5, 1), (0, 3), (0, 2)]
        .map(|(share, started)| budget.reserve(get_rank(share, started), 1).boxed());
    for waiter in &mut waiters {
        assert!(waiter.now_or_never().is_none());
    }
    let [heavy_user, later, earlier] = &mut waiters;
    assert!(matches!(
        heavy_user.now_or_never(),
        Some(Err(ReserveError::Shed))
    ));
    drop(running);
    assert!(later.now_or_never().is_none());
    assert!(matches!(earlier.now_or_never(), Some(Ok(_))));
    assert!(matches!(later.now_or_never(), Some(Ok(_))));
}

#[tokio::test]
async fn resizing_serves_the_waiters_that_fit_and_sheds_those_that_never_will() {
    let budget = Budget::create_semaphore(10, 8);
    let _reservation = budget.try_reserve(8).unwrap();
    let mut large = budget.reserve(get_rank(0, 0), 10).boxed();
    let mut small = budget.reserve(get_rank(0, 1), 4).boxed();
    assert!((&mut large).now_or_never().is_none() && (&mut small).now_or_never().is_none());
    budget.resize_semaphore(5, 8);
    assert!(matches!(large.now_or_never(), Some(Err(_))));
    assert!((&mut small).now_or_never().is_none());
    budget.resize_semaphore(12, 8);
    assert!(matches!(small.now_or_never(), Some(Ok(_))));
}

#[tokio::test]
async fn amount_waits_until_it_fits_unless_it_never_can() {
    let budget = Budget::create_semaphore(10, 8);
    let reservation = budget.try_reserve(6).unwrap();
    let too_large = budget.reserve(get_rank(0, 0), 11).now_or_never();
    assert!(matches!(too_large, Some(Err(ReserveError::TooLarge))));
    let mut waiter = budget.reserve(get_rank(0, 0), 10).boxed();
    assert!((&mut waiter).now_or_never().is_none());
    assert!(matches!(
        budget.reserve(get_rank(0, 1), 4).now_or_never(),
        Some(Ok(_))
    ));
    drop(reservation);
    assert!(matches!(waiter.now_or_never(), Some(Ok(_))));
}

#[tokio::test]
async fn memory_of_one_purpose_is_lacking_for_another_until_it_is_released() {
    let pool = MemoryPool::new(100);
    let [links, join, reply] =
        [Purpose::Links, Purpose::Join, Purpose::Reply].map(|purpose| pool.get_budget(purpose));
    let held_links = links.try_reserve(50).unwrap();
    let _first_join = join.try_reserve(10).unwrap();
    let mut second_join = join.reserve(Rank::default(), 10).boxed();
    assert!((&mut second_join).now_or_never().is_none());
    let senders = [5, 5].map(|amount| reply.try_reserve(amount));
    assert!(
        senders.iter().all(Option::is_some),
        "senders keep their share"
    );
    drop(held_links);
    assert!(matches!(second_join.now_or_never(), Some(Ok(_))));
}

#[tokio::test(start_paused = true)]
async fn only_a_stalled_waiter_whose_purpose_holds_nothing_overdraws() {
    let pool = MemoryPool::new(100);
    let [links, join] = [Purpose::Links, Purpose::Join].map(|purpose| pool.get_budget(purpose));
    let held_links = links.try_reserve(60).unwrap();
    assert!(join.try_reserve(50).is_none());
    let started = Instant::now();
    let first_join = join.reserve(Rank::default(), 50).await.unwrap();
    assert_eq!(started.elapsed(), Duration::from_secs(2));
    let second_join = timeout(Duration::from_secs(60), join.reserve(Rank::default(), 1));
    assert!(second_join.await.is_err());
    let usage = pool.get_usage();
    assert_eq!((usage.peak_reserved_bytes, usage.overdraft_count), (110, 1));
    drop(first_join);
    assert!(
        join.try_reserve(50).is_some(),
        "the same stall costs no second wait"
    );
    drop(held_links);
    let _held_links = links.try_reserve(60).unwrap();
    assert!(join.try_reserve(50).is_none());
}

#[tokio::test]
async fn waiter_whose_purpose_holds_nothing_is_not_starved_by_other_purposes() {
    let pool = MemoryPool::new(100);
    let [join, merge] = [Purpose::Join, Purpose::Merge].map(|purpose| pool.get_budget(purpose));
    let _links = pool.get_budget(Purpose::Links).try_reserve(30).unwrap();
    let merges = [10, 10].map(|amount| merge.try_reserve(amount).unwrap());
    let mut waiter = join.reserve(Rank::default(), 45).boxed();
    assert!((&mut waiter).now_or_never().is_none() && merge.try_reserve(1).is_none());
    drop(merges);
    assert!(matches!(waiter.now_or_never(), Some(Ok(_))));
    assert_eq!(pool.get_usage().overdraft_count, 0);
}

/// Each purpose first takes one byte, so that none borrows a guarantee.
#[test]
fn reservations_and_caches_stay_within_the_limit_in_random_histories() {
    const LIMIT: u64 = 100 * MIB;
    for seed in 0..20 {
        let mut rng = StdRng::seed_from_u64(seed);
        let pool = MemoryPool::new(LIMIT);
        let budgets = Purpose::ALL.map(|purpose| pool.get_budget(purpose));
        let first = budgets.each_ref().map(|budget| budget.try_reserve(1));
        let caches = [(); 3].map(|()| Cache::new(&pool, 40 * MIB, Duration::MAX));
        let mut reservations: Vec<Reservation> = Vec::new();
        let mut peak_total = 0;
        for _ in 0..2_000 {
            let amount = rng.random_range(0..8 * MIB);
            let index = rng.random_range(0..=reservations.len());
            match rng.random_range(0..6) {
                0 | 1 => reservations
                    .extend(budgets[rng.random_range(0..budgets.len())].try_reserve(amount)),
                2 if index < reservations.len() => drop(reservations.swap_remove(index)),
                3 if index < reservations.len() => _ = reservations[index].try_resize(amount),
                _ => caches[index % 3].insert(rng.random_range(0..50), (), amount as usize),
            }
            let usage = pool.get_usage();
            let held_bytes: u64 = reservations.iter().map(Reservation::get_amount).sum();
            assert_eq!(usage.reserved_bytes, held_bytes + first.len() as u64);
            peak_total = peak_total.max(usage.reserved_bytes + usage.cached_bytes);
        }
        assert!(
            (LIMIT / 10 * 9..=LIMIT).contains(&peak_total),
            "seed {seed}: {peak_total}"
        );
        drop((first, reservations, caches));
        let usage = pool.get_usage();
        assert_eq!((usage.reserved_bytes, usage.cached_bytes), (0, 0));
    }
}

#[test]
fn blocking_reservations_stay_within_the_capacity_and_a_larger_one_runs_alone() {
    let budget = MemoryPool::new(25).get_budget(Purpose::Decoder);
    let used_bytes = AtomicU64::new(0);
    let decode = |byte_count| {
        let reservation = budget
            .reserve_blocking(byte_count, &Work::default())
            .unwrap();
        let total = used_bytes.fetch_add(byte_count, Relaxed) + byte_count;
        assert!(total <= byte_count.max(10), "{total} bytes are in use");
        for _ in 0..5 {
            reservation.report_progress();
            std::thread::sleep(Duration::from_millis(1));
        }
        used_bytes.fetch_sub(byte_count, Relaxed);
    };
    std::thread::scope(|scope| {
        for byte_count in [3, 25, 4, 3, 25, 9, 1, 3] {
            scope.spawn(move || decode(byte_count));
        }
    });
}

#[test]
fn second_reservation_of_a_thread_and_a_stalled_holder_cause_no_deadlock() {
    let budget = MemoryPool::new(25).get_budget(Purpose::Decoder);
    let reserve_all = move || budget.reserve_blocking(10, &Work::default());
    let _first = reserve_all().unwrap();
    drop(reserve_all().unwrap());
    assert!(std::thread::spawn(reserve_all).join().unwrap().is_some());
}

/// Loads the value of each of `keys`, and returns the number of hits.
fn count_hits(cache: &Cache<u64, ()>, keys: Range<u64>) -> usize {
    let is_hit = |key: &u64| {
        let is_hit = cache.get(key).is_some();
        if !is_hit {
            cache.insert(*key, (), MIB as usize);
        }
        is_hit
    };
    keys.filter(is_hit).count()
}

#[test]
fn cycle_over_too_many_entries_keeps_hits_and_unused_entries_give_way() {
    let pool = MemoryPool::new(u64::MAX);
    let create_cache = |time| Cache::new(&pool, 9 * MIB / 2, Duration::MAX).resist_scans(time);
    let cache = create_cache(Duration::MAX);
    assert_eq!(
        [0..6, 0..6, 10..13, 10..13].map(|keys| count_hits(&cache, keys)),
        [0, 4, 0, 0]
    );
    let cache = create_cache(Duration::from_nanos(1));
    assert_eq!(
        [0..6, 10..13, 10..13].map(|keys| count_hits(&cache, keys)),
        [0, 0, 3]
    );
}

#[test]
fn reservation_evicts_the_largest_cache_and_idle_entries_expire() {
    let pool = MemoryPool::new(100 * MIB);
    let large = Cache::new(&pool, 64 * MIB, Duration::MAX);
    let small = Cache::new(&pool, 64 * MIB, Duration::ZERO);
    count_hits(&large, 0..60);
    count_hits(&small, 0..5);
    let _join = pool
        .get_budget(Purpose::Join)
        .try_reserve(60 * MIB)
        .unwrap();
    let count_entries =
        |cache: &Cache<u64, ()>| (0..60).filter(|key| cache.contains_key(key)).count();
    assert_eq!((count_entries(&large), count_entries(&small)), (34, 5));
    pool.remove_expired_entries();
    assert_eq!((count_entries(&large), count_entries(&small)), (34, 0));
    large.retain(|_| false);
    assert_eq!(pool.get_usage().cached_bytes, 0);
}
