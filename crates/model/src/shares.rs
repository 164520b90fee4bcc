//! Divides a client's work on a result between its cores.

use std::num::NonZero;
use std::sync::LazyLock;

const MAX_SHARE_COUNT: usize = 8;

static CORE_COUNT: LazyLock<usize> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(1, NonZero::get));

/// Splits `items` in order into at most one share for each core. The shares have about equal sizes of about `min_size`
/// or more.
pub fn split_into_shares<T>(
    items: Vec<T>,
    min_size: usize,
    get_size: impl Fn(&T) -> usize,
) -> Vec<Vec<T>> {
    let total_size: usize = items.iter().map(&get_size).sum();
    if total_size < 2 * min_size {
        return vec![items];
    }
    let share_count = (total_size / min_size)
        .min(MAX_SHARE_COUNT)
        .min(*CORE_COUNT);
    let mut shares = Vec::from_iter((0..share_count).map(|_| Vec::new()));
    let mut offset = 0;
    for item in items {
        let size = get_size(&item);
        shares[(offset + size / 2) * share_count / (total_size + 1)].push(item);
        offset += size;
    }
    shares.retain(|share| !share.is_empty());
    shares
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_keep_the_order_and_a_small_total_stays_whole() {
        let sizes = vec![900, 1, 0, 40, 700, 3, 0];
        assert_eq!(
            split_into_shares(sizes.clone(), 10, |size| *size).concat(),
            sizes
        );
        assert_eq!(
            split_into_shares(sizes.clone(), 1_000, |size| *size),
            [sizes]
        );
    }
}
