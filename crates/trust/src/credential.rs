//! One PEM file with all that a node or a user needs: private key, certificate and the authority's certificate.

use crate::delegation::Delegation;
use crate::files::parse_file;
use crate::signature::{PublicKey, Purpose, decode_value, parse_private_key};
use crate::{TrustError, format_time};
use pem::Pem;
use ring::signature::{ED25519, KeyPair, UnparsedPublicKey};
use std::fmt;
use std::path::Path;
use x509_parser::prelude::{FromDer, X509Certificate};

/// The DNS name in every node's certificate and in no user's. A node's own name, which need not be a valid DNS
/// name, is the certificate's common name.
pub const NODE_DNS_NAME: &str = "node.insitu.invalid";

pub(crate) const PRIVATE_KEY_TAG: &str = "PRIVATE KEY";
pub(crate) const CERTIFICATE_TAG: &str = "CERTIFICATE";
const GRANT_TAG: &str = "INSITU USER GRANT";
const DELEGATION_TAG: &str = "INSITU DELEGATION";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Node,
    User,
    /// The holder of a pool's join token. Its name is the pool's.
    Token,
}

impl Role {
    /// The certificate's organizational unit.
    pub fn as_str(self) -> &'static str {
        match self {
            Role::Node => "node",
            Role::User => "user",
            Role::Token => "token",
        }
    }
}

/// What a certificate says about its holder.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    pub role: Role,
    pub name: String,
    pub expiry: i64,
    pub key: PublicKey,
    /// The node that has signed the certificate. `None` is the authority.
    pub issuer: Option<String>,
}

impl Identity {
    /// Reads a DER certificate without checking its signature.
    pub fn from_certificate(der: &[u8]) -> Result<Identity, TrustError> {
        let certificate = parse_certificate(der)?;
        let subject = certificate.subject();
        let unit = subject
            .iter_organizational_unit()
            .find_map(|unit| unit.as_str().ok());
        let role = [Role::Node, Role::User, Role::Token]
            .into_iter()
            .find(|role| Some(role.as_str()) == unit);
        let name = subject
            .iter_common_name()
            .find_map(|name| name.as_str().ok());
        let (Some(role), Some(name)) = (role, name) else {
            return Err(TrustError(format!(
                "the certificate of {subject} is neither a node's nor a user's"
            )));
        };
        let issuer = certificate.issuer();
        let expiry = certificate.validity().not_after.timestamp() * 1_000_000;
        Ok(Identity {
            role,
            name: name.to_owned(),
            expiry,
            key: read_public_key(&certificate)?,
            // Only the authority's name has no unit.
            issuer: issuer.iter_organizational_unit().next().map(|_| {
                let name = issuer
                    .iter_common_name()
                    .find_map(|name| name.as_str().ok());
                name.unwrap_or_default().to_owned()
            }),
        })
    }

    pub fn check_expiry(&self, now: i64) -> Result<(), TrustError> {
        if now > self.expiry {
            return Err(TrustError(format!(
                "the credential of {self} expired at {}",
                format_time(self.expiry)
            )));
        }
        Ok(())
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {:?}", self.role.as_str(), self.name)
    }
}

/// Keys and certificates are DER.
#[derive(Clone, PartialEq, Eq)]
pub struct Credential {
    pub identity: Identity,
    pub private_key: Vec<u8>,
    pub certificate: Vec<u8>,
    pub authority_certificate: Vec<u8>,
    /// That of the registrar that has signed `certificate`, for a pool's node.
    pub issuer_certificate: Option<Vec<u8>>,
    pub(crate) authority_key: PublicKey,
    /// Only a user and a token have one.
    pub(crate) grant: Option<Vec<u8>>,
    /// Only a user that signs for people has one.
    pub(crate) delegation: Option<Vec<u8>>,
}

impl Credential {
    pub(crate) fn new(
        private_key: Vec<u8>,
        certificate: Vec<u8>,
        authority_certificate: Vec<u8>,
        grant: Option<Vec<u8>>,
    ) -> Result<Credential, TrustError> {
        let identity = Identity::from_certificate(&certificate)?;
        let authority_key = read_public_key(&parse_certificate(&authority_certificate)?)?;
        Ok(Credential {
            identity,
            private_key,
            certificate,
            authority_certificate,
            issuer_certificate: None,
            authority_key,
            grant,
            delegation: None,
        })
    }

