//! A node's own source beside the `log_directory` of `[defaults]`.

use super::installation::*;
use super::membership::search_all;
use std::fs;

/// `node_settings` are those of the only node, `a`.
fn create_installation(node_settings: &str) -> Installation {
    let installation = Installation::create(&["a"]);
    let inventory = format!(
        "[defaults]\nstate_directory = 'state'\nlog_directory = 'logs'\n\
         [[node]]\nname = 'a'\naddress = '{}'\n{node_settings}",
        find_free_address()
    );
    fs::write(installation.get_path("inventory.toml"), inventory).unwrap();
    installation
}

#[test]
fn added_source_replaces_log_directory_only_if_it_selects_from_it() {
    let mut installation = create_installation("");
    assert_output(&installation.run_init(), 0, "");
    installation.deploy_node("a");
    write_log(&installation.get_path("external"), "external");
    write_log(&installation.get_path("c/logs/selected"), "selected");
    let external_glob = installation.get_path("external/*.log");
    for (node, glob) in [("b", external_glob.to_str().unwrap()), ("c", "selected/*")] {
        let address = find_free_address();
        let arguments = ["node", "add", node, "--address", &address, "--source", glob];
        assert_output(&installation.run_operator_command(&arguments), 0, "copy");
        installation.deploy_node(node);
    }
    let output = search_all(&installation.admin);
    for name in ["a", "b", "external", "selected"] {
        assert_output(&output, 0, &format!("line 0 of {name}"));
    }
    assert!(!String::from_utf8_lossy(&output.stdout).contains("line 0 of c"));
}

#[test]
fn init_names_a_node_whose_log_directory_is_unused() {
    for (sources, is_unused) in [
        ("[{ paths = ['/opt/app/*.log'] }]", true),
        ("[{}, { paths = ['/opt/app/*.log'] }]", false),
        ("[{ paths = ['app/*.log', '/opt/app/*.log'] }]", false),
        ("[]", false),
        ("[{ paths = ['/var/app*/public.log'] }]", false),
        ("[{ paths = ['/var/*/public.log'] }]", false),
        ("[{ paths = ['../app/public.log'] }]", false),
        ("[{ paths = ['../other/*.log'] }]", true),
        ("[{ paths = ['/var/app2/*.log'] }]", true),
    ] {
        let output =
            create_installation(&format!("log_directory = '/var/app'\nsource = {sources}"))
                .run_init();
        assert_output(&output, 0, "");
        assert_eq!(output.stderr.contains("log_directory"), is_unused);
    }
}
