//! Runs the commands that docs/guide/operations.md gives for adding, moving and retiring a node.
//!
//! `ssh`, `scp`, `sudo`, `install` and `systemctl` are shell functions, with a directory for each server. Only the
//! agents' addresses are replaced, with loopback ones.

use super::installation::*;
use std::fs;
use std::process::Command;

const MANUAL: &str = include_str!("../../../../../docs/guide/operations.md");

const SHELL_FUNCTIONS: &str = r#"
set -eu
root=$PWD
insitu() { "$BINARY" "$@"; }
sudo() { "$@"; }
scp() { mkdir -p "$root/${3%:}/home"; cp "$1" "$2" "$root/${3%:}/home"; }
ssh() { (host=$1; shift; mkdir -p "$root/$host/home"; cd "$root/$host/home"; eval "$*"); }
install() {
    shift 6
    while [ "$1" != /etc/insitu/ ]; do cp "$1" "$root/$host/"; shift; done
}
systemctl() { echo "$host $*" >> "$root/systemctl-calls"; }
"#;

struct Servers {
    installation: Installation,
    /// Each address of the manual, and its replacement.
    addresses: Vec<(&'static str, String)>,
}

impl Servers {
    /// Starts the two nodes of the manual's inventory file.
    fn start() -> Servers {
        let mut installation = Installation::create(&["payment-1", "checkout-1"]);
        let path = installation.get_path("inventory.toml");
        let inventory = fs::read_to_string(&path).unwrap();
        let lines = inventory
            .lines()
            .filter(|line| !line.starts_with("metrics"));
        fs::write(path, Vec::from_iter(lines).join("\n")).unwrap();
        assert_output(&installation.run_init(), 0, "inventory 1");
        for (node, host) in [
            ("payment-1", "10.0.0.11"),
            ("checkout-1", "checkout-1.internal"),
        ] {
            write_log(&installation.get_path(host).join("logs"), node);
            installation.copy_directory(&format!("cluster/nodes/{node}"), host);
            installation.start_agent(host);
        }
        // The user never gets a newer inventory from the operator.
        installation.copy_directory("cluster/users/admin", "user");
        installation.admin.config = installation.get_path("user/client.toml");
        let addresses = vec![
            (
                "10.0.0.11:7441",
                installation.read_setting("10.0.0.11", "address"),
            ),
            ("10.0.0.12:7441", find_free_address()),
            ("10.0.0.21:7441", find_free_address()),
        ];
        Servers {
            installation,
            addresses,
        }
    }

    /// Runs the first shell block under `heading`, and then starts and stops the agents as it asked systemd to.
    fn run_section(&mut self, heading: &str) {
        let (_, section) = MANUAL.split_once(&format!("### {heading}\n")).unwrap();
        let (_, block) = section.split_once("```sh\n").unwrap();
        let mut script = block.split_once("```").unwrap().0.to_owned();
        for (address, replacement) in &self.addresses {
            script = script.replace(address, replacement);
        }
        let output = Command::new("sh")
            .args(["-c", &format!("{SHELL_FUNCTIONS}{script}")])
            .env("BINARY", BINARY)
            .current_dir(self.installation.get_path(""))
            .output()
            .unwrap();
        assert!(output.status.success(), "{script}\n{output:?}");
        let calls_path = self.installation.get_path("systemctl-calls");
        for call in fs::read_to_string(&calls_path).unwrap().lines() {
            match call.split_once(' ').unwrap() {
                (host, "enable --now insitu-agent") => self.installation.start_agent(host),
                (host, "disable --now insitu-agent") => self.installation.stop_agent(host),
                _ => panic!("unexpected call of systemctl: {call}"),
            }
        }
        fs::remove_file(calls_path).unwrap();
    }

    /// Checks the very first answer of each of `coordinators`.
    #[track_caller]
    fn assert_first_answers(&self, coordinators: &[&str], node_count: usize, uncovered: &[&str]) {
        for coordinator in coordinators {
            let arguments = [&SEARCH_ALL[..], &["--coordinator", coordinator]].concat();
            let answer = self.installation.admin.run_ndjson(&arguments).unwrap();
            check_answer(&answer);
            assert_eq!(answer.summary.coverage.nodes.len(), node_count);
            assert_eq!(answer.get_uncovered_nodes(), uncovered);
        }
    }
}

#[test]
fn manual_adds_moves_and_retires_a_node() {
    let mut servers = Servers::start();
    write_log(
        &servers.installation.get_path("10.0.0.12/logs"),
        "payment-2",
    );
    servers.run_section("Add a node");
    servers.assert_first_answers(&["payment-1", "checkout-1", "payment-2"], 3, &[]);

    write_log(
        &servers.installation.get_path("10.0.0.21/logs"),
        "payment-1",
    );
    servers.run_section("Move a node");
    servers.assert_first_answers(&["checkout-1", "payment-2", "payment-1"], 3, &[]);

    servers.run_section("Retire a node");
    servers.assert_first_answers(&["payment-1", "payment-2"], 3, &["checkout-1"]);
    let admin = &servers.installation.admin;
    let output = admin.run(&SEARCH_ALL).unwrap();
    assert_output(&output, 3, "PARTIAL 2/3 nodes; retired checkout-1");
    let before_its_logs = ["search", "*", "--since=2020-01-01", "--until=2024-01-01"];
    assert_output(&admin.run(&before_its_logs).unwrap(), 0, "complete: 2/2");
    assert_output(&admin.run(&["status"]).unwrap(), 0, "complete: 2/2 nodes\n");
}

#[test]
fn manual_reads_the_logs_of_kubernetes_and_docker() {
    let mut installation = Installation::create(&["a"]);
    let section = MANUAL.split_once("## Containers").unwrap().1;
    let globs = section
        .lines()
        .filter_map(|line| line.split_once("paths = [\"/")?.1.split('"').next());
    let mut inventory = fs::read_to_string(installation.get_path("inventory.toml")).unwrap();
    globs.for_each(|glob| inventory += &format!("[[node.source]]\npaths = ['{glob}']\n"));
    fs::write(installation.get_path("inventory.toml"), inventory).unwrap();
    assert_output(&installation.run_init(), 0, "inventory");
    let pod = "var/log/pods/shop_cart-7d9f_0f3c2a1e-41e9-4f0a-9d36-8a5e2c7f1b94/web";
    let format_cri = |second| format!("2024-05-01T10:00:0{second}.1Z stdout F contained\n");
    let docker = r#"{"log":"contained\n","stream":"stdout","time":"2024-05-01T10:00:04Z"}"#;
    for (path, text) in [
        (format!("{pod}/0.log.20240501-100001"), format_cri(1)),
        (format!("{pod}/0.log"), format_cri(2)),
        (format!("{pod}/1.log"), format_cri(3)),
        (
            "var/lib/docker/containers/3f9a/3f9a-json.log".into(),
            format!("{docker}\n"),
        ),
    ] {
        let path = installation.get_path("a").join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, text).unwrap();
    }
    installation.deploy_node("a");
    for (filter, expected_count) in [
        ("contained", 4),
        ("namespace:shop pod:cart-7d9f container:web", 3),
    ] {
        let answer = installation
            .admin
            .run_ndjson(&["search", filter, SEARCH_ALL[2]])
            .unwrap();
        assert_eq!(
            (answer.exit_code, answer.lines.len()),
            (0, expected_count),
            "{filter}"
        );
    }
}
