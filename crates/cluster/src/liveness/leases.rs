//! One exchange of polls for each pair of agents, in place of those of all long calls between them.
//!
//! A caller *holds* its lease on a callee while the callee answers that exchange in time. Its calls then sleep. Once the
//! lease lapses, each call polls and measures the silence itself, so a lease decides no verdict.

use super::Contact;
use insitu_protocol::runtime::{run_until, run_with};
use insitu_protocol::timeouts::{LEASE_PERIOD, MAX_LEASED_POLL_PERIOD, SILENCE_TIMEOUT};
use insitu_protocol::watch::Lease;
use insitu_protocol::{Hello, NodeIndex, ToCallee, ToCaller, Wire};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

/// Whether a lease is held. Its receivers are the calls that rely on it.
pub(crate) type LeaseState = Arc<watch::Sender<bool>>;

#[derive(Default)]
pub(crate) struct Leases {
    /// By callee.
    outgoing: Mutex<BTreeMap<NodeIndex, LeaseState>>,
    /// By the name of the caller.
    incoming: Mutex<BTreeMap<String, Weak<Contact>>>,
}

impl Leases {
    /// Also returns the state of a new lease, which the caller must pass to [`Leases::keep_lease`].
    pub fn subscribe(&self, callee: NodeIndex) -> (Lease, Option<LeaseState>) {
        let mut outgoing = self.outgoing.lock();
        if let Some(state) = outgoing.get(&callee) {
            return (state.subscribe(), None);
        }
        let (sender, lease) = watch::channel(false);
        let state = outgoing.entry(callee).insert_entry(Arc::new(sender));
        (lease, Some(state.get().clone()))
    }

    /// Renews the lease on `callee` until no call relies on it.
    pub async fn keep_lease<Open: Future<Output = Option<Wire>>>(
        &self,
        callee: NodeIndex,
        state: LeaseState,
        round_trip: Duration,
        open_wire: impl Fn() -> Open,
    ) {
        let renew = async {
            loop {
                if let Some(wire) = open_wire().await {
                    send_polls(wire, &state, round_trip).await;
                }
                set_held(&state, false);
                sleep(MAX_LEASED_POLL_PERIOD).await;
            }
        };
        let remove_when_unused = async {
            loop {
                state.closed().await;
                let mut outgoing = self.outgoing.lock();
                if state.is_closed() {
                    break outgoing.remove(&callee);
                }
            }
        };
        run_until(renew, remove_when_unused).await;
    }

    /// Follows the lease of `caller` on this node.
    pub fn get_contact(&self, caller: &str) -> Arc<Contact> {
        let mut incoming = self.incoming.lock();
        if let Some(contact) = incoming.get(caller).and_then(Weak::upgrade) {
            return contact;
        }
        incoming.retain(|_, contact| contact.strong_count() > 0);
        let contact = Arc::new(Contact::new());
        incoming.insert(caller.to_owned(), Arc::downgrade(&contact));
        contact
    }

    /// Returns when `caller` has given up its lease.
    pub async fn answer_polls(&self, caller: &str, mut wire: Wire) {
        let contact = self.get_contact(caller);
        while let Ok(ToCallee::Poll) = wire.reader.receive().await {
            contact.renew();
            wire.writer.send(&ToCaller::Heartbeat).await.ok();
        }
    }
}

fn set_held(state: &LeaseState, is_held: bool) {
    state.send_if_modified(|was_held| std::mem::replace(was_held, is_held) != is_held);
}

/// Returns when the channel has failed. A poll follows only an answer, so it shows the callee that both directions work.
async fn send_polls(mut wire: Wire, state: &LeaseState, round_trip: Duration) -> Option<()> {
    wire.writer.send(&Hello::Lease).await.ok()?;
    loop {
        let sent = Instant::now();
        wire.writer.send(&ToCallee::Poll).await.ok()?;
        let lapse = async {
            sleep(SILENCE_TIMEOUT + round_trip).await;
            set_held(state, false);
        };
        let Ok(ToCaller::Heartbeat) = run_with(wire.reader.receive(), lapse).await else {
            return None;
        };
        set_held(state, true);
        sleep_until(sent + LEASE_PERIOD).await;
    }
}
