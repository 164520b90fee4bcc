//! The cluster's certificate authority. Its key stays on the operator's machine.

use crate::credential::{CERTIFICATE_TAG, PRIVATE_KEY_TAG, PemBlocks, encode_pem};
use crate::delegation::Delegation;
use crate::files::parse_file;
use crate::request::Grant;
use crate::signature::{Purpose, parse_private_key, sign_value};
use crate::{
    Credential, Inventory, JoinToken, NODE_DNS_NAME, Revocations, Role, SignedInventory,
    TokenGrant, TrustError,
};
use pem::Pem;
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, PKCS_ED25519,
};
use ring::signature::Ed25519KeyPair;
use std::path::Path;
use std::time::Duration;

/// The last second that X.509 can express: 9999-12-31T23:59:59Z.
const MAX_EXPIRY_SECONDS: i64 = 253_402_300_799;

pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    signing_key: Ed25519KeyPair,
    certificate: Vec<u8>,
}

impl From<rcgen::Error> for TrustError {
    fn from(error: rcgen::Error) -> TrustError {
        TrustError::with_cause("cannot create a certificate", error)
    }
}

impl Authority {
    pub fn generate() -> Result<Authority, TrustError> {
        let key = KeyPair::generate_for(&PKCS_ED25519)?;
        let certificate = build_authority_parameters().self_signed(&key)?;
        Authority::new(key.serialized_der(), certificate.der().to_vec())
    }

    pub fn load(path: &Path) -> Result<Authority, TrustError> {
        parse_file(path, |text| {
            let mut blocks = PemBlocks::parse(text)?;
            Authority::new(
                &blocks.take_block(PRIVATE_KEY_TAG)?,
                blocks.take_block(CERTIFICATE_TAG)?,
            )
        })
    }

    fn new(private_key: &[u8], certificate: Vec<u8>) -> Result<Authority, TrustError> {
        let signing_key = parse_private_key(private_key)?;
        let issuer = Issuer::new(
            build_authority_parameters(),
            KeyPair::try_from(private_key)?,
        );
        Ok(Authority {
            issuer,
            signing_key,
            certificate,
        })
    }

    pub fn to_pem(&self) -> String {
        encode_pem(&[
            Pem::new(PRIVATE_KEY_TAG, self.issuer.key().serialize_der()),
            Pem::new(CERTIFICATE_TAG, self.certificate.clone()),
        ])
    }

    pub fn sign_inventory(
        &self,
        inventory: Inventory,
        revocations: Revocations,
    ) -> SignedInventory {
        SignedInventory::sign(inventory, revocations, &self.signing_key)
    }

    /// Issues a credential with a new key that can accept and make connections, but cannot sign a request.
    pub fn issue_node_credential(&self, name: &str, expiry: i64) -> Result<Credential, TrustError> {
        let key = KeyPair::generate_for(&PKCS_ED25519)?;
        let certificate = self.issue_certificate(Role::Node, name, expiry, &key)?;
        Credential::new(
            key.serialize_der(),
            certificate,
            self.certificate.clone(),
            None,
        )
    }

    /// Issues a credential with a new key that can make connections and sign requests. `inventory_serial` is
    /// the current one: only a later revocation of `name` applies to this credential.
    pub fn issue_user_credential(
        &self,
        name: &str,
        expiry: i64,
        inventory_serial: u64,
    ) -> Result<Credential, TrustError> {
        self.issue_limited_credential(name, expiry, inventory_serial, None)
    }

    /// Like [`Authority::issue_user_credential`], for the logs of `groups` alone if they are given.
    pub fn issue_limited_credential(
        &self,
        name: &str,
        expiry: i64,
        inventory_serial: u64,
        groups: Option<&[String]>,
    ) -> Result<Credential, TrustError> {
        let key = KeyPair::generate_for(&PKCS_ED25519)?;
        let certificate = self.issue_certificate(Role::User, name, expiry, &key)?;
        let public_key = key
            .public_key_raw()
            .try_into()
            .expect("an Ed25519 public key has 32 bytes");
        let grant = Grant {
            user: name,
            public_key,
            expiry,
            inventory_serial,
        };
        let grant = match groups {
            None => sign_value(Purpose::Grant, &grant, &self.signing_key),
            Some(groups) => sign_value(Purpose::LimitedGrant, &(grant, groups), &self.signing_key),
        };
        Credential::new(
            key.serialize_der(),
            certificate,
            self.certificate.clone(),
            Some(grant),
        )
    }

