//! What an agent's trust store accepts and refuses.

use insitu_trust::*;
use tempfile::TempDir;

const NOW: i64 = 1_800_000_000_000_000;
const HOUR: i64 = 3_600_000_000;

struct Fixture {
    authority: Authority,
    store: TrustStore,
    paths: TrustPaths,
    _directory: TempDir,
}

fn build_inventory(serial: u64) -> Inventory {
    let nodes = ["a", "b"].map(|name| Node {
        name: name.into(),
        ..Node::default()
    });
    Inventory {
        serial,
        fingerprint_seed: 7,
        nodes: nodes.into(),
        ..Inventory::default()
    }
}

fn write_file(path: &std::path::Path, content: impl AsRef<[u8]>) {
    write_atomically(path, content.as_ref(), Visibility::Private, false).unwrap();
}

impl Fixture {
    fn new() -> Fixture {
        let (directory, authority) = (TempDir::new().unwrap(), Authority::generate().unwrap());
        let paths = TrustPaths {
            credential: directory.path().join("credential"),
            installed_inventory: directory.path().join("installed"),
            adopted_inventory: directory.path().join("adopted"),
        };
        write_file(
            &paths.credential,
            authority
                .issue_node_credential("a", NOW + HOUR)
                .unwrap()
                .to_pem(),
        );
        write_file(
            &paths.installed_inventory,
            authority
                .sign_inventory(build_inventory(1), Revocations::new())
                .as_bytes(),
        );
        Fixture {
            store: TrustStore::open(paths.clone()).unwrap(),
            authority,
            paths,
            _directory: directory,
        }
    }

    fn import(&self, inventory: Inventory, revocations: Revocations) {
        self.store
            .import_inventory(
                self.authority
                    .sign_inventory(inventory, revocations)
                    .as_bytes(),
            )
            .unwrap();
    }

    #[track_caller]
    fn assert_refused(&self, request: &[u8], now: i64, expected: &str) {
        let error = self.store.verify_request(request, now).unwrap_err();
        assert!(error.0.contains(expected), "{error}");
    }
}

fn sign_request(authority: &Authority, inventory_serial: u64, expiry: i64) -> Vec<u8> {
    let credential = authority
        .issue_user_credential("alice", NOW + HOUR, inventory_serial)
        .unwrap();
    UserSigner::new(&credential)
        .unwrap()
        .sign_request(b"query", expiry)
}

#[test]
fn signed_request_is_small_and_names_its_user() {
    let fixture = Fixture::new();
    let request = sign_request(&fixture.authority, 1, NOW);
    let verified = fixture.store.verify_request(&request, NOW).unwrap();
    assert_eq!(
        (verified.user.as_str(), &verified.payload[..]),
        ("alice", &b"query"[..])
    );
    assert!(
        request.len() - verified.payload.len() < 200,
        "{} bytes",
        request.len()
    );
}

#[test]
fn every_altered_or_shortened_request_is_refused() {
    let fixture = Fixture::new();
    let request = sign_request(&fixture.authority, 1, NOW);
    fixture.store.verify_request(&request, NOW).unwrap();
    for index in 0..request.len() {
        let mut altered = request.clone();
        altered[index] ^= 1;
        fixture.assert_refused(&altered, NOW, "invalid");
        fixture.assert_refused(&request[..index], NOW, "invalid");
    }
}

#[test]
fn expired_and_foreign_requests_are_refused() {
    let fixture = Fixture::new();
    fixture.assert_refused(
        &sign_request(&fixture.authority, 1, NOW),
        NOW + 1,
        "request of user \"alice\" expired",
    );
    let endless_request = sign_request(&fixture.authority, 1, i64::MAX);
    fixture.assert_refused(
        &endless_request,
        NOW + 2 * HOUR,
        "credential of user \"alice\" expired",
    );
    fixture.assert_refused(
        &sign_request(&Authority::generate().unwrap(), 1, NOW),
        NOW,
        "invalid user grant",
    );
}

