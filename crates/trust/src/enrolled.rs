//! The certificates of pool nodes, which a registrar signs with its own node key.
//!
//! The authority's certificate allows no intermediate, and fleets keep the one that they have. So such a chain is
//! checked here, and [`crate::Inventory::check_issued_identity`] decides whether its issuer may vouch for the name.

use crate::authority::{build_certificate_parameters, build_distinguished_name};
use crate::credential::verify_certificate_signature;
use crate::signature::{PublicKey, parse_private_key};
use crate::{Credential, Identity, Role, TrustError};
use rcgen::{CertificateParams, Issuer, KeyPair, PKCS_ED25519, PublicKeyData, SignatureAlgorithm};
use ring::signature::KeyPair as _;
use serde::{Deserialize, Serialize};

/// A pool node's certificate, and that of the registrar that has signed it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CertificateChain {
    certificate: Vec<u8>,
    issuer_certificate: Vec<u8>,
}

/// The private key of a machine that joins a pool. It never leaves that machine.
pub struct NodeKey(pub(crate) Vec<u8>);

struct SubjectKey<'a>(&'a PublicKey);

impl PublicKeyData for SubjectKey<'_> {
    fn der_bytes(&self) -> &[u8] {
        self.0
    }

    fn algorithm(&self) -> &'static SignatureAlgorithm {
        &PKCS_ED25519
    }
}

impl NodeKey {
    pub fn generate() -> Result<NodeKey, TrustError> {
        let key = KeyPair::generate_for(&PKCS_ED25519)?;
        Ok(NodeKey(key.serialize_der()))
    }

    pub fn from_credential(credential: &Credential) -> NodeKey {
        NodeKey(credential.private_key.clone())
    }

    pub fn get_public_key(&self) -> Result<PublicKey, TrustError> {
        let key = parse_private_key(&self.0)?;
        let bytes = key.public_key().as_ref().try_into();
        Ok(bytes.expect("an Ed25519 public key has 32 bytes"))
    }

    /// The credential of this key with `chain`, under the authority that has issued `other`.
    pub fn build_credential(
        self,
        chain: CertificateChain,
        other: &Credential,
    ) -> Result<Credential, TrustError> {
        let authority_certificate = other.authority_certificate.clone();
        let mut credential =
            Credential::new(self.0, chain.certificate, authority_certificate, None)?;
        credential.issuer_certificate = Some(chain.issuer_certificate);
        credential.check_integrity()?;
        Ok(credential)
    }
}

impl Credential {
    /// Certifies, as a registrar, that `key` is that of the node `name`.
    pub fn issue_certificate(
        &self,
        name: &str,
        key: &PublicKey,
        expiry: i64,
    ) -> Result<CertificateChain, TrustError> {
        let mut own_parameters = CertificateParams::default();
        own_parameters.distinguished_name =
            build_distinguished_name(Role::Node, &self.identity.name);
        let issuer = Issuer::new(own_parameters, KeyPair::try_from(&self.private_key[..])?);
        let parameters = build_certificate_parameters(Role::Node, name, expiry)?;
        let certificate = parameters.signed_by(&SubjectKey(key), &issuer)?;
        Ok(CertificateChain {
            certificate: certificate.der().to_vec(),
            issuer_certificate: self.certificate.clone(),
        })
    }

    /// Checks that the node that `certificate` names as its issuer has signed it, and that this credential's authority
    /// has signed that node's `issuer_certificate`. Only the first must not have expired at `now`.
    pub fn verify_chain(
        &self,
        certificate: &[u8],
        issuer_certificate: &[u8],
        now: i64,
    ) -> Result<(), TrustError> {
        let issuer = self.verify_fixed_node(issuer_certificate)?;
        let identity = Identity::from_certificate(certificate)?;
        if identity.role != Role::Node || identity.issuer.as_ref() != Some(&issuer.name) {
            let cause = format!("{issuer} is not the issuer of the certificate of {identity}");
            return Err(TrustError(cause));
        }
        verify_certificate_signature(certificate, &issuer.key)?;
        identity.check_expiry(now)
    }

    /// The identity in a node's `certificate` that this credential's authority has signed.
    pub(crate) fn verify_fixed_node(&self, certificate: &[u8]) -> Result<Identity, TrustError> {
        verify_certificate_signature(certificate, &self.authority_key)?;
        let identity = Identity::from_certificate(certificate)?;
        match identity.role {
            Role::Node => Ok(identity),
            _ => Err(TrustError(format!("{identity} is not a node"))),
        }
    }
}
