//! How the nodes that read one file agree on which of them answers for it. `engine::sharing` has the rules.

use crate::{NodeIndex, tag_struct};
use bytes::Bytes;
use insitu_model::record::ListedFile;
use insitu_model::store::FileEnd;

/// What earlier attempts at a query have found.
#[derive(Clone, Default)]
pub struct FileSharing {
    pub owners: Vec<FileOwner>,
    /// The client would start the query again with other owners.
    pub may_restart: bool,
}
tag_struct!(FileSharing {
    1: owners,
    2: may_restart
});

/// The node that answers for a file that several read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileOwner {
    pub identity: u64,
    pub node: NodeIndex,
    /// See [`insitu_model::store::SharedFile::end`]. `None` while all readers see one end.
    pub end: Option<FileEnd>,
}
tag_struct!(FileOwner {
    1: identity,
    2: node,
    3: end
});

/// The files that one node's share of a result may depend on. An identity takes 8 bytes, in little-endian order.
#[derive(Clone, Default)]
pub struct FileReport {
    /// Of the files that may have matches.
    pub matching_identities: Bytes,
    pub other_identities: Bytes,
    /// By the identity of each file that has an owner.
    pub ends: Vec<(u64, FileEnd)>,
    /// The same for [`insitu_model::store::FileIdentity::verdicts`].
    pub verdicts: Vec<(u64, Bytes)>,
    /// `listed_files` is the node's entry of [`insitu_model::record::Summary::files`].
    pub has_listing: bool,
    pub listed_files: Vec<ListedFile>,
    /// The [`insitu_model::store::FileIdentity::content_key`] of each of `matching_identities`, and then of the others.
    /// Empty unless the node is known to share a file.
    pub content_keys: Bytes,
    /// The same from a node that is not known to share a file.
    pub unshared_content_keys: Bytes,
    /// The identities of the files that may have appeared since the query started.
    pub new_identities: Vec<u64>,
    /// Each of the [`insitu_model::store::FileIdentity::prefix_keys`] of those files, with the file's identity.
    pub prefix_keys: Vec<(u64, u64)>,
    /// The same for [`insitu_model::store::FileIdentity::short_key`].
    pub short_keys: Vec<(u64, u64)>,
}
tag_struct!(FileReport {
    1: matching_identities,
    2: other_identities,
    3: ends,
    4: verdicts,
    5: has_listing,
    6: listed_files,
    7: content_keys,
    8: unshared_content_keys,
    9: new_identities,
    10: prefix_keys,
    11: short_keys
});
