//! Looks up a selection's words and trace IDs in the directories of a segment.

use super::predicates::{Predicates, Probe};
use foldhash::HashMap;
use insitu_index::SegmentUse;
use insitu_index::codec::Result;
use insitu_index::directory::Entry;
use insitu_model::store::Work;
use insitu_query::pattern::StepMask;
use std::collections::BTreeSet;

/// What the probes have found in a segment.
pub struct FoundBlocks {
    /// For each block that a probe finds, those probes in ascending order.
    pub by_block: HashMap<usize, Vec<usize>>,
    /// The probes that find any block, in ascending order.
    pub probes: Vec<usize>,
}

/// Runs the probes of `steps`.
pub fn run_probes(
    used: &SegmentUse,
    predicates: &Predicates<'_>,
    steps: StepMask,
    work: &Work,
) -> Result<FoundBlocks> {
    let mut found: HashMap<usize, Vec<usize>> = HashMap::default();
    let mut look_up = |get_key: fn(&Probe) -> Option<u32>,
                       find_entries: &dyn Fn(&[u32]) -> Result<Vec<Entry>>|
     -> Result<()> {
        let mut keyed: Vec<(u32, usize)> = (predicates.probes.iter())
            .enumerate()
            .filter(|(_, probe)| probe.step_bit & steps != 0)
            .filter_map(|(index, probe)| Some((get_key(probe)?, index)))
            .collect();
        keyed.sort_unstable();
        let keys: Vec<u32> = keyed.iter().map(|&(key, _)| key).collect();
        for entry in find_entries(&keys)? {
            let matching = keyed[keys.partition_point(|&key| key < entry.get_key())..].iter();
            let indexes = matching
                .take_while(|(key, _)| *key == entry.get_key())
                .map(|&(_, index)| index);
            found
                .entry(entry.get_block() as usize)
                .or_default()
                .extend(indexes);
        }
        Ok(())
    };
    let (segment, traces) = (&used.segment, used.get_trace_directory());
    look_up(|probe| probe.word_key, &|keys| {
        segment
            .header
            .words
            .find_entries(&segment.reader, keys, work)
    })?;
    look_up(|probe| probe.trace_key, &|keys| {
        Ok(traces.select_entries(&traces.find_entries(keys, work)?))
    })?;
    found
        .values_mut()
        .for_each(|indexes| indexes.sort_unstable());
    let probes = BTreeSet::from_iter(found.values().flatten().copied());
    Ok(FoundBlocks {
        by_block: found,
        probes: probes.into_iter().collect(),
    })
}
