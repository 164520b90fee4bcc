//! The mount table, and which of its network and FUSE file systems respond.
//!
//! A system call on a hung mount cannot be interrupted. So a listing enters a remote mount only after `statfs`, which
//! always asks the server, has returned on a separate thread.

use crate::access::Access;
use crate::error::{Problem, ReadError};
use foldhash::HashMap;
use parking_lot::{Condvar, Mutex};
use rustix::event::{PollFd, PollFlags, Timespec};
use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fmt;
use std::fs::{self, File};
use std::io::{self, Read, Seek};
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// Leaves a query the time to report progress before its default stall timeout.
const PROBE_TIMEOUT: Duration = Duration::from_millis(300);
const MAX_LINK_COUNT: usize = 40;
/// The types of file systems whose calls wait for a server or a daemon, without any `.subtype`.
const REMOTE_TYPES: [&[u8]; 14] = [
    b"9p",
    b"afs",
    b"beegfs",
    b"ceph",
    b"cifs",
    b"fuse",
    b"fuseblk",
    b"glusterfs",
    b"gpfs",
    b"lustre",
    b"nfs",
    b"nfs4",
    b"smb3",
    b"virtiofs",
];

/// The mounts at one moment.
#[derive(Default)]
pub(crate) struct MountTable {
    /// Increases when a file system is mounted or unmounted.
    pub version: u64,
    /// By mount point, whether the uppermost file system there is remote.
    mounts: HashMap<PathBuf, bool>,
    pub has_remote_mount: bool,
}

impl MountTable {
    /// `text` has the format of fstab(5).
    fn parse(version: u64, text: &[u8]) -> MountTable {
        let parse_line = |line: &[u8]| {
            let mut columns = line.split(|&byte| byte == b' ');
            let mount_point = unescape_path(columns.nth(1)?);
            let file_system_type = columns.next()?.split(|&byte| byte == b'.').next()?;
            Some((mount_point, REMOTE_TYPES.contains(&file_system_type)))
        };
        let lines = text.split(|&byte| byte == b'\n');
        let mounts: HashMap<_, _> = lines.filter_map(parse_line).collect();
        MountTable {
            version,
            has_remote_mount: mounts.values().any(|&is_remote| is_remote),
            mounts,
        }
    }

    pub fn is_mount_point(&self, path: &Path) -> bool {
        self.mounts.contains_key(path)
    }

    pub fn is_remote(&self, mount_point: &Path) -> bool {
        self.mounts.get(mount_point) == Some(&true)
    }

    /// The innermost mount point above `real_path`, which has no symlinks.
    pub fn find_mount_point<'a>(&self, real_path: &'a Path) -> Option<&'a Path> {
        real_path.ancestors().find(|path| self.is_mount_point(path))
    }
}

/// The kernel writes a space, tab, newline or backslash as a backslash and three octal digits.
fn unescape_path(column: &[u8]) -> PathBuf {
    let mut pieces = column.split(|&byte| byte == b'\\');
    let mut bytes = pieces.next().unwrap_or_default().to_vec();
    for (digits, rest) in pieces.filter_map(<[u8]>::split_first_chunk::<3>) {
        bytes.push(digits.iter().fold(0, |byte, digit| byte << 3 | digit & 7));
        bytes.extend_from_slice(rest);
    }
    OsStr::from_bytes(&bytes).into()
}

/// One call of `statfs`.
#[derive(Default)]
struct Probe {
    state: Mutex<ProbeState>,
    changed: Condvar,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum ProbeState {
    /// On a saturated host the thread can wait long for a core, which says nothing about the mount.
    #[default]
    Queued,
    Started(Instant),
    Finished,
}

impl Probe {
    fn start(mount_point: &Path) -> io::Result<Arc<Probe>> {
        let probe = Arc::new(Probe::default());
        let thread_probe = probe.clone();
        let mount_point = mount_point.to_owned();
        let builder = std::thread::Builder::new().name("mount-probe".to_owned());
        builder.spawn(move || {
            thread_probe.set_state(ProbeState::Started(Instant::now()));
            // An error is a response, and the listing reports it.
            let _ = rustix::fs::statfs(&mount_point);
            thread_probe.set_state(ProbeState::Finished);
        })?;
        Ok(probe)
    }

