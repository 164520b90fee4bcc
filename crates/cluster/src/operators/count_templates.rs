//! Groups the matching events of `insitu patterns` by template.

use super::count_lines::LineCounts;
use crate::leaf::{Leaf, NodeCall, Operator, OutputSize, Reply, Slicing, narrow_window};
use insitu_model::causes::templates::{MAX_EXACT_HASH_COUNT, RoughTemplates, Templates};
use insitu_model::coverage::{GapReason, Round};
use insitu_model::request::Operation;
use insitu_protocol::{Block, tag_struct};
use insitu_query::time::Window;
use insitu_trust::{Inventory, Node};
use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;

#[derive(Clone)]
pub(crate) struct CountTemplates {
    /// A node may use its lossy rollups, since all nodes together may have too many templates for an exact result.
    pub is_rough: bool,
}
tag_struct!(CountTemplates { 1: is_rough });

#[derive(Default)]
pub(crate) struct CountedTemplates {
    pub counts: LineCounts,
    pub templates: Templates,
    /// See [`RoughTemplates`], also for `is_provisional`.
    sampled_hashes: BTreeSet<u32>,
    is_provisional: bool,
}
tag_struct!(CountedTemplates {
    1: counts,
    2: templates,
    3: sampled_hashes,
    4: is_provisional
});

impl CountedTemplates {
    /// Whether some node has left out templates that the result may have room for.
    pub fn is_needlessly_rough(&self) -> bool {
        self.is_provisional && self.sampled_hashes.len() <= MAX_EXACT_HASH_COUNT
    }
}

impl Operator for CountTemplates {
    const TAG: u32 = 48;
    const ROUND: Round = Round::Count;
    const OUTPUT_SIZE: OutputSize<Self::Output> =
        OutputSize::Measured(|output| output.templates.measure_size());
    type Argument = ();
    type Output = CountedTemplates;

    fn is_allowed(&self, (): &(), operation: &Operation, _: &Inventory) -> bool {
        matches!(operation, Operation::Search { .. })
    }

    async fn run(self, call: NodeCall, (): ()) -> Result<Block, GapReason> {
        call.scan(self, Slicing::Disjoint, count_templates).await
    }

    fn merge(&self, reply: &mut Reply<CountedTemplates>, other: CountedTemplates, _: &[Node]) {
        reply.output.counts.merge(other.counts);
        reply.output.templates.merge(other.templates);
        reply.output.is_provisional |= other.is_provisional;
        if reply.output.sampled_hashes.len() <= MAX_EXACT_HASH_COUNT {
            reply.output.sampled_hashes.extend(other.sampled_hashes);
        }
    }

    fn allows_provisional_reply(&self) -> bool {
        self.is_rough
    }
}

fn count_templates(
    operator: &CountTemplates,
    leaf: &Leaf,
    range: Window,
) -> Result<Reply<CountedTemplates>, GapReason> {
    let filter = leaf.statement.get_filter().ok_or(GapReason::Failed)?;
    let window = narrow_window(leaf.request.window, range);
    let snapshot = leaf.get_snapshot();
    let counted = match operator.is_rough {
        true => snapshot.count_rough_templates(filter, window),
        false => RoughTemplates {
            templates: snapshot.count_templates(filter, window),
            ..RoughTemplates::default()
        },
    };
    (leaf.has_provisional_reply).fetch_or(counted.is_provisional, Relaxed);
    Ok(CountedTemplates {
        counts: LineCounts::new(leaf.node, counted.templates.total),
        templates: counted.templates,
        sampled_hashes: counted.sampled_hashes,
        is_provisional: counted.is_provisional,
    }
    .into())
}
