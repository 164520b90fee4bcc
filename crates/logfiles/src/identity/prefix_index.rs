//! Finds the files whose key starts a given one, or starts with it, without a comparison of each pair.

/// The files' indexes in the order of their keys, each with the position of the nearest earlier one whose key starts its own.
/// Each method needs the same `get_key`.
pub(super) struct PrefixIndex(Vec<(usize, Option<usize>)>);

impl PrefixIndex {
    pub fn new<'a, T: Ord + 'a>(
        indexes: impl Iterator<Item = usize>,
        get_key: impl Fn(usize) -> &'a [T],
    ) -> PrefixIndex {
        let mut sorted = Vec::from_iter(indexes.map(|index| (index, None)));
        sorted.sort_by_key(|it| get_key(it.0));
        for position in 1..sorted.len() {
            let mut earlier = std::iter::successors(Some(position - 1), |&it| sorted[it].1);
            sorted[position].1 =
                earlier.find(|&it| get_key(sorted[position].0).starts_with(get_key(sorted[it].0)));
        }
        PrefixIndex(sorted)
    }

    /// The files whose key is a proper prefix of `key`, longest first, and those whose key starts with `key`.
    pub fn find_matches<'a, T: Ord + 'a>(
        &self,
        key: &[T],
        get_key: impl Fn(usize) -> &'a [T],
    ) -> (
        impl Iterator<Item = usize> + Clone,
        impl Iterator<Item = usize> + Clone,
    ) {
        let sorted = &self.0;
        let start = sorted.partition_point(|it| get_key(it.0) < key);
        let longer_count = sorted[start..].partition_point(|it| get_key(it.0).starts_with(key));
        let list_earlier = |first| std::iter::successors(first, |&it: &usize| sorted[it].1);
        let nearest =
            list_earlier(start.checked_sub(1)).find(|&it| key.starts_with(get_key(sorted[it].0)));
        (
            list_earlier(nearest).map(|position| sorted[position].0),
            sorted[start..start + longer_count].iter().map(|it| it.0),
        )
    }
}
