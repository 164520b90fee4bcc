//! Converts logs to the flat NDJSON that the peers load, as a log shipper would.

use anyhow::{Context, Result};
use insitu_formats::{Event, EventReader, Format, FormatConfig, ReadState, Role};
use rayon::prelude::*;
use serde_json::{Map, Value};
use std::fs::File;
use std::io::{BufWriter, Read, Write};
use std::ops::ControlFlow;
use std::path::Path;

const CHUNK_BYTES: u64 = 4 << 20;

/// Writes one file to `record_directory` for each plain file `NODE/SERVICE.log*` of `log_directory`.
pub fn write_records(log_directory: &Path, record_directory: &Path) -> Result<()> {
    std::fs::create_dir_all(record_directory)?;
    let entries = walkdir::WalkDir::new(log_directory)
        .min_depth(2)
        .max_depth(2);
    let entries: Vec<_> = entries.into_iter().collect::<Result<_, _>>()?;
    entries.par_iter().with_max_len(1).try_for_each(|entry| {
        let path = entry.path();
        let file_name = entry.file_name().to_string_lossy();
        let Some((service, _)) = file_name.split_once(".log") else {
            return Ok(());
        };
        anyhow::ensure!(
            !file_name.ends_with(".gz"),
            "{} is compressed, but the peers load only plain logs",
            path.display()
        );
        let node = path.parent().and_then(Path::file_name).unwrap_or_default();
        let node = node.to_string_lossy();
        let output = File::create(record_directory.join(format!("{node}-{file_name}.json")))?;
        convert_log(
            File::open(path)?,
            &node,
            service,
            BufWriter::with_capacity(1 << 20, output),
        )
        .with_context(|| format!("cannot convert {}", path.display()))
    })
}

fn convert_log(
    mut log: impl Read,
    node: &str,
    service: &str,
    mut output: impl Write,
) -> Result<()> {
    let mut bytes = Vec::new();
    let mut is_end = log.by_ref().take(CHUNK_BYTES).read_to_end(&mut bytes)? == 0;
    let format = Format::new(&FormatConfig::default())?.for_file(&bytes);
    let mut reader = EventReader::new(format, 0, ReadState::default());
    loop {
        let mut records = Vec::new();
        let consumed_count = reader.read(&bytes, is_end, |event| {
            records.push(create_record(event, node, service));
            ControlFlow::Continue(())
        });
        for record in records {
            serde_json::to_writer(&mut output, &record)?;
            writeln!(output)?;
        }
        if is_end {
            return Ok(output.flush()?);
        }
        bytes.drain(..consumed_count);
        is_end = log.by_ref().take(CHUNK_BYTES).read_to_end(&mut bytes)? == 0;
    }
}

/// `time` is in microseconds since the Unix epoch. All other values are strings.
fn create_record(event: &Event, node: &str, service: &str) -> Map<String, Value> {
    let decode = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
    let mut record: Map<String, Value> = event
        .fields()
        .filter(|field| field.role == Role::Other && !field.name.is_empty())
        .map(|field| (decode(field.name), decode(field.value).into()))
        .collect();
    let canonical_fields = [
        ("node", Some(node.to_owned())),
        (
            "service",
            Some(event.service.map_or_else(|| service.to_owned(), decode)),
        ),
        (
            "level",
            event.level.map(|level| format!("{level:?}").to_lowercase()),
        ),
        ("message", Some(decode(event.message))),
        ("trace_id", event.trace_id.map(decode)),
        ("span_id", event.span_id.map(decode)),
        ("parent_span_id", event.parent_span_id.map(decode)),
    ];
    for (name, value) in canonical_fields {
        record.extend(value.map(|value| (name.to_owned(), value.into())));
    }
    record.insert("time".to_owned(), event.time.into());
    record
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn event_that_crosses_a_chunk_is_one_record() {
        let event = "2027-01-15T08:00:00.250Z ERROR [main] app.Handler - failed status=503\n\tat app.Handler.run(Handler.java:7)\n";
        let event_count = 2 * CHUNK_BYTES as usize / event.len();
        let mut output = Vec::new();
        convert_log(
            event.repeat(event_count).as_bytes(),
            "web-1",
            "web",
            &mut output,
        )
        .unwrap();
        let records = Vec::from_iter(str::from_utf8(&output).unwrap().lines());
        assert_eq!(records.len(), event_count);
        assert!(records.iter().all(|record| *record == records[0]));
        let record: Value = serde_json::from_str(records[0]).unwrap();
        assert_eq!(record["time"], 1_800_000_000_250_000_i64);
        assert_eq!(
            [&record["service"], &record["level"], &record["status"]],
            ["web", "error", "503"]
        );
    }
}
