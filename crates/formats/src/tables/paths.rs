//! Paths whose parts name fields.

/// Each named group is a field. These are the kubelet's two layouts, with any rotation suffix.
pub const PATH_PATTERNS: [&str; 2] = [
    r"(?:^|/)(?<pod>[^_/]+)_(?<namespace>[^_/]+)_(?<container>[^_/]+)-[0-9a-f]{64}\.log[^/]*$",
    r"(?:^|/)(?<namespace>[^_/]+)_(?<pod>[^_/]+)_[0-9a-f-]{32,36}/(?<container>[^_/]+)/[0-9]+\.log[^/]*$",
];
