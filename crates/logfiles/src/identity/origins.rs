//! Gives a file the access groups of a log in another stream that it has, or may have, come from.

use super::{find_identity, hash_start};
use crate::access::{GroupHistory, GroupSet};
use crate::copies::{ContentComparer, ObservedFile};
use crate::names::NameRank;
use crate::observe::StreamObservation;
use crate::reconcile::StreamStates;
use foldhash::{HashMap, HashSet};
use std::sync::Arc;

/// Earlier releases recorded no groups, but the ID that they gave a rotation shows the stream in which they first saw it.
pub(super) fn record_origins(
    history: &mut Arc<GroupHistory>,
    streams: &StreamStates,
    observations: &[StreamObservation],
) {
    for observed in observations {
        for (member_index, file) in &observed.contents {
            if let Some(parent_path) = &observed.files.members[*member_index].parent_stream
                && let Some(identity) =
                    find_identity(&streams[observed.files.get_key()].identities, file)
                && !history.has_generation(identity.id)
                && identity.id == hash_start(parent_path, file)
            {
                let groups = observed.get_groups(*member_index);
                Arc::make_mut(history).record_rotation(identity.id, &groups);
            }
        }
    }
}

/// By ID, the groups that a file would inherit if a live file were truncated now, as after the first step of `copytruncate`.
pub(super) fn find_possible_copies(
    history: &GroupHistory,
    streams: &StreamStates,
    observations: &[StreamObservation],
    comparer: &impl ContentComparer,
) -> HashMap<u64, GroupSet> {
    let get_identity = |observed: &StreamObservation, file| {
        find_identity(&streams[observed.files.get_key()].identities, file)
    };
    let (live_streams, other_streams): (Vec<_>, Vec<_>) =
        (observations.iter()).partition(|observed| observed.files.has_live_file());
    let names = HashSet::from_iter(other_streams.iter().map(|it| it.files.get_name()));
    let mut sources: HashMap<_, HashMap<_, Vec<_>>> = HashMap::default();
    for observed in live_streams {
        let name = observed.files.get_name();
        for (index, file) in observed.contents.iter().filter(|_| names.contains(name)) {
            if observed.files.members[*index].rank == NameRank::Live
                && let Some(source) = get_identity(observed, file)
            {
                let (access, _) =
                    history.resolve_access(source.id, &observed.get_groups(*index), true);
                let entry = sources.entry(name).or_default().entry(&*file.head);
                entry.or_default().push((source, access));
            }
        }
    }
    let mut copies: HashMap<u64, GroupSet> = HashMap::default();
    for observed in other_streams {
        let Some(sources_by_head) = sources.get(observed.files.get_name()) else {
            continue;
        };
        for (index, fingerprint) in &observed.contents {
            let member = &observed.files.members[*index];
            let file = ObservedFile {
                member,
                fingerprint,
            };
            for (source, access) in sources_by_head
                .get(&*fingerprint.head)
                .into_iter()
                .flatten()
            {
                let groups = access.get_required_groups();
                if !groups.is_empty()
                    && let Some(copy) = get_identity(observed, fingerprint)
                    && source.is_preserved_in(file, history.has_known_origin(copy.id), comparer)
                {
                    copies.entry(copy.id).or_default().insert_all(groups);
                }
            }
        }
    }
    copies
}
