//! Prefers the IDs that a file's logger writes on most lines to those of a payload or of another system's response.

use crate::fields::canonical::Canonical;
use crate::fields::meaning::{Encoding, fold_name};
use crate::fields::rank::{Origin, Rank, priority};
use crate::fields::record::{Candidate, Record};
use crate::tables::equals_any;
use crate::tables::names::{
    CONTEXT_OBJECTS, GENERAL_OBJECTS, PROPAGATED_REQUEST_SUFFIX, RESPONSE_HEADER_OBJECTS, WRAPPERS,
};
use crate::{Field, Role};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// An event with more trace IDs of one rank is a batch, which is in all of those traces.
const MAX_COMPARED_TRACE_IDS: usize = 8;

pub fn hash_id_name(name: &[u8], is_message_pair: bool) -> u64 {
    xxh3_64_with_seed(name, is_message_pair.into())
}

/// `object.`, if `name` is that of a direct member of a top-level object.
fn find_object_prefix(name: &[u8]) -> Option<&[u8]> {
    let (prefix, member) = name.split_at(memchr::memchr(b'.', name)? + 1);
    (!member.contains(&b'.')).then_some(prefix)
}

fn is_context_member(name: &[u8]) -> bool {
    find_object_prefix(name).is_some_and(|prefix| {
        equals_any(prefix, &WRAPPERS) || CONTEXT_OBJECTS.contains(&prefix[..prefix.len() - 1])
    })
}

impl<'a> Record<'a> {
    /// The message up to the value of `field`, without an opening quote. It is empty if the value lies elsewhere.
    fn get_text_before(&self, field: &Field<'_>) -> &'a [u8] {
        let message = self.canonical.message.unwrap_or_default();
        let offset = field
            .value
            .as_ptr()
            .addr()
            .wrapping_sub(message.as_ptr().addr());
        let before = message.get(..offset).unwrap_or_default();
        before
            .strip_suffix(b"\"")
            .unwrap_or(before)
            .trim_ascii_end()
    }

    fn is_message_pair(&self, field: &Field<'_>) -> bool {
        self.get_text_before(field).ends_with(b"=")
    }

    /// Hashes the name of `field`, and whether it is a pair in the message.
    pub(super) fn hash_id_field(&self, field: &Field<'_>) -> u64 {
        hash_id_name(field.name, self.is_message_pair(field))
    }

    /// The fields that were offered for `role` and do not supply it.
    fn list_candidates(&self, role: Role) -> Vec<Candidate> {
        let candidates = self.passed_over.iter().copied();
        Vec::from_iter(candidates.filter(|candidate| {
            candidate.role == role
                && self
                    .fields
                    .get(candidate.field_index)
                    .is_some_and(|field| field.role == Role::Other)
        }))
    }

    /// Replaces a request ID from logged headers, or from an SDK's `Request ID: …`, with the logger's. `prevalent_hash` is
    /// the [`Record::hash_id_field`] of the request ID in most of the file's first records.
    #[cold]
    pub(super) fn prefer_own_request_id(&mut self, prevalent_hash: Option<u64>) {
        let Some(current_index) = self.get_supplier_index(Role::RequestId) else {
            return;
        };
        let (current, rank) = (self.fields[current_index], self.get_rank(Role::RequestId));
        if rank.get_priority() != priority::FALLBACK
            || Some(self.hash_id_field(&current)) == prevalent_hash
        {
            return;
        }
        let folded = fold_name(current.name);
        let is_sdk_label = current.is_mention && folded == b"requestid";
        let is_header =
            current.name.contains(&b'.') && folded.ends_with(PROPAGATED_REQUEST_SUFFIX.as_bytes());
        let is_response = is_header
            && (current.name.split(|&byte| byte == b'.'))
                .any(|object| RESPONSE_HEADER_OBJECTS.contains(object));
        for Candidate { field_index, .. } in self.list_candidates(Role::RequestId) {
            let field = self.fields[field_index];
            let meaning = self.names.look_up(field.name).meaning;
            let is_nested =
                meaning.priority == priority::PAYLOAD && meaning.encoding == Encoding::Plain;
            let precedes_header = is_header && is_nested && field_index < current_index;
            let is_own = if Some(self.hash_id_field(&field)) == prevalent_hash {
                is_sdk_label && self.is_message_pair(&field) || is_response || precedes_header
            } else {
                is_nested
                    && find_object_prefix(field.name).is_some_and(|prefix| {
                        let encloses_header = current.name.starts_with(prefix);
                        let object = &prefix[..prefix.len() - 1];
                        encloses_header && is_response && !RESPONSE_HEADER_OBJECTS.contains(object)
                            || GENERAL_OBJECTS.contains(object)
                                && precedes_header
                                && (encloses_header || is_response)
                    })
            };
            // The response to the request `req` is the server's own.
            let is_own_response =
                field.name.starts_with(b"req.") && current.name.starts_with(b"res.");
            if is_own
                && !is_own_response
                && meaning.role == Role::RequestId
                && field.is_mention == current.is_mention
                && self.replace_supplier(field_index, meaning)
            {
                return;
            }
        }
    }

    /// Removes the trace IDs of payloads that have the rank of the field with `prevalent_hash`. Their positions must
    /// agree with the file's first records, since those may have only a payload's ID.
    #[cold]
    pub(super) fn remove_payload_trace_ids(&mut self, prevalent_hash: u64) {
        let rank = self.get_rank(Role::TraceId);
        let others = self
            .list_candidates(Role::TraceId)
            .into_iter()
            .filter(|candidate| candidate.rank == rank);
        let mut indexes = Vec::from_iter(others.map(|candidate| candidate.field_index));
        indexes.extend(self.get_supplier_index(Role::TraceId));
        let is_prevalent =
            |index: &&usize| self.hash_id_field(&self.fields[**index]) == prevalent_hash;
        let Some(&own_index) = indexes
            .iter()
            .find(is_prevalent)
            .filter(|_| indexes.len() <= MAX_COMPARED_TRACE_IDS)
        else {
            return;
        };
        let own = self.fields[own_index];
        let own_meaning = self.names.look_up(own.name).meaning;
        if Canonical::default()
            .decode(own.value, own_meaning, self.arena)
            .is_none()
        {
            return;
        }
        for index in indexes {
            let field = self.fields[index];
            let is_payload = if rank == Rank::new(Origin::Record, priority::NESTED) {
                is_context_member(own.name)
                    && field.name.contains(&b'.')
                    && !is_context_member(field.name)
            } else {
                self.is_message_pair(&own) && self.get_text_before(&field).ends_with(b"\":")
            };
            let (meaning, mut payload) =
                (self.names.look_up(field.name).meaning, Canonical::default());
            if !is_payload
                || field.nesting.depth > 0
                || payload.decode(field.value, meaning, self.arena).is_none()
            {
                continue;
            }
            self.depends_on_digits = true;
            self.more_trace_ids.retain(|&(id, id_rank)| {
                id_rank != rank || Some(id) != payload.trace_id || id == own.value
            });
            if field.role == Role::TraceId {
                self.replace_supplier(own_index, own_meaning);
            }
        }
    }
}
