//! The clients that take their lines directly from this node when it relays a fetch. See [`insitu_protocol::delivery`].

use foldhash::quality::RandomState;
use foldhash::{HashMap, HashSet};
use insitu_protocol::delivery::Delivery;
use insitu_protocol::runtime::run_until;
use insitu_protocol::timeouts::{DELIVERY_TIMEOUT, MAX_SUBSCRIPTION_DURATION};
use insitu_protocol::{Frame, Wire};
use parking_lot::Mutex;
use std::hash::BuildHasher;
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

const MAX_SUBSCRIPTIONS: usize = 1_024;
/// The replies of one query that wait for another one's acknowledgement.
const QUEUE_CAPACITY: usize = 4;

/// The frames, and where the ID of their delivery goes.
type DeliveryRequest = (Vec<Frame>, oneshot::Sender<u64>);

#[derive(Default)]
pub(crate) struct Subscriptions {
    /// By the user's name and the query's key.
    queues: Mutex<HashMap<(String, u64), mpsc::Sender<DeliveryRequest>>>,
}

impl Subscriptions {
    /// Returns once the client has closed `wire`, or has not acknowledged a delivery in time.
    pub async fn serve_client(&self, user: &str, key: u64, mut wire: Wire) {
        let (sender, mut requests) = mpsc::channel(QUEUE_CAPACITY);
        {
            let mut queues = self.queues.lock();
            if queues.len() >= MAX_SUBSCRIPTIONS {
                return;
            }
            queues.insert((user.to_owned(), key), sender);
        }
        let (hasher, mut delivered_ids) = (RandomState::default(), HashSet::default());
        let serve_requests = async {
            loop {
                let request = run_until(requests.recv(), wire.reader.receive_frame()).await;
                let (frames, reply): DeliveryRequest = request??;
                let id = hasher.hash_one(Vec::from_iter(frames.iter().map(|it| &it.bytes)));
                // A later pass may repeat a fetch.
                if delivered_ids.insert(id) {
                    let send = Delivery { id, frames }.send(&mut wire);
                    timeout(DELIVERY_TIMEOUT, send).await.ok()?.ok()?;
                }
                reply.send(id).ok();
            }
        };
        let _: Result<Option<()>, _> = timeout(MAX_SUBSCRIPTION_DURATION, serve_requests).await;
        self.queues.lock().remove(&(user.to_owned(), key));
    }

    /// The ID under which the client of `user` and `key` has `frames`. `None` unless it has acknowledged them.
    pub async fn deliver_frames(&self, user: &str, key: u64, frames: Vec<Frame>) -> Option<u64> {
        let queue = self.queues.lock().get(&(user.to_owned(), key))?.clone();
        let (reply, id) = oneshot::channel();
        queue.try_send((frames, reply)).ok()?;
        timeout(DELIVERY_TIMEOUT, id).await.ok()?.ok()
    }
}
