//! A bad config or inventory gets a message with its position and cause.

use super::installation::{BINARY, assert_output};
use insitu_testkit::Client;

/// Runs the command in `arguments` with the path of a file that holds `text`.
#[track_caller]
fn check_error(arguments: &[&str], text: &str, expected_parts: &[&str]) {
    let directory = tempfile::tempdir().unwrap();
    let client = Client::new(BINARY, directory.path().join("file.toml"));
    std::fs::write(&client.config, text).unwrap();
    let output_directory = directory.path().join("output");
    let mut arguments = [arguments, &[client.config.to_str().unwrap()]].concat();
    if arguments[0] == "init" {
        arguments.extend(["--dir", output_directory.to_str().unwrap()]);
    }
    let output = client.run(&arguments).unwrap();
    for expected in expected_parts {
        assert_output(&output, 1, expected);
    }
}

#[test]
fn agent_config_errors() {
    let check =
        |text, expected_parts: &[&str]| check_error(&["agent", "--config"], text, expected_parts);
    check(
        "[limits]\nscan_thread = 2",
        &[
            "file.toml",
            "line 2, column 1",
            "unknown field `scan_thread`",
        ],
    );
    check("[limits]\nscan_threads = 0", &["line 2, column 16"]);
    check(
        "\n[[source]]\npath = ['a']",
        &["line 3, column 1", "unknown field `path`"],
    );
    check(
        "\n[[source]]\npaths = ['a']\nformat = 'xml'",
        &["line 2", "xml"],
    );
    check(
        "[[source]]\npaths = ['a']\ntimezone = 'Mars/Olympus'",
        &["line 1", "Mars/Olympus"],
    );
    check("[[source]]\npaths = ['a[']", &["line 1", "invalid paths"]);
    check("[[source]]\npaths = ['~/*.log']", &["not expanded"]);
    check("[[source]]\npaths = ['$HOME/a']", &["not expanded"]);
    check("[[source]]\npaths = ['/a-${USER}']", &["not expanded"]);
    check(
        "[[source]]\npaths = ['a']\npath_pattern = '('",
        &["line 1", "invalid path_pattern"],
    );
    check("clock_skew = '5 parsecs'", &["line 1, column 14"]);
    check("[index]\nmax_size = 'large'", &["line 2, column 12"]);
    check("name = 'a'", &["no logs to read"]);
    check(
        "[[source]]\nformat = 'json'",
        &["[[source]] number 1 needs `paths`"],
    );
}

#[test]
fn client_config_errors() {
    let check = |text, expected_parts: &[&str]| {
        check_error(&["search", "*", "--config"], text, expected_parts)
    };
    check(
        "\ncoordinator = 'a'",
        &["line 2, column 1", "unknown field `coordinator`"],
    );
    check("credential = 'absent.pem'", &["cannot read", "absent.pem"]);
}

#[test]
fn inventory_errors() {
    let check = |nodes: &str, expected_parts: &[&str]| {
        check_error(
            &["init", "--inventory"],
            &format!("defaults.log_directory = '/logs'\n{nodes}"),
            expected_parts,
        );
    };
    let node_a = "[[node]]\nname = 'a'\naddress = 'a.invalid:7441'\n";
    check("", &["has no [[node]] table"]);
    check(
        "[[node]]\nname = 'a'\nadress = 'a:1'",
        &["line 4, column 1", "unknown field `adress`"],
    );
    check(
        "[[node]]\nname = 'a'\naddress = 'a.invalid'",
        &["line 4, column 11", "expected host:port"],
    );
    check(
        "[[node]]\nname = '../a'",
        &["line 3, column 8", "invalid name"],
    );
    check(
        &format!("{node_a}[[node]]\nname = 'b'"),
        &["[[node]] at line 5", "`address` is missing"],
    );
    check(
        &node_a.repeat(2),
        &["[[node]] at line 5", r#"an earlier node has the name "a""#],
    );
    check(
        &format!("{node_a}{}", node_a.replace("'a'", "'b'")),
        &["have the same address a.invalid:7441"],
    );
}
