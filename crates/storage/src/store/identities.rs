//! Identifies a stream in the same way on every node that reads its files, as on a share that two nodes mount.

use insitu_logfiles::Listing;

/// The identity of the last written file of each stream, with the stream's path.
pub fn list_stream_identities(listing: &Listing) -> Vec<(u64, String)> {
    let identities = listing.streams.iter().filter_map(|stream| {
        let newest = stream.generations.iter().max_by_key(|it| it.modified)?;
        let path = stream.path.to_string_lossy().into_owned();
        Some((newest.compute_file_identity(), path))
    });
    identities.collect()
}