    fn set_state(&self, state: ProbeState) {
        *self.state.lock() = state;
        self.changed.notify_all();
    }

    /// Returns whether the call has returned within `PROBE_TIMEOUT` of its start, or since.
    fn wait_for_response(&self) -> bool {
        let mut state = self.state.lock();
        self.changed
            .wait_while(&mut state, |state| *state == ProbeState::Queued);
        if let ProbeState::Started(start) = *state {
            let is_running = |state: &mut ProbeState| *state != ProbeState::Finished;
            self.changed
                .wait_while_until(&mut state, is_running, start + PROBE_TIMEOUT);
        }
        *state == ProbeState::Finished
    }
}

/// Follows the mount table, and keeps at most one probe running for each mount.
pub(crate) struct Mounts {
    /// `None` without `/proc`, and then the table is empty.
    file: Option<File>,
    table: Mutex<Arc<MountTable>>,
    probes: Mutex<HashMap<PathBuf, Arc<Probe>>>,
}

impl Mounts {
    pub fn open() -> Mounts {
        let file = File::open("/proc/thread-self/mounts").ok();
        let table = file.as_ref().and_then(|file| read_table(file, 0).ok());
        Mounts {
            file,
            table: Mutex::new(Arc::new(table.unwrap_or_default())),
            probes: Mutex::default(),
        }
    }

    /// The current table. It is read again only after a change, which proc_pid_mounts(5) signals with `POLLPRI`.
    pub fn get_table(&self) -> Arc<MountTable> {
        let mut table = self.table.lock();
        if let Some(file) = &self.file
            && let mut descriptors = [PollFd::new(file, PollFlags::PRI)]
            && rustix::event::poll(&mut descriptors, Some(&Timespec::default())) != Ok(0)
            && let Ok(current) = read_table(file, table.version + 1)
        {
            self.probes
                .lock()
                .retain(|mount_point, _| current.is_remote(mount_point));
            *table = Arc::new(current);
        }
        table.clone()
    }

    /// Waits for at most `PROBE_TIMEOUT`, and not at all while an older probe is still without a response.
    fn probe(&self, mount_point: &Path) -> bool {
        let mut probes = self.probes.lock();
        probes.retain(|_, probe| *probe.state.lock() != ProbeState::Finished);
        let running_probe = probes.get(mount_point).cloned();
        let Ok(probe) = running_probe.map_or_else(|| Probe::start(mount_point), Ok) else {
            return false;
        };
        probes.insert(mount_point.to_owned(), probe.clone());
        drop(probes);
        probe.wait_for_response()
    }
}

fn read_table(mut file: &File, version: u64) -> io::Result<MountTable> {
    let mut text = Vec::new();
    file.rewind()?;
    file.read_to_end(&mut text)?;
    Ok(MountTable::parse(version, &text))
}

/// The remote mount that a file is on.
#[derive(Clone)]
pub(crate) struct RemoteMount {
    mounts: Arc<Mounts>,
    mount_point: PathBuf,
}

impl RemoteMount {
    /// Whether the mount responds within `PROBE_TIMEOUT`.
    pub fn probe(&self) -> bool {
        self.mounts.probe(&self.mount_point)
    }

    /// Whether a probe has timed out and is still without a response. Does not wait.
    pub fn is_hung(&self) -> bool {
        let probe = self.mounts.probes.lock().get(&self.mount_point).cloned();
        let state = probe.map(|probe| *probe.state.lock());
        matches!(state, Some(ProbeState::Started(start)) if start.elapsed() >= PROBE_TIMEOUT)
    }
}

impl fmt::Debug for RemoteMount {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.mount_point.fmt(formatter)
    }
}

/// Keeps one listing out of the mounts that do not respond. It probes each remote mount once, at its first use.
pub(crate) struct MountGuard {
    mounts: Arc<Mounts>,
    pub table: Arc<MountTable>,
    /// The listing's thread must not block, so every remote mount counts as unresponsive.
    pub is_local: bool,
    /// By mount point, whether it has responded.
    responses: Mutex<BTreeMap<PathBuf, bool>>,
}

