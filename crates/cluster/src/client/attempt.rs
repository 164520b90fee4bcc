//! One run of a query on one coordinator.

use super::ClientState;
use crate::protocol::{FromClient, Hello, Loss, Poll, ToClient, Wire, WireError};
use crate::runtime::to_micros;
use crate::timing::{MAX_HEDGE_DELAY, POLLS_PER_HEDGE_DELAY, Ticker};
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use insitu_model::record::{Line, Record};
use std::sync::Arc;
use std::time::Duration;
use tokio_util::sync::CancellationToken;

pub(super) struct Attempt {
    pub coordinator_index: usize,
    /// `Ok(None)` is a part of a message or, as the first item, the connection. The query is sent
    /// only after that.
    pub messages: BoxStream<'static, Result<Option<ToClient>, WireError>>,
    pub is_connected: bool,
    pub silence: Duration,
    /// The time from the connection to the last message.
    pub active_time: Duration,
    pub lost: Vec<Loss>,
    /// The records that no cursor can resume after, which are held back until the summary.
    pub held_records: Vec<Record>,
    /// The first events of the next trace.
    pub held_events: Vec<Line>,
}

struct Connection {
    client: Arc<ClientState>,
    wire: Wire,
    /// `None` once it has been sent.
    hello: Option<Hello>,
    poll_ticker: Ticker,
    /// `None` until the first message.
    silence: Option<Duration>,
    interrupt: CancellationToken,
    is_interrupt_sent: bool,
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
            let wire = Wire::new(client.network.open(name, address).await?);
            let poll_ticker = Ticker::new(MAX_HEDGE_DELAY / POLLS_PER_HEDGE_DELAY);
            Ok::<_, WireError>(Connection {
                client,
                wire,
                hello: Some(hello),
                poll_ticker,
                silence: None,
                interrupt,
                is_interrupt_sent: false,
            })
        };
        let messages = stream::once(connect).flat_map(|connection| match connection {
            Ok(connection) => stream::iter([Ok(None)])
                .chain(stream::unfold(connection, async |mut connection| {
                    Some((connection.receive().await, connection))
                }))
                .boxed(),
            Err(error) => stream::iter([Err(error)]).boxed(),
        });
        let messages = messages.boxed();
        Attempt {
            coordinator_index,
            messages,
            is_connected: false,
            silence: Duration::ZERO,
            active_time: Duration::ZERO,
            lost: Vec::new(),
            held_records: Vec::new(),
            held_events: Vec::new(),
        }
    }
}

impl Connection {
    async fn receive(&mut self) -> Result<Option<ToClient>, WireError> {
        if let Some(hello) = self.hello.take() {
            self.wire.writer.send(&hello).await?;
        }
        loop {
            let request = tokio::select! {
                biased;
                () = self.interrupt.cancelled(), if !self.is_interrupt_sent => {
                    self.is_interrupt_sent = true;
                    FromClient::Interrupt
                }
                message = self.wire.reader.receive_part() => {
                    self.silence = Some(Duration::ZERO);
                    match (message?, &self.client.inventory) {
                        (Some(ToClient::Inventory(signed)), Some(inventory)) => {
                            inventory.store.import_inventory(&signed);
                            return Ok(Some(ToClient::Heartbeat));
                        }
                        (Some(ToClient::NeedInventory), Some(inventory)) => {
                            FromClient::Inventory(inventory.store.export_inventory().into())
                        }
                        (message, _) => return Ok(message),
                    }
                }
                elapsed = self.poll_ticker.tick() => {
                    self.silence = self.silence.map(|silence| silence + elapsed);
                    FromClient::Poll(Poll { silence: self.silence.map(to_micros) })
                }
            };
            // A coordinator that has closed the channel may have sent its last records before.
            self.wire.writer.send(&request).await.ok();
        }
    }
}
