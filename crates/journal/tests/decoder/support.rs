//! Decodes whole files.

use insitu_journal::{EntryTable, Header, JournalError, ReadAt, TextReader};
use std::sync::Arc;

pub const SAMPLE_NAMES: [&str; 3] = ["xz", "lz4", "zstd"];

/// A file that `files/generate` has written.
pub fn read_sample(name: &str) -> Vec<u8> {
    let directory = env!("CARGO_MANIFEST_DIR");
    let path = format!("{directory}/tests/decoder/files/{name}.journal.zst");
    zstd::decode_all(std::fs::File::open(path).unwrap()).unwrap()
}

pub fn build_table(file: &dyn ReadAt) -> Result<EntryTable, JournalError> {
    let header = Header::read(file)?;
    let mut table = EntryTable::new(header);
    table.extend(file, header, |_, _| Default::default(), || ())?;
    Ok(table)
}

pub fn read_text(file: &dyn ReadAt, table: &EntryTable) -> String {
    let mut text = vec![0; table.get_text_length() as usize + 1];
    let mut reader = TextReader::new(Arc::new(table.clone()));
    let length = reader.read_at(file, 0, &mut text).unwrap();
    text.truncate(length);
    assert_eq!(length as u64, table.get_text_length());
    String::from_utf8(text).unwrap()
}
