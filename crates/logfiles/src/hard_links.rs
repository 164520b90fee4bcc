//! Lists a file that has several names only once.

use crate::access::PathGroups;
use crate::fingerprint::Fingerprint;
use crate::observe::StreamObservation;
use crate::stamp::FileId;
use foldhash::HashMap;
use std::sync::Arc;

/// Keeps a hard link, or a file that moved between two streams, under its first name. Streams are observed at
/// different moments, so an equal inode with other content is a new file that reuses a deleted one's inode.
/// The listed name gets the access groups of the others.
pub(crate) fn remove_hard_links(observations: &mut [StreamObservation]) {
    let mut listed: HashMap<FileId, ((usize, usize), Arc<Fingerprint>)> = HashMap::default();
    let mut links = Vec::new();
    for (stream_index, observation) in observations.iter_mut().enumerate() {
        observation.contents.retain(|(member_index, file)| {
            let key = (stream_index, *member_index);
            let entry = listed.entry(file.stamp.get_file_id());
            let (first_key, first) = entry.or_insert_with(|| (key, file.clone()));
            let is_link = *first_key != key
                && first.compression == file.compression
                && first.starts_like(file);
            links.extend(is_link.then_some((*first_key, key, first.stamp.born == file.stamp.born)));
            !is_link
        });
    }
    for (first_key, key, has_same_birth) in links {
        let mut groups = observations[key.0].get_groups(key.1);
        if !has_same_birth {
            groups = PathGroups {
                ambiguous: groups.list_possible_groups(),
                ..PathGroups::default()
            };
        }
        observations[first_key.0].add_groups(first_key.1, &groups);
    }
}