    /// Reads the credential at `path`, which must have `expected_role`.
    pub fn load(path: &Path, expected_role: Role) -> Result<Credential, TrustError> {
        parse_file(path, |text| {
            let mut blocks = PemBlocks::parse(text)?;
            let mut credential = Credential::new(
                blocks.take_block(PRIVATE_KEY_TAG)?,
                blocks.take_block(CERTIFICATE_TAG)?,
                blocks.take_block(CERTIFICATE_TAG)?,
                blocks.take_block(GRANT_TAG).ok(),
            )?;
            credential.issuer_certificate = blocks.take_block(CERTIFICATE_TAG).ok();
            credential.delegation = blocks.take_block(DELEGATION_TAG).ok();
            if credential.identity.role != expected_role {
                let (role, identity) = (expected_role.as_str(), &credential.identity);
                return Err(TrustError(format!(
                    "expected a {role}'s credential, found that of {identity}"
                )));
            }
            credential.check_integrity()?;
            Ok(credential)
        })
    }

    /// Fails if the file was cut or altered, so that its parts do not belong together.
    pub(crate) fn check_integrity(&self) -> Result<(), TrustError> {
        let certificate = parse_certificate(&self.certificate)?;
        let key = parse_private_key(&self.private_key)?;
        let signature = match &self.issuer_certificate {
            Some(issuer) => self.verify_chain(&self.certificate, issuer, i64::MIN),
            None => verify_certificate_signature(&self.certificate, &self.authority_key),
        };
        let cause =
            if *certificate.public_key().subject_public_key.data != *key.public_key().as_ref() {
                "the private key is not that of the certificate"
            } else if signature.is_err() {
                "the authority has not signed the certificate"
            } else if self.identity.role == Role::User && self.grant.is_none() {
                "the user's grant is missing"
            } else {
                return Ok(());
            };
        Err(TrustError(format!("the credential is damaged: {cause}")))
    }

    /// The access groups that a user is limited to.
    pub fn get_groups(&self) -> Option<Vec<String>> {
        crate::request::decode_groups(self.grant.as_ref()?)
    }

    /// The start of the user names of the people for whom a user may sign.
    pub fn get_delegation_prefix(&self) -> Option<String> {
        let delegation: Delegation<'_> =
            decode_value(Purpose::Delegation, self.delegation.as_ref()?).ok()?;
        Some(delegation.prefix.to_owned())
    }

    pub fn to_pem(&self) -> String {
        let mut blocks = vec![
            Pem::new(PRIVATE_KEY_TAG, self.private_key.clone()),
            Pem::new(CERTIFICATE_TAG, self.certificate.clone()),
            Pem::new(CERTIFICATE_TAG, self.authority_certificate.clone()),
        ];
        let issuer_certificate = self.issuer_certificate.clone();
        blocks.extend(issuer_certificate.map(|der| Pem::new(CERTIFICATE_TAG, der)));
        blocks.extend(self.grant.clone().map(|grant| Pem::new(GRANT_TAG, grant)));
        blocks.extend(
            (self.delegation.clone()).map(|delegation| Pem::new(DELEGATION_TAG, delegation)),
        );
        encode_pem(&blocks)
    }
}

fn parse_certificate(der: &[u8]) -> Result<X509Certificate<'_>, TrustError> {
    let (_, certificate) = X509Certificate::from_der(der)
        .map_err(|error| TrustError::with_cause("invalid certificate", error))?;
    Ok(certificate)
}

fn read_public_key(certificate: &X509Certificate<'_>) -> Result<PublicKey, TrustError> {
    PublicKey::try_from(certificate.public_key().subject_public_key.as_ref())
        .map_err(|_| TrustError("a certificate's key is not an Ed25519 key".into()))
}

pub(crate) fn verify_certificate_signature(der: &[u8], key: &PublicKey) -> Result<(), TrustError> {
    let certificate = parse_certificate(der)?;
    let message = certificate.tbs_certificate.as_ref();
    UnparsedPublicKey::new(&ED25519, key)
        .verify(message, &certificate.signature_value.data)
        .map_err(|_| TrustError("the certificate is from another cluster's authority".into()))
}

pub(crate) fn encode_pem(blocks: &[Pem]) -> String {
    pem::encode_many_config(
        blocks,
        pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF),
    )
}

pub(crate) struct PemBlocks(Vec<Pem>);

impl PemBlocks {
    pub(crate) fn parse(text: &[u8]) -> Result<PemBlocks, TrustError> {
        pem::parse_many(text)
            .map(PemBlocks)
            .map_err(|error| TrustError::with_cause("invalid PEM", error))
    }

    /// Removes the first block with `tag` and returns its content.
    pub(crate) fn take_block(&mut self, tag: &str) -> Result<Vec<u8>, TrustError> {
        let index = self.0.iter().position(|block| block.tag() == tag);
        let index =
            index.ok_or_else(|| TrustError(format!("a PEM block \"BEGIN {tag}\" is missing")))?;
        Ok(self.0.remove(index).into_contents())
    }
}
