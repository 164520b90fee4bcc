//! The writer of a simulated log, and the system calls of its rotator.

use super::host::{Host, Name, Suffix};
use rand::prelude::*;

/// The first five are logrotate's modes. lumberjack has the steps of Log4j.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum Rotator {
    Create,
    NoCreate,
    CopyTruncate,
    RenameCopy,
    Copy,
    Log4j,
    Logback,
    Winston,
    Python,
    Docker,
    Kubelet,
}

impl Rotator {
    pub const ALL: [Rotator; 11] = {
        use Rotator::*;
        [
            Create,
            NoCreate,
            CopyTruncate,
            RenameCopy,
            Copy,
            Log4j,
            Logback,
            Winston,
            Python,
            Docker,
            Kubelet,
        ]
    };

    pub fn is_logrotate(self) -> bool {
        self <= Rotator::Copy
    }

    pub fn adds_timestamps(self) -> bool {
        matches!(self, Rotator::Docker | Rotator::Kubelet)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Content {
    Dated,
    /// Each file starts with the same line, and the others are dated.
    Banner,
    DatedBanner,
    Undated,
    Repetitive,
    Constant,
}

impl Content {
    pub const ALL: [Content; 6] = {
        use Content::*;
        [Dated, Banner, DatedBanner, Undated, Repetitive, Constant]
    };
}

#[derive(Clone, Copy, PartialEq)]
enum Compression {
    None,
    Immediate,
    Delayed,
}

pub struct Log {
    pub live: Name,
    pub is_numbered: bool,
    pub is_new_file: bool,
    pub rotation_count: i64,
    rotator: Rotator,
    content: Content,
    olddir: &'static str,
    compression: Compression,
    retention: usize,
}

impl Log {
    pub fn new(
        host: &mut Host,
        live: Name,
        rotator: Rotator,
        content: Content,
        olddir: &'static str,
    ) -> Log {
        let compressions: &[_] = match rotator {
            Rotator::Log4j | Rotator::Docker => &[Compression::None, Compression::Immediate],
            Rotator::Kubelet => &[Compression::Delayed],
            Rotator::Python => &[Compression::None],
            _ => &[
                Compression::None,
                Compression::Immediate,
                Compression::Delayed,
            ],
        };
        let may_be_numbered = rotator.is_logrotate() || rotator == Rotator::Python;
        Log {
            live,
            is_numbered: rotator == Rotator::Docker || (host.random.random() && may_be_numbered),
            is_new_file: true,
            rotation_count: 0,
            rotator,
            content: if rotator.adds_timestamps() {
                Content::Dated
            } else {
                content
            },
            olddir,
            compression: *compressions.choose(&mut host.random).unwrap(),
            retention: [4, 7][host.random.random_range(0..2)],
        }
    }

    /// `time` is in milliseconds since the Unix epoch.
    pub fn create_texts(&self, time: i64, seed: u32) -> Vec<String> {
        let text = match self.content {
            Content::Banner if self.is_new_file => "starting".to_owned(),
            Content::DatedBanner if self.is_new_file => {
                "2023-11-03T10:15:00Z is the date of this release".to_owned()
            }
            Content::Undated => format!("request r{seed:x}"),
            Content::Repetitive => {
                ["GET /health", "GET /health", "GET /"][seed as usize % 3].to_owned()
            }
            Content::Constant => return vec!["started".to_owned(), "failed".to_owned()],
            _ => format!(
                "{} event e{seed:x}",
                jiff::Timestamp::from_second(time / 1000).unwrap()
            ),
        };
        vec![text]
    }

    pub fn write_output(&mut self, host: &mut Host, seed: u32) {
        let texts = self.create_texts(host.time, seed);
        self.is_new_file = false;
        host.append_texts(&self.live, texts);
    }

    /// Oldest first.
    fn list_rotations(&self, host: &Host) -> Vec<Name> {
        let is_rotation = |name: &&Name| {
            name.directory == self.olddir
                && name.log == self.live.log
                && name.suffix < Suffix::Temporary
        };
        host.files.keys().filter(is_rotation).cloned().collect()
    }

    fn shift_rotations(&self, host: &mut Host) {
        for name in self.list_rotations(host) {
            if self.compression == Compression::Delayed && !name.is_compressed {
                host.compress_file(&name, &name, self.rotator.is_logrotate());
            }
        }
        let names = self.list_rotations(host);
        for name in &names[..names.len().saturating_sub(self.retention - 1)] {
            host.remove_file(name);
        }
        for name in self.list_rotations(host) {
            if let Suffix::Number(number) = name.suffix {
                host.rename_file(&name, &name.with_suffix(Suffix::Number(number - 1)));
            }
        }
    }

    pub fn rotate_files(&mut self, host: &mut Host) {
        let (live, rotator) = (self.live.clone(), self.rotator);
        if !host.files.contains_key(&live) {
            return;
        }
        self.rotation_count += 1;
        self.is_new_file = rotator != Rotator::Copy;
        if rotator == Rotator::Winston {
            self.live.log = format!("{}{}", &live.log[..3], self.rotation_count);
            return;
        }
        self.shift_rotations(host);
        let target = Name {
            directory: self.olddir,
            ..live.with_suffix(match self.is_numbered {
                true => Suffix::Number(-1),
                false => Suffix::Date(24 * self.rotation_count),
            })
        };
        let temporary = live.with_suffix(Suffix::Temporary);
        match rotator {
            Rotator::Copy | Rotator::CopyTruncate => host.copy_file(&live, &target, false),
            Rotator::RenameCopy | Rotator::Logback => host.rename_file(&live, &temporary),
            _ => host.rename_file(&live, &target),
        }
        if !matches!(rotator, Rotator::Copy | Rotator::NoCreate) {
            host.write_lines(&live, Vec::new(), true);
            host.finish_step("truncate", &live);
        }
        if !rotator.is_logrotate() || host.random.random_bool(0.3) {
            host.time += host.tick;
            let seed = host.random.random();
            self.write_output(host, seed);
        }
        if rotator == Rotator::Logback {
            return host.compress_file(&temporary, &target, false);
        }
        if rotator == Rotator::RenameCopy {
            host.copy_file(&temporary, &target, false);
            host.remove_file(&temporary);
        }
        if self.compression == Compression::Immediate {
            host.compress_file(&target, &target, rotator.is_logrotate());
        }
    }
}
