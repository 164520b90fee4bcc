//! Identifies a stream in the same way on every node that reads its files, as on a share that two nodes mount.

use insitu_logfiles::{Generation, Listing};
use std::hash::Hash;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use xxhash_rust::xxh3::Xxh3;

/// Tells a file from an earlier one with the same inode number.
const HEAD_BYTES: usize = 64;

/// The `f_type` of statfs(2) for the file systems that several machines can mount at once.
const SHARED_FILE_SYSTEMS: [u32; 12] = [
    0x0000_6969, // NFS
    0x0000_517b, // SMB
    0xff53_4d42, // CIFS
    0xfe53_4d42, // SMB2
    0x00c3_6400, // Ceph
    0x6573_5546, // FUSE, which includes GlusterFS and virtiofs
    0x0102_1997, // 9p
    0x0bd0_0bd0, // Lustre
    0x0116_1970, // GFS2
    0x7461_636f, // OCFS2
    0x4750_4653, // GPFS
    0x5346_414f, // AFS
];

/// The identity of the last written file of each stream, with the stream's path.
pub fn list_stream_identities(listing: &Listing) -> Vec<(u64, String)> {
    let boot_id = std::fs::read("/proc/sys/kernel/random/boot_id").ok();
    let identities = listing.streams.iter().filter_map(|stream| {
        let newest = stream.generations.iter().max_by_key(|it| it.modified)?;
        let identity = identify_file(newest, boot_id.as_deref())?;
        Some((identity, stream.path.to_string_lossy().into_owned()))
    });
    identities.collect()
}

/// Machines from one disk image have equal inode numbers and content, so a file on a local disk is also
/// identified by the running kernel and the device.
fn identify_file(generation: &Arc<Generation>, boot_id: Option<&[u8]>) -> Option<u64> {
    let metadata = generation.path.metadata().ok()?;
    let file_system = rustix::fs::statfs(&generation.path).ok()?.f_type as u32;
    let mut head = [0; HEAD_BYTES];
    let mut reader = generation.open_reader();
    let length = reader.read_at(generation.start, &mut head).ok()?;
    let mut hasher = Xxh3::new();
    (metadata.ino(), &head[..length]).hash(&mut hasher);
    if !SHARED_FILE_SYSTEMS.contains(&file_system) {
        (boot_id?, metadata.dev()).hash(&mut hasher);
    }
    Some(hasher.digest())
}
