//! Makes the system calls on one file of a remote mount on a separate thread, which the caller can leave behind if
//! the mount hangs.

use super::OpenFile;
use crate::mounts::RemoteMount;
use insitu_scheduler::start_wait;
use rustix::io::Errno;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::time::Duration;

/// How long a call takes before its mount is probed.
const PROBE_DELAY: Duration = Duration::from_millis(100);

/// Its argument is dropped when the thread ends.
type Call = Box<dyn FnOnce(&mut Option<Arc<OpenFile>>) + Send>;

pub(super) struct Proxy {
    mount: RemoteMount,
    calls: Sender<Call>,
}

impl Proxy {
    /// The thread ends after its last call, once the proxy is dropped.
    pub fn start(mount: &RemoteMount) -> io::Result<Proxy> {
        if mount.is_hung() {
            return Err(Errno::TIMEDOUT.into());
        }
        let (calls, receiver) = channel::<Call>();
        let builder = std::thread::Builder::new().name("remote-file".to_owned());
        builder.spawn(move || {
            let mut file = None;
            receiver.into_iter().for_each(|call| call(&mut file));
        })?;
        let mount = mount.clone();
        Ok(Proxy { mount, calls })
    }

    /// Keeps a reference to `file` until the thread ends, since closing a file can block too.
    pub fn keep_until_end(&self, file: Arc<OpenFile>) {
        let _ = self.calls.send(Box::new(|kept| *kept = Some(file)));
    }

    /// Fails with `ETIMEDOUT` if the mount stops responding first.
    pub fn run_call<T: Send + 'static>(
        &self,
        call: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (sender, receiver) = channel();
        let _ = (self.calls).send(Box::new(move |_| _ = sender.send(call())));
        let mut wait = None;
        while !self.mount.is_hung() {
            match receiver.recv_timeout(PROBE_DELAY) {
                Ok(result) => return result,
                Err(RecvTimeoutError::Disconnected) => return Err(Errno::IO.into()),
                Err(RecvTimeoutError::Timeout) => wait.get_or_insert_with(start_wait),
            };
            if !self.mount.probe() {
                break;
            }
        }
        (receiver.try_recv()).unwrap_or_else(|_| Err(Errno::TIMEDOUT.into()))
    }
}
