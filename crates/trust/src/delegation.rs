//! Requests that a server signs for the people who have signed in to it.
//!
//! The authority signs a *delegation* for the key of the server's user credential. That credential's grant is the widest
//! access, the expiry and the revocation of all these requests. Each is an ordinary request with [`LEGACY_PAYLOAD`],
//! followed by a [`DelegatedPart`] under the same signature. An agent of 0.3.0 ignores trailing bytes, so it finds no
//! query to run with the server's access, and reports its version as the cause.

use crate::request::{Request, decode_groups};
use crate::signature::{PublicKey, Purpose, decode_value, parse_private_key, sign_value};
use crate::{Credential, Revocations, Signer, TrustError, VerifiedRequest};
use ring::hmac;
use ring::signature::Ed25519KeyPair;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// No release decodes it as a query.
const LEGACY_PAYLOAD: &[u8] = &[0xff];
/// OpenID Connect's limit. Each request carries the subject and the display name to every node.
pub const MAX_SUBJECT_BYTES: usize = 255;

#[derive(Serialize, Deserialize)]
pub(crate) struct Delegation<'a> {
    pub public_key: PublicKey,
    /// A person's user name is `PREFIX:SUBJECT`.
    pub prefix: &'a str,
}

/// Someone who has signed in.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Person {
    /// The identity provider's permanent ID.
    pub subject: String,
    /// Such as an email address. Only the audit log uses it.
    pub display_name: String,
    /// The access groups. `None` is all, which a server with a limited credential cannot give.
    pub groups: Option<Vec<String>>,
}

#[derive(Serialize, Deserialize)]
struct DelegatedPart<'a> {
    signed_delegation: &'a [u8],
    person: Person,
    payload: &'a [u8],
}

/// What a request has besides the person's user name and groups, if a server has signed it.
#[derive(Clone, Debug, PartialEq)]
pub struct Delegated {
    /// The user of the server's credential.
    pub via: String,
    pub display_name: String,
}

/// A user's key that may sign for people.
pub struct Delegate {
    key: Ed25519KeyPair,
    secret: hmac::Key,
    signed_grant: Vec<u8>,
    signed_delegation: Vec<u8>,
    prefix: String,
}

impl Delegate {
    /// `None` if `credential` has no delegation.
    pub fn new(credential: &Credential) -> Result<Option<Delegate>, TrustError> {
        let (Some(signed_grant), Some(signed_delegation)) =
            (&credential.grant, &credential.delegation)
        else {
            return Ok(None);
        };
        let delegation: Delegation<'_> = decode_value(Purpose::Delegation, signed_delegation)?;
        Ok(Some(Delegate {
            key: parse_private_key(&credential.private_key)?,
            secret: hmac::Key::new(hmac::HMAC_SHA256, &credential.private_key),
            signed_grant: signed_grant.clone(),
            signed_delegation: signed_delegation.clone(),
            prefix: delegation.prefix.to_owned(),
        }))
    }

    /// The widest access groups that a person can have. `None` is all.
    pub fn get_groups(&self) -> Option<Vec<String>> {
        decode_groups(&self.signed_grant)
    }

    pub fn format_user(&self, subject: &str) -> String {
        format_user(&self.prefix, subject)
    }

    /// A key for `purpose` that all holders of this credential share.
    pub fn derive_key(&self, purpose: &[u8]) -> [u8; 32] {
        let tag = hmac::sign(&self.secret, purpose);
        tag.as_ref().try_into().expect("SHA-256 has 32 bytes")
    }

    /// Signs as `person`. No request is valid after `max_expiry`.
    pub fn create_signer(self: Arc<Self>, person: Person, max_expiry: i64) -> Arc<dyn Signer> {
        Arc::new(PersonSigner {
            delegate: self,
            person,
            max_expiry,
        })
    }
}

struct PersonSigner {
    delegate: Arc<Delegate>,
    person: Person,
    max_expiry: i64,
}

impl Signer for PersonSigner {
    fn sign_request(&self, payload: &[u8], expiry: i64) -> Vec<u8> {
        let request = Request {
            signed_grant: &self.delegate.signed_grant,
            expiry: expiry.min(self.max_expiry),
            payload: LEGACY_PAYLOAD,
        };
        let part = DelegatedPart {
            signed_delegation: &self.delegate.signed_delegation,
            person: self.person.clone(),
            payload,
        };
        sign_value(Purpose::Request, &(request, part), &self.delegate.key)
    }
}

fn format_user(prefix: &str, subject: &str) -> String {
    format!("{prefix}:{subject}")
}

