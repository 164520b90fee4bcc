//! The secret that a user gives to one query's coordinator, which lets that node alone decide who may call whom.

use ed25519_dalek::{Signature, Signer, SigningKey, Verifier, VerifyingKey};
use ring::digest::{Context, SHA256};

/// What a caller shows to a node, for one query. It can be guessed only by asking that node.
pub type Token = [u8; 8];

/// Random bytes, from which a query's [`PermitKey`] and tokens are derived.
#[derive(Clone)]
pub struct QuerySecret(pub [u8; 32]);

impl QuerySecret {
    pub fn derive_permit_key(&self) -> PermitKey {
        PermitKey::from_bytes(&hash_parts(&[b"insitu permit key\0", &self.0]))
    }

    /// The token for all calls to the node with index `node`.
    pub fn derive_token(&self, node: u32) -> Token {
        truncate_hash(hash_parts(&[
            b"insitu token\0",
            &self.0,
            &node.to_le_bytes(),
        ]))
    }
}

/// The token for only the pulls from `node`, whose full token is `token`. It does not reveal that one.
pub fn derive_pull_token(token: Token, query_id: u64, node: u32) -> Token {
    truncate_hash(hash_parts(&[
        b"insitu pull token\0",
        &token,
        &query_id.to_le_bytes(),
        &node.to_le_bytes(),
    ]))
}

/// Signs permits, each of which lets its bearer make the first call to one node.
pub struct PermitKey(SigningKey);

impl PermitKey {
    pub fn from_bytes(bytes: &[u8; 32]) -> PermitKey {
        PermitKey(SigningKey::from_bytes(bytes))
    }

    pub fn to_bytes(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    /// What the user signs along with the query.
    pub fn get_public_key(&self) -> [u8; 32] {
        self.0.verifying_key().to_bytes()
    }

    pub fn sign_permit(&self, node: u32) -> [u8; 64] {
        self.0.sign(&node.to_le_bytes()).to_bytes()
    }

    /// A key whose permits hold only in the region of the node `gateway`, and the certificate that must accompany them.
    pub fn derive_gateway_key(&self, gateway: u32) -> (PermitKey, Vec<u8>) {
        let gateway = gateway.to_le_bytes();
        let key = PermitKey::from_bytes(&hash_parts(&[
            b"insitu gateway key\0",
            &self.to_bytes(),
            &gateway,
        ]));
        // It is longer than what a permit signs, so neither signature passes for the other.
        let content = [&gateway[..], &key.get_public_key()].concat();
        let certificate = [&content[..], &self.0.sign(&content).to_bytes()].concat();
        (key, certificate)
    }
}

/// The gateway and its public key, if the owner of `public_key` has signed `certificate`.
pub fn verify_gateway_certificate<'a>(
    public_key: &[u8],
    certificate: &'a [u8],
) -> Option<(u32, &'a [u8])> {
    let (content, signature) = certificate.split_first_chunk::<36>()?;
    let (gateway, key) = content.split_first_chunk()?;
    verify_message(public_key, content, signature).then_some((u32::from_le_bytes(*gateway), key))
}

/// Whether the owner of `public_key` has signed `permit` for `node`.
pub fn verify_permit(public_key: &[u8], node: u32, permit: &[u8]) -> bool {
    verify_message(public_key, &node.to_le_bytes(), permit)
}

fn verify_message(public_key: &[u8], message: &[u8], signature: &[u8]) -> bool {
    let verify = || {
        let signature = Signature::from_slice(signature)?;
        VerifyingKey::try_from(public_key)?.verify(message, &signature)
    };
    verify().is_ok()
}

fn hash_parts(parts: &[&[u8]]) -> [u8; 32] {
    let mut context = Context::new(&SHA256);
    parts.iter().for_each(|part| context.update(part));
    let digest = context.finish();
    digest.as_ref().try_into().expect("SHA-256 has 32 bytes")
}

fn truncate_hash(hash: [u8; 32]) -> Token {
    std::array::from_fn(|index| hash[index])
}
