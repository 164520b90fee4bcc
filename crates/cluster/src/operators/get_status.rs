//! Each node's row of `insitu status`.

use crate::leaf::{NodeCall, Operator, OutputSize, Reply};
use insitu_model::coverage::{GapReason, Round};
use insitu_model::record::NodeHealth;
use insitu_model::request::Operation;
use insitu_protocol::{Block, NodeIndex, tag_struct};
use insitu_trust::{Inventory, Node};

#[derive(Clone)]
pub(crate) struct GetStatus;
tag_struct!(GetStatus {});

impl Operator for GetStatus {
    const TAG: u32 = 2;
    const ROUND: Round = Round::Count;
    const OUTPUT_SIZE: OutputSize<Self::Output> = OutputSize::Bounded;
    type Argument = ();
    type Output = Vec<(NodeIndex, NodeHealth)>;

    fn is_allowed(&self, (): &(), operation: &Operation, _: &Inventory) -> bool {
        *operation == Operation::Status
    }

    async fn run(self, call: NodeCall, (): ()) -> Result<Block, GapReason> {
        let session = &call.session;
        let clock_offset = session
            .start
            .clock_offset
            .as_ref()
            .and_then(|offset| offset.periods.last());
        let resources = &session.resources;
        let (expiry, now) = (
            resources.verifier.get_certificate_expiry(),
            resources.runtime.get_time(),
        );
        let mut health = NodeHealth {
            version: env!("CARGO_PKG_VERSION").into(),
            inventory_serial: session.inventory.serial,
            certificate_expiry: expiry,
            renews_certificate: (session.inventory.describe_expiry(
                &resources.config.node,
                expiry,
                now,
            ))
            .is_none(),
            clock_offset: clock_offset.map(|offset| offset.low.midpoint(offset.high)),
            store: session
                .leaf
                .call_store(|leaf| Ok(leaf.get_store().get_status()))
                .await?,
        };
        if session.inventory.is_registrar(&resources.config.node) {
            (health.store.notices).extend(resources.membership.registry.describe_problem());
        }
        Ok(call.build_block(vec![(session.own_node, health)]))
    }

    fn merge(&self, reply: &mut Reply<Self::Output>, other: Self::Output, _: &[Node]) {
        reply.output.extend(other);
    }
}
