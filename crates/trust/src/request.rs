//! Signed, expiring requests. Every agent checks them, so a node cannot start a query in a user's name.

use crate::delegation::{Delegate, verify_delegated_part};
use crate::signature::{
    PublicKey, Purpose, decode_prefix, decode_value, parse_private_key, sign_value,
    verify_signature,
};
use crate::{Credential, Revocations, Signer, TrustError, VerifiedRequest, format_time};
use ring::signature::Ed25519KeyPair;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The authority's statement that a key belongs to a user, in a third of a certificate's bytes.
#[derive(Serialize, Deserialize)]
pub(crate) struct Grant<'a> {
    pub user: &'a str,
    pub public_key: PublicKey,
    pub expiry: i64,
    /// The inventory's serial number when the grant was issued, or the user's entry in [`Revocations`] if that is higher.
    pub inventory_serial: u64,
}

/// The access groups that follow the grant of a limited user. The signature is not checked.
pub(crate) fn decode_groups(signed_grant: &[u8]) -> Option<Vec<String>> {
    let value: (Grant<'_>, _) = decode_value(Purpose::LimitedGrant, signed_grant).ok()?;
    Some(value.1)
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Request<'a> {
    pub signed_grant: &'a [u8],
    pub expiry: i64,
    pub payload: &'a [u8],
}

pub struct UserSigner {
    key: Ed25519KeyPair,
    signed_grant: Vec<u8>,
    delegate: Option<Arc<Delegate>>,
}

impl UserSigner {
    pub fn new(credential: &Credential) -> Result<UserSigner, TrustError> {
        let signed_grant = credential.grant.clone().ok_or_else(|| {
            TrustError(format!(
                "the credential of {} has no user grant to sign requests",
                credential.identity
            ))
        })?;
        Ok(UserSigner {
            key: parse_private_key(&credential.private_key)?,
            signed_grant,
            delegate: Delegate::new(credential)?.map(Arc::new),
        })
    }
}

impl Signer for UserSigner {
    fn sign_request(&self, payload: &[u8], expiry: i64) -> Vec<u8> {
        sign_value(
            Purpose::Request,
            &Request {
                signed_grant: &self.signed_grant,
                expiry,
                payload,
            },
            &self.key,
        )
    }

    fn get_delegate(&self) -> Option<Arc<Delegate>> {
        self.delegate.clone()
    }
}

/// `verify_grant` checks the authority's signature on a grant or a delegation, which its caller can cache.
pub(crate) fn verify_request(
    signed_request: &[u8],
    revocations: &Revocations,
    now: i64,
    verify_grant: impl Fn(Purpose, &[u8]) -> Result<(), TrustError>,
) -> Result<VerifiedRequest, TrustError> {
    let (request, trailing_bytes): (Request<'_>, _) =
        decode_prefix(Purpose::Request, signed_request)?;
    let groups = decode_groups(request.signed_grant);
    let purpose = groups
        .as_ref()
        .map_or(Purpose::Grant, |_| Purpose::LimitedGrant);
    verify_grant(purpose, request.signed_grant)?;
    let grant: Grant<'_> = decode_value(Purpose::Grant, request.signed_grant)?;
    verify_signature(Purpose::Request, signed_request, &grant.public_key)?;

    let user = grant.user;
    if revocations
        .get(user)
        .is_some_and(|&revocation_serial| grant.inventory_serial < revocation_serial)
    {
        return Err(TrustError(format!(
            "the credential of user {user:?} is revoked"
        )));
    }
    if now > grant.expiry {
        return Err(TrustError(format!(
            "the credential of user {user:?} expired at {}",
            format_time(grant.expiry)
        )));
    }
    if now > request.expiry {
        let (expiry, now) = (format_time(request.expiry), format_time(now));
        return Err(TrustError(format!(
            "the request of user {user:?} expired at {expiry}, and the agent's clock reads {now}"
        )));
    }
    let verified = VerifiedRequest {
        user: user.to_owned(),
        groups,
        delegated: None,
        expiry: request.expiry,
        payload: request.payload.to_vec(),
    };
    if trailing_bytes.is_empty() {
        return Ok(verified);
    }
    verify_delegated_part(
        verified,
        &grant.public_key,
        trailing_bytes,
        revocations,
        verify_grant,
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Authority;

    fn verify(
        signed_request: &[u8],
        credential: &Credential,
    ) -> Result<VerifiedRequest, TrustError> {
        verify_request(signed_request, &Revocations::new(), 0, |purpose, grant| {
            verify_signature(purpose, grant, &credential.authority_key)
        })
    }

    #[test]
    fn node_key_cannot_sign_with_a_grant_that_it_has_seen() {
        let authority = Authority::generate().unwrap();
        let node = authority.issue_node_credential("a", i64::MAX).unwrap();
        let user = authority
            .issue_user_credential("alice", i64::MAX, 1)
            .unwrap();
        let signer = UserSigner {
            key: parse_private_key(&node.private_key).unwrap(),
            signed_grant: user.grant.unwrap(),
            delegate: None,
        };
        let error = verify(&signer.sign_request(b"query", 10), &node).unwrap_err();
        assert!(
            error.0.contains("invalid request: the signature is wrong"),
            "{error}"
        );
    }
}