#[test]
fn revocation_applies_to_cached_grants_but_not_to_later_credentials() {
    let fixture = Fixture::new();
    let request = sign_request(&fixture.authority, 1, NOW);
    fixture.store.verify_request(&request, NOW).unwrap();
    fixture.import(build_inventory(2), Revocations::from([("alice".into(), 2)]));
    fixture.assert_refused(&request, NOW, "revoked");
    fixture
        .store
        .verify_request(&sign_request(&fixture.authority, 2, NOW), NOW)
        .unwrap();
}

#[test]
fn highest_valid_serial_wins_and_survives_a_restart() {
    let fixture = Fixture::new();
    fixture.store.confirm_inventory();
    fixture.import(build_inventory(3), Revocations::new());
    fixture.import(build_inventory(2), Revocations::new());
    let foreign = Authority::generate()
        .unwrap()
        .sign_inventory(build_inventory(9), Revocations::new());
    assert!(fixture.store.import_inventory(foreign.as_bytes()).is_err());
    fixture.store.store_inventory().unwrap();
    assert_eq!(
        *TrustStore::open(fixture.paths.clone())
            .unwrap()
            .get_inventory(),
        build_inventory(3)
    );

    write_file(&fixture.paths.adopted_inventory, "damaged");
    assert_eq!(
        TrustStore::open(fixture.paths.clone())
            .unwrap()
            .get_inventory()
            .serial,
        1
    );

    let installed = fixture
        .authority
        .sign_inventory(build_inventory(4), Revocations::new());
    write_file(&fixture.paths.installed_inventory, installed.as_bytes());
    fixture.store.reload_inventory().unwrap();
    assert_eq!(fixture.store.get_inventory().serial, 4);
}

#[test]
fn retired_and_expired_peers_are_refused_and_unlisted_ones_accepted() {
    let fixture = Fixture::new();
    let mut inventory = build_inventory(2);
    inventory.nodes[1].retired = Some(NOW);
    fixture.import(inventory, Revocations::new());
    let is_accepted = |role, name: &str, expiry| {
        fixture
            .store
            .authorize_peer(
                &Identity {
                    role,
                    name: name.into(),
                    expiry,
                    key: [0; 32],
                    issuer: None,
                },
                NOW,
            )
            .is_ok()
    };
    assert!(!is_accepted(Role::Node, "b", NOW));
    assert!(is_accepted(Role::User, "b", NOW));
    assert!(is_accepted(Role::Node, "new", NOW));
    assert!(!is_accepted(Role::Node, "new", NOW - 1));
}

#[test]
fn reload_takes_a_renewed_credential_and_keeps_the_old_one_otherwise() {
    let fixture = Fixture::new();
    assert!(!fixture.store.reload_credential().unwrap());
    let issue_credential = |expiry| {
        fixture
            .authority
            .issue_node_credential("a", expiry)
            .unwrap()
    };
    let mut with_other_key = issue_credential(NOW + 2 * HOUR);
    with_other_key.private_key = issue_credential(NOW).private_key;
    let unusable_files = [
        "truncated".to_owned(),
        issue_credential(0).to_pem(),
        with_other_key.to_pem(),
        fixture
            .authority
            .issue_node_credential("b", NOW)
            .unwrap()
            .to_pem(),
        fixture
            .authority
            .issue_user_credential("a", NOW, 1)
            .unwrap()
            .to_pem(),
        Authority::generate()
            .unwrap()
            .issue_node_credential("a", NOW)
            .unwrap()
            .to_pem(),
    ];
    for content in unusable_files {
        write_file(&fixture.paths.credential, content);
        assert!(fixture.store.reload_credential().is_err());
        assert_eq!(fixture.store.get_certificate_expiry(), NOW + HOUR);
    }
    write_file(
        &fixture.paths.credential,
        fixture
            .authority
            .issue_node_credential("a", NOW + 9 * HOUR)
            .unwrap()
            .to_pem(),
    );
    assert!(fixture.store.reload_credential().unwrap());
    assert_eq!(fixture.store.get_certificate_expiry(), NOW + 9 * HOUR);
}

