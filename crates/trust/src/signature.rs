//! The envelope of everything signed outside TLS: a format version, a postcard value and an Ed25519 signature.

use crate::TrustError;
use ed25519_dalek::{Signature, Verifier, VerifyingKey};
use ring::signature::Ed25519KeyPair;
use serde::{Deserialize, Serialize};

const FORMAT_VERSION: u8 = 1;
const SIGNATURE_BYTES: usize = 64;

pub type PublicKey = [u8; 32];

/// What a signature is for. It is part of the signed bytes, so a signature is valid for one purpose only.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Purpose {
    Inventory,
    Grant,
    /// An agent that knows no access groups must refuse it.
    LimitedGrant,
    Delegation,
    Request,
    TokenGrant,
    Join,
    Update,
    Leave,
    Vote,
    Application,
    Attestation,
}

impl Purpose {
    fn get_name(self) -> &'static str {
        match self {
            Purpose::Inventory => "inventory",
            Purpose::Grant => "user grant",
            Purpose::LimitedGrant => "limited user grant",
            Purpose::Delegation => "delegation",
            Purpose::Request => "request",
            Purpose::TokenGrant => "join token",
            Purpose::Join => "join request",
            Purpose::Update => "node update",
            Purpose::Leave => "leave request",
            Purpose::Vote => "vote",
            Purpose::Application => "pod's application",
            Purpose::Attestation => "attestation",
        }
    }

    fn build_message(self, body: &[u8]) -> Vec<u8> {
        [b"insitu ", self.get_name().as_bytes(), b"\0", body].concat()
    }

    fn build_error(self, cause: impl std::fmt::Display) -> TrustError {
        TrustError::with_cause(format!("invalid {}", self.get_name()), cause)
    }
}

pub(crate) fn sign_value(
    purpose: Purpose,
    value: &impl Serialize,
    key: &Ed25519KeyPair,
) -> Vec<u8> {
    let mut signed = attach_signature(value, &[]);
    let signature = key.sign(&purpose.build_message(&signed));
    signed.extend_from_slice(signature.as_ref());
    signed
}

/// What [`sign_value`] has returned for `value`, given its `signature`.
pub(crate) fn attach_signature(value: &impl Serialize, signature: &[u8]) -> Vec<u8> {
    let mut signed = vec![FORMAT_VERSION];
    postcard::to_extend(value, &mut signed).expect("writing to a Vec cannot fail");
    signed.extend_from_slice(signature);
    signed
}

pub(crate) fn verify_signature(
    purpose: Purpose,
    signed: &[u8],
    key: &PublicKey,
) -> Result<(), TrustError> {
    let (body, signature) = split_signature(purpose, signed)?;
    let (message, signature) = (
        purpose.build_message(body),
        Signature::from_bytes(signature),
    );
    // Every agent verifies every query before it starts, and ring takes twice as long.
    VerifyingKey::from_bytes(key)
        .and_then(|key| key.verify(&message, &signature))
        .map_err(|_| {
            purpose
                .build_error("the signature is wrong: it was altered, or is from another cluster")
        })
}

/// Decodes the value without checking its signature.
pub(crate) fn decode_value<'a, T: Deserialize<'a>>(
    purpose: Purpose,
    signed: &'a [u8],
) -> Result<T, TrustError> {
    Ok(decode_prefix(purpose, signed)?.0)
}

/// Like [`decode_value`], and also returns the signed bytes after the value.
pub(crate) fn decode_prefix<'a, T: Deserialize<'a>>(
    purpose: Purpose,
    signed: &'a [u8],
) -> Result<(T, &'a [u8]), TrustError> {
    match split_signature(purpose, signed)?.0 {
        [FORMAT_VERSION, value @ ..] => {
            postcard::take_from_bytes(value).map_err(|error| purpose.build_error(error))
        }
        _ => Err(purpose.build_error(format!("expected format version {FORMAT_VERSION}"))),
    }
}

fn split_signature(
    purpose: Purpose,
    signed: &[u8],
) -> Result<(&[u8], &[u8; SIGNATURE_BYTES]), TrustError> {
    signed
        .split_last_chunk()
        .ok_or_else(|| purpose.build_error("it is shorter than a signature"))
}

pub(crate) fn parse_private_key(pkcs8: &[u8]) -> Result<Ed25519KeyPair, TrustError> {
    Ed25519KeyPair::from_pkcs8_maybe_unchecked(pkcs8)
        .map_err(|error| TrustError::with_cause("invalid Ed25519 private key", error))
}
