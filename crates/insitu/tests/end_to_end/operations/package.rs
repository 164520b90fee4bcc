//! The docs, scripts and unit that `packaging/build.sh` puts into the package.

use regex::Regex;
use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

/// The files below the arguments of the script's `cp`.
fn list_packaged_files(root: &Path) -> BTreeSet<PathBuf> {
    let script = fs::read_to_string(root.join("packaging/build.sh")).unwrap();
    let copy = Regex::new(r#"cp -r --parents \S+ (.*) "\$root"#).unwrap();
    let command = format!("find {} -type f", &copy.captures(&script).unwrap()[1]);
    let output = Command::new("sh")
        .args(["-c", &command])
        .current_dir(root)
        .output()
        .unwrap();
    let paths = String::from_utf8(output.stdout).unwrap();
    BTreeSet::from_iter(
        paths
            .lines()
            .map(|path| root.join(path).canonicalize().unwrap()),
    )
}

fn has_heading(path: &Path, anchor: &str) -> bool {
    let is_kept = |letter: &char| letter.is_alphanumeric() || " -_".contains(*letter);
    let text = fs::read_to_string(path).unwrap().to_lowercase();
    text.lines()
        .filter(|line| line.starts_with('#'))
        .any(|line| {
            String::from_iter(line.chars().filter(is_kept))
                .trim()
                .replace(' ', "-")
                == anchor
        })
}

#[test]
fn links_in_the_docs_lead_to_files_and_headings_of_the_package() {
    let files = list_packaged_files(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../.."));
    let code = Regex::new(r"(?s)```.*?```|`[^`\n]*`").unwrap();
    let link = Regex::new(r"\]\(([^)#:\s]*)(?:#([^)\s]+))?\)").unwrap();
    let mut link_count = 0;
    let mut dead_links = Vec::new();
    for page in files
        .iter()
        .filter(|path| path.extension().is_some_and(|it| it == "md"))
    {
        let text = fs::read_to_string(page).unwrap();
        for parts in link.captures_iter(&code.replace_all(&text, "")) {
            let target = match &parts[1] {
                "" => page.clone(),
                path => page.with_file_name(path).canonicalize().unwrap_or_default(),
            };
            link_count += 1;
            if !files.contains(&target)
                || parts
                    .get(2)
                    .is_some_and(|anchor| !has_heading(&target, anchor.as_str()))
            {
                dead_links.push(format!("{}: {}", page.display(), &parts[0]));
            }
        }
    }
    assert!(link_count > 0 && dead_links.is_empty(), "{dead_links:#?}");
}

fn read_packaging_file(name: &str) -> String {
    fs::read_to_string(
        Path::new(env!("CARGO_MANIFEST_DIR"))
            .join("../../packaging")
            .join(name),
    )
    .unwrap()
}

/// Runs a maintainer script on the files below `root`, with the shell functions of `mocks`.
fn run_maintainer_script(root: &Path, mocks: &str, name: &str, action: &str) {
    let mut script = read_packaging_file(&format!("debian/{name}"));
    for directory in ["/var/", "/etc/", "/run/"] {
        script = script.replace(directory, &format!(".{directory}"));
    }
    let output = Command::new("sh")
        .args(["-c", &format!("{mocks}\n{script}"), name, action])
        .current_dir(root)
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn installation_uses_an_existing_group() {
    let root = tempfile::tempdir().unwrap();
    for (database, expected) in [("group", "--gid insitu"), ("none", "--user-group")] {
        let mocks = format!(
            r#"getent() {{ [ $1 = {database} ]; }}; useradd() {{ echo "$*" >arguments; }}; install() {{ :; }}"#
        );
        run_maintainer_script(root.path(), &mocks, "postinst", "configure");
        let arguments = fs::read_to_string(root.path().join("arguments")).unwrap();
        assert!(arguments.contains(expected), "{arguments}");
    }
}

#[test]
fn purge_removes_the_credential_if_the_state_directory_is_a_mount_point() {
    let root = tempfile::tempdir().unwrap();
    let paths = ["etc/insitu/credential.pem", "var/lib/insitu/audit.log"]
        .map(|path| root.path().join(path));
    for path in &paths {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, "").unwrap();
    }
    // `rm` empties a mount point, and then fails.
    let mocks = r#"rm() { command rm "$@"; [ -d var/lib/insitu ] || ! mkdir var/lib/insitu; }"#;
    run_maintainer_script(root.path(), mocks, "postrm", "purge");
    assert_eq!(paths.map(|path| path.exists()), [false; 2]);
}

#[test]
#[should_panic(expected = "the unit makes a custom state directory read-only")]
fn known_issue_1005_custom_state_directory_needs_no_drop_in() {
    let is_strict = read_packaging_file("insitu-agent.service").contains("\nProtectSystem=strict");
    assert!(
        !is_strict || read_packaging_file("build.sh").contains("system-generators"),
        "the unit makes a custom state directory read-only"
    );
}
