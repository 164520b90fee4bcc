//! A service manager that does not read its socket costs the agent no network thread.

use super::installation::{Installation, SEARCH_ALL, TIMEOUT};
use crate::support::BINARY;
use insitu_testkit::wait_until;
use std::os::unix::net::UnixDatagram;
use std::process::{Command, Stdio};

#[test]
fn agent_answers_while_its_notify_socket_is_full() {
    let mut installation = Installation::start(&["a"]);
    installation.stop_agent("a");
    let config_path = installation.get_path("a/agent.toml");
    let mut config: toml::Table = std::fs::read_to_string(&config_path)
        .unwrap()
        .parse()
        .unwrap();
    let limits = config.entry("limits").or_insert(toml::Table::new().into());
    (limits.as_table_mut().unwrap()).insert("network_threads".into(), 1.into());
    std::fs::write(&config_path, config.to_string()).unwrap();
    let socket_path = installation.get_path("notify");
    let socket = UnixDatagram::bind(&socket_path).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    let script = r#"WATCHDOG_PID=$$ exec "$0" agent --config "$1""#;
    let mut agent = Command::new("sh")
        .args(["-c", script, BINARY])
        .arg(config_path)
        .env("NOTIFY_SOCKET", &socket_path)
        .env("WATCHDOG_USEC", "4000")
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .spawn()
        .unwrap();
    let readiness = socket.recv(&mut [0; 64]);
    let is_full = || {
        let sender = UnixDatagram::unbound()?;
        sender.set_nonblocking(true)?;
        Ok(sender.send_to(b"", &socket_path).is_err())
    };
    let filled = wait_until("the socket is full", TIMEOUT, is_full);
    std::thread::sleep(std::time::Duration::from_millis(200));
    let output = installation.admin.run(&SEARCH_ALL);
    agent.kill().unwrap();
    agent.wait().unwrap();
    readiness.and(Ok(filled)).unwrap().unwrap();
    assert_eq!(output.unwrap().exit_code, 0);
}
