//! Tests that cannot run on this machine.

/// A comma-separated list of prerequisites. If it is set, the absence of any other fails the test.
const EXPECTED_SKIPS_VARIABLE: &str = "INSITU_EXPECTED_SKIPS";

/// Reports that the calling test ends early because `prerequisite` is absent.
#[track_caller]
pub fn skip_test(prerequisite: &str, cause: &str) {
    if let Ok(expected) = std::env::var(EXPECTED_SKIPS_VARIABLE) {
        assert!(
            expected.split(',').any(|name| name == prerequisite),
            "{EXPECTED_SKIPS_VARIABLE}={expected} does not allow a skip for {prerequisite:?}: {cause}"
        );
    }
    eprintln!("skipped for {prerequisite}: {cause}");
}
