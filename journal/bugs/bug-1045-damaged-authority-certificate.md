# Bug 1045: a damaged authority certificate replaced a valid credential

- **Found by** the independent test of operations, run by a model. After one flipped bit in a renewed `credential.pem`, the node refused every connection.
- **Cause.** A reload compared only the authority's key, and TLS also needs the certificate's subject.
- **Fix.** It compares the whole certificate, which never changes for one authority.
- **Test.** `reload_refuses_a_credential_whose_authority_certificate_is_damaged` in crates/trust/tests/trust_store.rs, for each byte.
- **Cost.** None.