#[test]
fn newer_inventory_that_undoes_a_change_is_refused_also_after_a_restart() {
    let fixture = Fixture::new();
    fixture.store.confirm_inventory();
    let mut current = build_inventory(2);
    current.nodes[1].retired = Some(NOW);
    let revocations = Revocations::from([("alice".to_owned(), 2)]);
    fixture.import(current.clone(), revocations.clone());
    fixture.store.store_inventory().unwrap();
    let newer = Inventory {
        serial: 3,
        ..current
    };
    let without_node = Inventory {
        nodes: newer.nodes[..1].to_vec(),
        ..newer.clone()
    };
    let cases = [
        (without_node, revocations.clone(), "addition of node \"b\""),
        (build_inventory(3), revocations, "retirement of node \"b\""),
        (newer, Revocations::new(), "revocation of user \"alice\""),
    ];
    for (inventory, revocations, expected) in cases {
        let signed = fixture.authority.sign_inventory(inventory, revocations);
        let error = fixture
            .store
            .import_inventory(signed.as_bytes())
            .unwrap_err();
        assert!(error.0.contains(expected), "{error}");
        write_file(&fixture.paths.installed_inventory, signed.as_bytes());
        let restarted = TrustStore::open(fixture.paths.clone()).unwrap();
        assert_eq!(restarted.get_inventory().serial, 2);
    }
}

#[test]
fn reload_refuses_a_credential_whose_authority_certificate_is_damaged() {
    let fixture = Fixture::new();
    let renewed = (fixture.authority.issue_node_credential("a", NOW + 9 * HOUR)).unwrap();
    for index in 0..renewed.authority_certificate.len() {
        let mut damaged = renewed.clone();
        damaged.authority_certificate[index] ^= 1;
        write_file(&fixture.paths.credential, damaged.to_pem());
        assert!(fixture.store.reload_credential().is_err(), "byte {index}");
    }
}

#[test]
fn restart_does_not_confirm_the_inventory_of_an_unconfirmed_peer() {
    let mut fixture = Fixture::new();
    let installed = (fixture.authority).sign_inventory(build_inventory(2), Revocations::new());
    write_file(&fixture.paths.installed_inventory, installed.as_bytes());
    fixture.store = TrustStore::open(fixture.paths.clone()).unwrap();
    fixture.store.add_unconfirmed_peer();
    fixture.import(build_inventory(3), Revocations::new());
    fixture.store.store_inventory().unwrap();
    assert!(
        !TrustStore::open(fixture.paths.clone())
            .unwrap()
            .is_inventory_confirmed()
    );
}

#[test]
fn restart_does_not_confirm_an_installed_or_delivered_inventory() {
    for is_installed in [true, false] {
        let fixture = Fixture::new();
        let newer = (fixture.authority).sign_inventory(build_inventory(2), Revocations::new());
        if is_installed {
            write_file(&fixture.paths.installed_inventory, newer.as_bytes());
            fixture.store.reload_inventory().unwrap();
        } else {
            fixture.store.import_inventory(newer.as_bytes()).unwrap();
        }
        fixture.store.store_inventory().unwrap();
        let restarted = TrustStore::open(fixture.paths.clone()).unwrap();
        assert!(!restarted.is_inventory_confirmed());
    }
}

#[test]
fn added_node_travels_as_a_small_patch_that_fits_only_its_base() {
    let [sender, receiver] = [(); 2].map(|()| Fixture::new());
    let build_large_inventory = |serial, node_count| {
        let mut inventory = build_inventory(serial);
        inventory
            .nodes
            .extend((0..node_count).map(|index: u64| Node {
                name: format!("node-{index}"),
                address: format!(
                    "{:x}.internal:7441",
                    index.wrapping_mul(0x9e37_79b9_7f4a_7c15)
                ),
                ..Node::default()
            }));
        inventory
    };
    sender.import(build_large_inventory(2, 10_000), Revocations::new());
    let base = sender.store.export_inventory();
    sender.store.confirm_inventory();
    sender.store.store_inventory().unwrap();
    let peer = TrustStore::open(sender.paths.clone()).unwrap();
    assert_eq!(peer.export_inventory(), base);
    sender.import(build_large_inventory(3, 10_001), Revocations::new());
    assert!(sender.store.export_patch(1).is_none());
    let patch = sender.store.export_patch(2).unwrap();
    assert!(patch.len() < 500, "{} bytes", patch.len());
    assert!(receiver.store.import_patch(&patch).is_err());
    peer.import_patch(&patch).unwrap();
    assert_eq!(peer.export_inventory(), sender.store.export_inventory());
}