impl MountGuard {
    pub fn new(mounts: &Arc<Mounts>, is_local: bool) -> MountGuard {
        MountGuard {
            is_local,
            mounts: mounts.clone(),
            table: mounts.get_table(),
            responses: Mutex::default(),
        }
    }

    /// Whether every remote mount on the way to `path` responds, through symlinks too.
    pub fn is_reachable(&self, path: &Path) -> bool {
        self.find_unresponsive_mount(path).is_none()
    }

    /// The first remote mount on the way to `path` that does not respond.
    pub fn find_unresponsive_mount(&self, path: &Path) -> Option<PathBuf> {
        if !self.table.has_remote_mount {
            return None;
        }
        let mut real_path = PathBuf::new();
        let mut rest = path.to_owned();
        let mut link_count = 0;
        loop {
            let mut components = rest.components();
            match components.next() {
                None => return None,
                Some(Component::ParentDir) => _ = real_path.pop(),
                Some(component) => real_path.push(component),
            }
            if !self.is_responsive(&real_path) {
                return Some(real_path);
            }
            rest = components.as_path().to_owned();
            if link_count < MAX_LINK_COUNT
                && let Ok(target) = fs::read_link(&real_path)
            {
                link_count += 1;
                real_path.pop();
                rest = target.join(rest);
            }
        }
    }

    /// False if `path` is the mount point of a remote file system that does not respond.
    pub fn is_responsive(&self, path: &Path) -> bool {
        if !self.table.is_remote(path) {
            return true;
        }
        let known_response = self.responses.lock().get(path).copied();
        known_response.unwrap_or_else(|| {
            let has_responded = !self.is_local && self.mounts.probe(path);
            self.responses.lock().insert(path.to_owned(), has_responded);
            has_responded
        })
    }

    /// `real_path` has no symlinks.
    pub fn find_remote_mount(&self, real_path: &Path) -> Option<RemoteMount> {
        let table = Some(&self.table).filter(|table| table.has_remote_mount)?;
        let mount_point = table.find_mount_point(real_path)?;
        table.is_remote(mount_point).then(|| RemoteMount {
            mounts: self.mounts.clone(),
            mount_point: mount_point.to_owned(),
        })
    }

    /// The remote mounts that the listing has tried to enter.
    pub fn list_mount_points(&self) -> Vec<PathBuf> {
        self.responses.lock().keys().cloned().collect()
    }

    /// Whether a mount that the listing has entered no longer responds.
    pub fn is_blocked(&self) -> bool {
        let responses = self.responses.lock().clone();
        responses
            .into_iter()
            .any(|(mount_point, has_responded)| has_responded && !self.mounts.probe(&mount_point))
    }

    /// One problem for each mount that has not responded.
    pub fn list_problems(&self, get_access: impl Fn(&Path) -> Access) -> Vec<Problem> {
        let cause = format!("the file system has not responded within {PROBE_TIMEOUT:?}");
        let responses = self.responses.lock();
        let unresponsive = responses
            .iter()
            .filter(|(_, has_responded)| !**has_responded);
        unresponsive
            .map(|(mount_point, _)| Problem {
                path: mount_point.clone(),
                modified: None,
                error: ReadError::Unreadable(cause.clone()),
                access: get_access(mount_point),
            })
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_has_escaped_paths_and_the_uppermost_mount() {
        let text = b"/dev/vda / ext4 rw 0 0\nsystemd-1 /srv/app\\040logs autofs rw 0 0\n\
            filer:/logs /srv/app\\040logs nfs4 rw 0 0\nbucket /mnt/s3 fuse.s3fs rw 0 0\n";
        let table = MountTable::parse(0, text);
        let is_remote =
            ["/", "/srv/app logs", "/mnt/s3"].map(|path| table.is_remote(path.as_ref()));
        assert_eq!(is_remote, [false, true, true]);
        let mount_point = table.find_mount_point("/srv/app logs/a.log".as_ref());
        assert_eq!(mount_point, Some("/srv/app logs".as_ref()));
    }
}
