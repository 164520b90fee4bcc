//! One run of a query on one coordinator.

use super::ClientState;
use crate::protocol::{FromClient, Hello, NodeIndex, ToClient, Wire, WireError};
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use insitu_query::coverage::GapReason;
use insitu_query::record::Record;
use std::sync::Arc;
use std::time::Duration;
use tokio_util::sync::CancellationToken;

pub(super) struct Attempt {
    pub coordinator_index: usize,
    /// `Ok(None)` is a part of a message.
    pub messages: BoxStream<'static, Result<Option<ToClient>, WireError>>,
    pub silence: Duration,
    pub lost: Vec<(NodeIndex, GapReason)>,
    /// The records that no cursor can resume after, which are held back until the summary.
    pub held_records: Vec<Record>,
}

struct Connection {
    wire: Wire,
    /// `None` once the interrupt has been sent.
    interrupt: Option<CancellationToken>,
}

impl Attempt {
    pub fn start(
        client: Arc<ClientState>,
        coordinator_index: usize,
        hello: Hello,
        interrupt: CancellationToken,
    ) -> Attempt {
        let connect = async move {
            let (name, address) = &client.coordinators[coordinator_index];
            let mut wire = Wire::new(client.network.open(name, address).await?);
            wire.writer.send(&hello).await?;
            Ok::<_, WireError>(Connection { wire, interrupt: Some(interrupt) })
        };
        let messages = stream::once(connect).flat_map(|connection| match connection {
            Ok(connection) => {
                stream::unfold(connection, async |mut it| Some((it.receive().await, it))).boxed()
            }
            Err(error) => stream::iter([Err(error)]).boxed(),
        });
        let messages = messages.boxed();
        Attempt {
            coordinator_index,
            messages,
            silence: Duration::ZERO,
            lost: Vec::new(),
            held_records: Vec::new(),
        }
    }
}

impl Connection {
    async fn receive(&mut self) -> Result<Option<ToClient>, WireError> {
        let Wire { reader, writer } = &mut self.wire;
        if let Some(interrupt) = &self.interrupt {
            tokio::select! {
                biased;
                () = interrupt.cancelled() => writer.send(&FromClient::Interrupt).await.unwrap_or_default(),
                message = reader.receive_part() => return message,
            }
            self.interrupt = None;
        }
        reader.receive_part().await
    }
}
