//! The threads that run coordinators, relays and owners. Those decode, merge and sort in proportion to their input, which
//! on a network thread would leave every poll of the node unanswered.

use crate::runtime::Runtime;
use futures::channel::mpsc;
use futures::future::{BoxFuture, poll_fn};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use tokio::runtime::{Builder, Handle};
use tokio_util::task::AbortOnDropHandle;

pub struct EngineThreads {
    /// `None` only while it is dropped.
    executor: Option<tokio::runtime::Runtime>,
    network: Handle,
}

/// Also its destructor runs in the context of the network threads, since it may start tasks.
struct EngineTask {
    future: BoxFuture<'static, ()>,
    network: Handle,
}

impl EngineThreads {
    /// Starts one for each network thread. Call it on one of those, whose nice value and cores they inherit.
    pub fn start() -> std::io::Result<EngineThreads> {
        let network = Handle::current();
        let executor = Builder::new_multi_thread()
            .worker_threads(network.metrics().num_workers())
            .thread_name("engine")
            .build()?;
        let executor = Some(executor);
        Ok(EngineThreads { executor, network })
    }

    /// See [`Runtime::run_on_engine_thread`].
    ///
    /// The timers, connections and tasks that `future` creates belong to the network threads. So no silence is measured
    /// while those cannot receive.
    pub fn run_future(&self, future: BoxFuture<'static, ()>) -> BoxFuture<'static, ()> {
        let network = self.network.clone();
        let mut task = EngineTask { future, network };
        let poll_task = poll_fn(move |context| {
            let task = &mut task;
            let _context = task.network.enter();
            task.future.poll_unpin(context)
        });
        let executor = self.executor.as_ref().expect("only `drop` takes it");
        let handle = AbortOnDropHandle::new(executor.spawn(poll_task));
        Box::pin(async {
            if let Err(Ok(panic)) = handle.await.map_err(|error| error.try_into_panic()) {
                std::panic::resume_unwind(panic);
            }
        })
    }
}

impl Drop for EngineTask {
    fn drop(&mut self) {
        let _context = self.network.enter();
        self.future = Box::pin(async {});
    }
}

impl Drop for EngineThreads {
    fn drop(&mut self) {
        if let Some(executor) = self.executor.take() {
            executor.shutdown_background();
        }
    }
}

/// Polls `items` on an engine thread, at most two items ahead of the returned stream.
pub fn poll_on_engine_thread<T: Send + 'static>(
    runtime: &dyn Runtime,
    items: BoxStream<'static, T>,
) -> BoxStream<'static, T> {
    let (sender, receiver) = mpsc::channel(0);
    let forward = runtime.run_on_engine_thread(items.map(Ok).forward(sender).map(drop).boxed());
    let no_items = forward.map(|()| stream::empty()).flatten_stream();
    stream::select(receiver, no_items).boxed()
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;
    use tokio::sync::oneshot;

    #[tokio::test]
    async fn blocked_future_leaves_the_network_thread_free() {
        let threads = EngineThreads::start().unwrap();
        let (started_sender, started) = oneshot::channel();
        let (release, released) = std::sync::mpsc::channel();
        let network_thread = std::thread::current().id();
        let block = threads.run_future(Box::pin(async move {
            let spawned_thread = tokio::spawn(async { std::thread::current().id() }).await;
            assert_eq!(spawned_thread.unwrap(), network_thread);
            started_sender.send(()).unwrap();
            released.recv_timeout(Duration::from_secs(60)).unwrap();
        }));
        let release_later = async {
            started.await.unwrap();
            release.send(()).unwrap();
        };
        tokio::join!(block, release_later);
    }

    #[tokio::test]
    async fn future_is_dropped_with_its_handle_and_passes_on_a_panic() {
        let threads = EngineThreads::start().unwrap();
        let (sender, receiver) = oneshot::channel::<()>();
        drop(threads.run_future(Box::pin(async move {
            let _sender = sender;
            std::future::pending().await
        })));
        assert!(receiver.await.is_err());
        let panicking = threads.run_future(Box::pin(async { panic!("expected") }));
        assert!(tokio::spawn(panicking).await.unwrap_err().is_panic());
    }
}