/// Turns the verified request of a server with `server_key` into that of the person in its `trailing_bytes`.
pub(crate) fn verify_delegated_part(
    server: VerifiedRequest,
    server_key: &PublicKey,
    trailing_bytes: &[u8],
    revocations: &Revocations,
    verify_grant: impl Fn(Purpose, &[u8]) -> Result<(), TrustError>,
) -> Result<VerifiedRequest, TrustError> {
    let part: DelegatedPart<'_> = postcard::from_bytes(trailing_bytes)
        .map_err(|error| TrustError::with_cause("invalid request for a person", error))?;
    verify_grant(Purpose::Delegation, part.signed_delegation)?;
    let delegation: Delegation<'_> = decode_value(Purpose::Delegation, part.signed_delegation)?;
    let (via, person) = (server.user, part.person);
    if delegation.public_key != *server_key {
        return Err(TrustError(format!(
            "the delegation is not for the credential of user {via:?}"
        )));
    }
    if person.subject.len().max(person.display_name.len()) > MAX_SUBJECT_BYTES {
        return Err(TrustError(format!(
            "a person's subject and name have at most {MAX_SUBJECT_BYTES} bytes each"
        )));
    }
    let user = format_user(delegation.prefix, &person.subject);
    if revocations.contains_key(&user) {
        return Err(TrustError(format!("user {user:?} is revoked")));
    }
    if person.groups.as_ref().is_some_and(Vec::is_empty) {
        return Err(TrustError(format!("user {user:?} has no access group")));
    }
    if !includes_groups(server.groups.as_deref(), person.groups.as_deref()) {
        return Err(TrustError(format!(
            "user {user:?} has an access group that the credential of user {via:?} lacks"
        )));
    }
    Ok(VerifiedRequest {
        user,
        groups: person.groups,
        delegated: Some(Delegated {
            via,
            display_name: person.display_name,
        }),
        expiry: server.expiry,
        payload: part.payload.to_vec(),
    })
}

/// Whether `outer` has all access groups of `inner`. `None` is all.
pub fn includes_groups(outer: Option<&[String]>, inner: Option<&[String]>) -> bool {
    outer.is_none_or(|outer| inner.is_some_and(|inner| inner.iter().all(|it| outer.contains(it))))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Authority;
    use crate::request::verify_request;
    use crate::signature::verify_signature;

    fn list_groups(names: &[&str]) -> Option<Vec<String>> {
        Some(names.iter().map(ToString::to_string).collect())
    }

    fn issue_server(authority: &Authority, groups: Option<Vec<String>>) -> Credential {
        let credential = authority.issue_limited_credential("web", 1_000, 1, groups.as_deref());
        authority.add_delegation(credential.unwrap(), "oidc")
    }

    fn sign_as_alice(server: &Credential, groups: Option<Vec<String>>) -> Vec<u8> {
        let person = Person {
            subject: "alice".into(),
            display_name: "Alice".into(),
            groups,
        };
        let delegate = Arc::new(Delegate::new(server).unwrap().unwrap());
        (delegate.create_signer(person, 100)).sign_request(b"query", 500)
    }

    fn verify(
        request: &[u8],
        server: &Credential,
        revoked_users: &[&str],
        now: i64,
    ) -> Result<VerifiedRequest, String> {
        let revocations = revoked_users.iter().map(|user| (user.to_string(), 2));
        verify_request(request, &revocations.collect(), now, |purpose, grant| {
            verify_signature(purpose, grant, &server.authority_key)
        })
        .map_err(|error| error.0)
    }

    #[test]
    fn request_has_the_name_and_groups_of_the_person() {
        let server = issue_server(&Authority::generate().unwrap(), None);
        for groups in [list_groups(&["a"]), None] {
            let verified = verify(&sign_as_alice(&server, groups.clone()), &server, &[], 0);
            let verified = verified.unwrap();
            assert_eq!((&*verified.user, verified.groups), ("oidc:alice", groups));
            assert_eq!(verified.delegated.unwrap().via, "web");
            assert_eq!(verified.payload, b"query");
        }
    }

    #[test]
    fn person_has_some_group_and_none_that_the_server_lacks() {
        let server = issue_server(&Authority::generate().unwrap(), list_groups(&["a", "b"]));
        let verify_groups = |groups| verify(&sign_as_alice(&server, groups), &server, &[], 0);
        assert!(verify_groups(list_groups(&["b"])).is_ok());
        for (groups, expected_cause) in [
            (None, "lacks"),
            (list_groups(&["a", "c"]), "lacks"),
            (list_groups(&[]), "has no access group"),
        ] {
            assert!(verify_groups(groups).unwrap_err().contains(expected_cause));
        }
    }

    #[test]
    fn revocation_of_either_user_and_the_end_of_the_session_apply() {
        let server = issue_server(&Authority::generate().unwrap(), None);
        let request = sign_as_alice(&server, None);
        assert!(verify(&request, &server, &["oidc:bob", "alice"], 100).is_ok());
        for user in ["web", "oidc:alice"] {
            let error = verify(&request, &server, &[user], 0).unwrap_err();
            assert!(error.contains(&format!("{user:?} is revoked")), "{error}");
        }
        let error = verify(&request, &server, &[], 101).unwrap_err();
        assert!(error.contains("expired"), "{error}");
    }

    #[test]
    fn delegation_counts_only_from_the_authority_and_for_its_own_key() {
        let authority = Authority::generate().unwrap();
        let mut user = authority.issue_user_credential("bob", 1_000, 1).unwrap();
        assert!(Delegate::new(&user).unwrap().is_none());
        user.delegation = issue_server(&authority, None).delegation;
        let error = verify(&sign_as_alice(&user, None), &user, &[], 0).unwrap_err();
        assert!(error.contains("is not for the credential"), "{error}");
        let user = Authority::generate().unwrap().add_delegation(user, "oidc");
        let error = verify(&sign_as_alice(&user, None), &user, &[], 0).unwrap_err();
        assert!(error.contains("invalid delegation"), "{error}");
    }

    #[test]
    fn agent_that_ignores_trailing_bytes_finds_no_query() {
        let server = issue_server(&Authority::generate().unwrap(), None);
        let signed = sign_as_alice(&server, list_groups(&["a"]));
        let request: Request<'_> = decode_value(Purpose::Request, &signed).unwrap();
        assert_eq!(request.payload, LEGACY_PAYLOAD);
    }
}
