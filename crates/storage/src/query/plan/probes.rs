//! Looks up a selection's words and trace IDs in the directories of a segment.

use super::predicates::{Predicates, Probe};
use foldhash::HashMap;
use insitu_index::SegmentUse;
use insitu_index::codec::Result;
use insitu_index::directory::Entry;
use insitu_index::sectors::{ALL_SECTORS, SectorMask, get_sector_mask, split_position};
use insitu_model::store::Work;
use insitu_query::pattern::StepMask;
use std::collections::BTreeSet;

/// The probes that find one block, in ascending order, each with the sectors that it finds.
#[derive(Default)]
pub struct BlockProbes(Vec<(usize, SectorMask)>);

impl BlockProbes {
    /// The probes that find any of `sectors`, in ascending order.
    pub fn list_probes(&self, sectors: SectorMask) -> impl Iterator<Item = usize> + Clone {
        let found = self.0.iter().filter(move |(_, found)| found & sectors != 0);
        found.map(|&(probe, _)| probe)
    }

    pub fn has_equal_sectors(&self) -> bool {
        self.0.iter().all(|&(_, sectors)| sectors == ALL_SECTORS)
    }

    fn add_sectors(&mut self, probe: usize, sectors: SectorMask) {
        match self.0.binary_search_by_key(&probe, |&(probe, _)| probe) {
            Ok(index) => self.0[index].1 |= sectors,
            Err(index) => self.0.insert(index, (probe, sectors)),
        }
    }
}

/// What the probes have found in a segment.
pub struct FoundBlocks {
    pub by_block: HashMap<usize, BlockProbes>,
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
    let mut found: HashMap<usize, BlockProbes> = HashMap::default();
    let mut look_up = |get_key: fn(&Probe) -> Option<u32>,
                       find_entries: &dyn Fn(&[u32]) -> Result<Vec<Entry>>,
                       locate_entry: fn(Entry) -> (u32, SectorMask)|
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
            let (block, sectors) = locate_entry(entry);
            let probes = found.entry(block as usize).or_default();
            for &(_, index) in matching.take_while(|(key, _)| *key == entry.get_key()) {
                probes.add_sectors(index, sectors);
            }
        }
        Ok(())
    };
    let (segment, traces) = (&used.segment, used.get_trace_directory());
    look_up(
        |probe| probe.word_key,
        &|keys| (segment.header.words).find_entries(&segment.reader, keys, work),
        |entry| {
            let (block, sector) = split_position(entry.get_block());
            (block, get_sector_mask(sector))
        },
    )?;
    look_up(
        |probe| probe.trace_key,
        &|keys| Ok(traces.select_entries(&traces.find_entries(keys, work)?)),
        |entry| (entry.get_block(), ALL_SECTORS),
    )?;
    let probes = found
        .values()
        .flat_map(|probes| probes.list_probes(ALL_SECTORS));
    Ok(FoundBlocks {
        probes: BTreeSet::from_iter(probes).into_iter().collect(),
        by_block: found,
    })
}