    /// Lets a user's `credential` also sign for people, whose user names start with `prefix` and a colon.
    #[must_use]
    pub fn add_delegation(&self, mut credential: Credential, prefix: &str) -> Credential {
        let public_key = credential.identity.key;
        let delegation = Delegation { public_key, prefix };
        credential.delegation = Some(sign_value(
            Purpose::Delegation,
            &delegation,
            &self.signing_key,
        ));
        credential
    }

    /// Issues a token with a new key, with which machines join `pool` through `registrars` until `expiry`.
    pub fn issue_join_token(
        &self,
        pool: &str,
        expiry: i64,
        max_node_count: Option<u32>,
        registrars: Vec<(String, String)>,
    ) -> Result<JoinToken, TrustError> {
        let key = KeyPair::generate_for(&PKCS_ED25519)?;
        // Registrars check the grant's expiry, and so can name it as the cause of a refusal.
        let certificate = self.issue_certificate(Role::Token, pool, i64::MAX, &key)?;
        let authority_certificate = self.certificate.clone();
        let mut credential = Credential::new(
            key.serialize_der(),
            certificate,
            authority_certificate,
            None,
        )?;
        let grant = TokenGrant {
            pool: pool.to_owned(),
            key: credential.identity.key,
            expiry,
            max_node_count,
        };
        credential.grant = Some(sign_value(Purpose::TokenGrant, &grant, &self.signing_key));
        Ok(JoinToken {
            credential,
            grant,
            registrars,
        })
    }

    fn issue_certificate(
        &self,
        role: Role,
        name: &str,
        expiry: i64,
        key: &KeyPair,
    ) -> Result<Vec<u8>, TrustError> {
        let parameters = build_certificate_parameters(role, name, expiry)?;
        Ok(parameters.signed_by(key, &self.issuer)?.der().to_vec())
    }
}

pub(crate) fn build_distinguished_name(role: Role, name: &str) -> DistinguishedName {
    let mut distinguished_name = DistinguishedName::new();
    distinguished_name.push(DnType::OrganizationalUnitName, role.as_str());
    distinguished_name.push(DnType::CommonName, name);
    distinguished_name
}

/// The certificate keeps the default start in 1975, so that a host whose clock is behind accepts it.
pub(crate) fn build_certificate_parameters(
    role: Role,
    name: &str,
    expiry: i64,
) -> Result<CertificateParams, TrustError> {
    let is_node = role == Role::Node;
    let mut parameters =
        CertificateParams::new(Vec::from_iter(is_node.then(|| NODE_DNS_NAME.to_owned())))?;
    parameters.distinguished_name = build_distinguished_name(role, name);
    parameters
        .extended_key_usages
        .push(ExtendedKeyUsagePurpose::ClientAuth);
    parameters
        .extended_key_usages
        .extend(is_node.then_some(ExtendedKeyUsagePurpose::ServerAuth));
    let expiry_seconds = (expiry / 1_000_000)
        .clamp(0, MAX_EXPIRY_SECONDS)
        .unsigned_abs();
    parameters.not_after = rcgen::date_time_ymd(1970, 1, 1) + Duration::from_secs(expiry_seconds);
    Ok(parameters)
}

fn build_authority_parameters() -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name = DistinguishedName::new();
    parameters
        .distinguished_name
        .push(DnType::CommonName, "insitu cluster authority");
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![
        KeyUsagePurpose::KeyCertSign,
        KeyUsagePurpose::DigitalSignature,
    ];
    parameters
}
