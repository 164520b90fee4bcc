//! A pool's join token: a credential that can only ask registrars to admit nodes to that pool.

use crate::signature::{PublicKey, Purpose, decode_value, verify_signature};
use crate::{Credential, TrustError, format_time};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};

const PREFIX: &str = "insitu-token-1.";

/// The authority's statement of what the holder of a key may do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TokenGrant {
    pub pool: String,
    pub(crate) key: PublicKey,
    pub expiry: i64,
    /// The most active nodes that have joined with this token.
    pub max_node_count: Option<u32>,
}

#[derive(Clone)]
pub struct JoinToken {
    pub credential: Credential,
    pub grant: TokenGrant,
    /// Each with its address.
    pub registrars: Vec<(String, String)>,
}

/// The private key, its certificate, the authority's certificate, the signed grant and the registrars.
type Encoding<'a> = (
    &'a [u8],
    &'a [u8],
    &'a [u8],
    &'a [u8],
    Vec<(String, String)>,
);

impl TokenGrant {
    pub(crate) fn parse(signed: &[u8], authority_key: &PublicKey) -> Result<Self, TrustError> {
        verify_signature(Purpose::TokenGrant, signed, authority_key)?;
        decode_value(Purpose::TokenGrant, signed)
    }

    pub fn check_expiry(&self, now: i64) -> Result<(), TrustError> {
        if now <= self.expiry {
            return Ok(());
        }
        let (pool, time) = (&self.pool, format_time(self.expiry));
        Err(TrustError(format!(
            "the join token of pool {pool:?} expired at {time}; `insitu pool token {pool}` prints a new one"
        )))
    }

    /// See [`crate::Enrolment::token_id`].
    pub fn get_id(&self) -> u64 {
        u64::from_le_bytes(*self.key.first_chunk().expect("a key has 32 bytes"))
    }
}

impl JoinToken {
    /// Ignores white space anywhere in `text`, such as that of a wrapped line, and a byte order mark.
    pub fn parse(text: &str) -> Result<JoinToken, TrustError> {
        let parse = || {
            let text = text.replace(|it: char| it.is_whitespace() || it == '\u{feff}', "");
            let bytes = URL_SAFE_NO_PAD.decode(text.strip_prefix(PREFIX)?).ok()?;
            let (key, certificate, authority, grant, registrars): Encoding<'_> =
                postcard::from_bytes(&bytes).ok()?;
            let credential = Credential::new(
                key.to_vec(),
                certificate.to_vec(),
                authority.to_vec(),
                Some(grant.to_vec()),
            );
            let credential = credential.ok()?;
            credential.check_integrity().ok()?;
            Some(JoinToken {
                grant: TokenGrant::parse(grant, &credential.authority_key).ok()?,
                credential,
                registrars,
            })
        };
        parse().ok_or_else(|| {
            let cause = "the join token is damaged or incomplete: expected the line that `insitu pool token` prints";
            TrustError(cause.into())
        })
    }

    pub fn to_line(&self) -> String {
        let credential = &self.credential;
        let value: Encoding<'_> = (
            &credential.private_key,
            &credential.certificate,
            &credential.authority_certificate,
            self.get_signed_grant(),
            self.registrars.clone(),
        );
        let bytes = postcard::to_vec(&value).expect("a Vec has a known length");
        format!("{PREFIX}{}", URL_SAFE_NO_PAD.encode(bytes))
    }

    pub(crate) fn get_signed_grant(&self) -> &[u8] {
        self.credential.grant.as_deref().unwrap_or_default()
    }
}
