//! One PEM file with all that a node or a user needs: private key, certificate and the authority's certificate.

use crate::files::parse_file;
use crate::signature::{PublicKey, parse_private_key};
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

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Node,
    User,
}

impl Role {
    /// The certificate's organizational unit.
    pub fn as_str(self) -> &'static str {
        match self {
            Role::Node => "node",
            Role::User => "user",
        }
    }
}

/// What a certificate says about its holder.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    pub role: Role,
    pub name: String,
    pub expiry: i64,
}

impl Identity {
    /// Reads a DER certificate without checking its signature.
    pub fn from_certificate(der: &[u8]) -> Result<Identity, TrustError> {
        let certificate = parse_certificate(der)?;
        let subject = certificate.subject();
        let unit = subject
            .iter_organizational_unit()
            .find_map(|unit| unit.as_str().ok());
        let role = [Role::Node, Role::User]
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
        let expiry = certificate.validity().not_after.timestamp() * 1_000_000;
        Ok(Identity {
            role,
            name: name.to_owned(),
            expiry,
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
    pub(crate) authority_key: PublicKey,
    /// Only a user has one.
    pub(crate) grant: Option<Vec<u8>>,
}

impl Credential {
    pub(crate) fn new(
        private_key: Vec<u8>,
        certificate: Vec<u8>,
        authority_certificate: Vec<u8>,
        grant: Option<Vec<u8>>,
    ) -> Result<Credential, TrustError> {
        let identity = Identity::from_certificate(&certificate)?;
        let authority_key = PublicKey::try_from(
            parse_certificate(&authority_certificate)?
                .public_key()
                .subject_public_key
                .as_ref(),
        )
        .map_err(|_| TrustError("the authority's key is not an Ed25519 key".into()))?;
        Ok(Credential {
            identity,
            private_key,
            certificate,
            authority_certificate,
            authority_key,
            grant,
        })
    }

    /// Reads the credential at `path`, which must have `expected_role`.
    pub fn load(path: &Path, expected_role: Role) -> Result<Credential, TrustError> {
        parse_file(path, |text| {
            let mut blocks = PemBlocks::parse(text)?;
            let credential = Credential::new(
                blocks.take_block(PRIVATE_KEY_TAG)?,
                blocks.take_block(CERTIFICATE_TAG)?,
                blocks.take_block(CERTIFICATE_TAG)?,
                blocks.take_block(GRANT_TAG).ok(),
            )?;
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
    fn check_integrity(&self) -> Result<(), TrustError> {
        let certificate = parse_certificate(&self.certificate)?;
        let key = parse_private_key(&self.private_key)?;
        let signature = UnparsedPublicKey::new(&ED25519, self.authority_key).verify(
            certificate.tbs_certificate.as_ref(),
            &certificate.signature_value.data,
        );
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

    pub fn to_pem(&self) -> String {
        let mut blocks = vec![
            Pem::new(PRIVATE_KEY_TAG, self.private_key.clone()),
            Pem::new(CERTIFICATE_TAG, self.certificate.clone()),
            Pem::new(CERTIFICATE_TAG, self.authority_certificate.clone()),
        ];
        blocks.extend(self.grant.clone().map(|grant| Pem::new(GRANT_TAG, grant)));
        encode_pem(&blocks)
    }
}

fn parse_certificate(der: &[u8]) -> Result<X509Certificate<'_>, TrustError> {
    let (_, certificate) = X509Certificate::from_der(der)
        .map_err(|error| TrustError::with_cause("invalid certificate", error))?;
    Ok(certificate)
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
