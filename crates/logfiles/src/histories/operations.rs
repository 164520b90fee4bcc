//! What an operator or a job does to a simulated log between two rotations.

use super::host::{Host, Name, Outcome, Suffix};
use super::rotators::Log;
use rand::prelude::*;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Operation {
    MoveToAnotherName,
    Remove,
    CopyToOlddir,
    CopyToOlddirWithTimes,
    CopyElsewhere,
    CopyElsewhereWithTimes,
    CopyToOlderName,
    CopyToNewerName,
    CopyToLiveName,
    /// `sed -i` that changes nothing.
    Edit,
    EditWithBackup,
    RemoveAndRun,
    /// `job > job.log`
    Overwrite,
    /// `touch -m`
    SetModificationTime,
}

impl Operation {
    pub const ALL: [Operation; 14] = {
        use Operation::*;
        [
            MoveToAnotherName,
            Remove,
            CopyToOlddir,
            CopyToOlddirWithTimes,
            CopyElsewhere,
            CopyElsewhereWithTimes,
            CopyToOlderName,
            CopyToNewerName,
            CopyToLiveName,
            Edit,
            EditWithBackup,
            RemoveAndRun,
            Overwrite,
            SetModificationTime,
        ]
    };

    /// Whether an assumption of docs/promises.md allows `outcome` after this operation.
    pub fn breaks_assumption(self, is_dated: bool, has_outages: bool, outcome: Outcome) -> bool {
        use Operation::*;
        match self {
            _ if is_dated => false,
            // A2: undated text under a rotation's or another log's name was put there by a rotator or a logger.
            CopyToOlddir
            | CopyToOlddirWithTimes
            | CopyElsewhere
            | CopyElsewhereWithTimes
            | CopyToOlderName
            | CopyToNewerName
            | CopyToLiveName
            | EditWithBackup => outcome != Outcome::Leak,
            // A1: a file that keeps its bytes and grows was appended to. A4: a modification time is that of a write.
            Overwrite | SetModificationTime => outcome == Outcome::WrongId,
            // A1: a rotation that starts with the bytes of a generation that has vanished during an outage is that generation.
            MoveToAnotherName | Remove | RemoveAndRun => outcome == Outcome::WrongId && has_outages,
            Edit => false,
        }
    }

    pub fn apply_to(self, host: &mut Host, log: &mut Log) {
        let sources = (host.files.iter())
            .filter(|(name, file)| name.directory == "eu" && !file.lines.is_empty());
        let Some(source) = sources.map(|it| it.0.clone()).choose(&mut host.random) else {
            return;
        };
        let [older_suffix, newer_suffix] = match log.is_numbered {
            true => [Suffix::Number(-100), Suffix::Number(0)],
            false => [
                Suffix::Date(-2400),
                Suffix::Date(24 * log.rotation_count + 12),
            ],
        };
        let get_archive_name = |directory| Name {
            directory,
            ..source.with_suffix(if source.suffix == Suffix::Live {
                newer_suffix
            } else {
                source.suffix
            })
        };
        let get_live_name = |log: &str| Name {
            is_compressed: source.is_compressed,
            ..Name::for_live_file("us", log)
        };
        match self {
            Operation::MoveToAnotherName => host.rename_file(&source, &get_live_name("saved")),
            Operation::Remove => host.remove_file(&source),
            Operation::CopyToOlddir => host.copy_file(&source, &get_archive_name("eu/old"), false),
            Operation::CopyToOlddirWithTimes => {
                host.copy_file(&source, &get_archive_name("eu/old"), true)
            }
            Operation::CopyElsewhere => host.copy_file(&source, &get_archive_name("kept"), false),
            Operation::CopyElsewhereWithTimes => {
                host.copy_file(&source, &get_archive_name("kept"), true)
            }
            Operation::CopyToOlderName => {
                host.copy_file(&source, &source.with_suffix(older_suffix), false)
            }
            Operation::CopyToNewerName => {
                host.copy_file(&source, &source.with_suffix(newer_suffix), false)
            }
            Operation::CopyToLiveName => host.copy_file(&source, &get_live_name("incident"), false),
            Operation::Edit => edit_file(host, &log.live, None),
            Operation::EditWithBackup => edit_file(
                host,
                &log.live,
                Some(Suffix::Date(24 * log.rotation_count + 12)),
            ),
            Operation::RemoveAndRun => {
                host.unlink_file(&log.live);
                run_job(host, log, 1);
            }
            Operation::Overwrite => {
                host.write_lines(&log.live, Vec::new(), true);
                let run_count = [1, 4][host.random.random_range(0..2)];
                run_job(host, log, run_count);
            }
            Operation::SetModificationTime => {
                host.write_lines(&source, host.files[&source].lines.clone(), true);
                host.finish_step("touch", &source);
            }
        }
    }
}

fn edit_file(host: &mut Host, live: &Name, backup_suffix: Option<Suffix>) {
    let edited = Name::for_live_file(live.directory, ".edited");
    host.write_lines(&edited, host.files[live].lines.clone(), true);
    if let Some(suffix) = backup_suffix {
        host.move_file(live, &live.with_suffix(suffix));
    }
    host.rename_file(&edited, live);
}

fn run_job(host: &mut Host, log: &mut Log, run_count: usize) {
    log.is_new_file = true;
    let texts = log.create_texts(host.time, host.random.random());
    host.append_texts(&log.live, vec![texts; run_count].concat());
}
