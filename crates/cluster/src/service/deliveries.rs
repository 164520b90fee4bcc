//! The coordinator's and the relays' parts in sending lines directly to the client. See [`insitu_protocol::delivery`].

use super::local_call::LocalEvent;
use crate::fanout::Tree;
use crate::session::Session;
use futures::StreamExt;
use futures::stream::BoxStream;
use insitu_model::request::Operation;
use insitu_protocol::delivery::{Delivery, RelayOffer};
use insitu_protocol::{Block, Frame, FrameKind};
use std::sync::Arc;

/// The lines of fewer timelines cost the coordinator less than a connection to each relay costs the client.
const MIN_TRACE_COUNT: u64 = 20;
/// Less text is not worth the wait for an acknowledgement.
const MIN_DELIVERED_TEXT_BYTES: usize = 8 << 10;

/// On the coordinator, lets the relays of `session` deliver its lines. `None` if that would not pay.
pub(super) fn offer_relays(session: &Arc<Session>) -> Option<RelayOffer> {
    let options = &session.get_request().options;
    let has_large_page = matches!(
        session.get_request().operation,
        Operation::Traces {
            aggregate: None,
            ..
        }
    ) && options.analysis.is_none()
        && options.limit? >= MIN_TRACE_COUNT;
    let is_flat = options.plan.flat_fan_out;
    if !has_large_page || !(session.get_topology()).has_relays(session.own_node, is_flat) {
        return None;
    }
    let relays = Tree::new_root(session.clone(), is_flat).list_near_relays();
    let get_name = |relay| session.get_nodes()[relay as usize].name.clone();
    let draw_key = || session.resources.runtime.get_random();
    Some(RelayOffer {
        key: *session.delivery_key.get_or_init(draw_key),
        names: relays.into_iter().map(get_name).collect(),
    })
}

/// On a relay, replaces the lines in `events` that the client with `key` takes.
pub(super) fn deliver_lines(
    session: Arc<Session>,
    key: u64,
    events: BoxStream<'static, LocalEvent>,
) -> BoxStream<'static, LocalEvent> {
    let deliver_event = move |mut event| {
        let session = session.clone();
        async move {
            if let LocalEvent::Update(update) = &mut event
                && let Some(block) = &mut update.block
            {
                deliver_block(&session, key, block).await;
            }
            event
        }
    };
    events.then(deliver_event).boxed()
}

async fn deliver_block(session: &Session, key: u64, block: &mut Block) {
    block.frames =
        Frame::pack_above(std::mem::take(&mut block.frames), MIN_DELIVERED_TEXT_BYTES).collect();
    let is_large = |frame: &Frame| matches!(frame.header.kind, FrameKind::CompressedText { .. });
    let frames = Vec::from_iter(block.frames.iter().filter(|it| is_large(it)).cloned());
    if frames.is_empty() {
        return;
    }
    let subscriptions = &session.resources.subscriptions;
    if let Some(id) = (subscriptions.deliver_frames(session.get_signer(), key, frames)).await {
        block.frames.retain(|frame| !is_large(frame));
        (block.frames).push(Delivery::build_reference(session.own_node, id));
    }
}
