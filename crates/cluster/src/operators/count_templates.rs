//! Groups the matching events of `insitu patterns` by template.

use super::count_lines::LineCounts;
use crate::leaf::{Leaf, NodeCall, Operator, OutputSize, Reply, Slicing, narrow_window};
use insitu_model::causes::templates::Templates;
use insitu_model::coverage::{GapReason, Round};
use insitu_model::request::Operation;
use insitu_protocol::{Block, tag_struct};
use insitu_query::time::Window;
use insitu_trust::{Inventory, Node};

#[derive(Clone)]
pub(crate) struct CountTemplates;
tag_struct!(CountTemplates {});

#[derive(Default)]
pub(crate) struct CountedTemplates {
    pub counts: LineCounts,
    pub templates: Templates,
}
tag_struct!(CountedTemplates {
    1: counts,
    2: templates
});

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
    }
}

fn count_templates(
    _: &CountTemplates,
    leaf: &Leaf,
    range: Window,
) -> Result<Reply<CountedTemplates>, GapReason> {
    let filter = leaf.statement.get_filter().ok_or(GapReason::Failed)?;
    let window = narrow_window(leaf.request.window, range);
    let templates = leaf.get_snapshot().count_templates(filter, window);
    let counts = LineCounts::new(leaf.node, templates.total);
    Ok(CountedTemplates { counts, templates }.into())
}
