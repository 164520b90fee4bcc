//! Any edit of a journal file decodes to lines of JSON, any range of them is the same, and the parser's invariants hold on them.
#![no_main]

#[path = "../../crates/formats/tests/formats/invariants.rs"]
mod invariants;

use insitu_formats::{Format, FormatConfig};
use insitu_journal::{EntryTable, Header, ReadAt, TextReader};
use std::io::Read;
use std::sync::{Arc, LazyLock};

const HEADER_BYTES: usize = 272;
const SAMPLES: [&[u8]; 3] = [
    include_bytes!("../../crates/journal/tests/decoder/files/xz.journal.zst"),
    include_bytes!("../../crates/journal/tests/decoder/files/lz4.journal.zst"),
    include_bytes!("../../crates/journal/tests/decoder/files/zstd.journal.zst"),
];

/// A file without the hash tables after its header, which the decoder does not read, and without its padding.
#[derive(Clone)]
struct SparseFile {
    bytes: Vec<u8>,
    hole_length: u64,
}

impl ReadAt for SparseFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> std::io::Result<usize> {
        let (header, objects) = self.bytes.split_at(HEADER_BYTES);
        let start = HEADER_BYTES as u64 + self.hole_length;
        let length = (start + objects.len() as u64).saturating_sub(offset);
        let length = buffer.len().min(length as usize);
        let (first, rest) =
            buffer[..length].split_at_mut(length.min(start.saturating_sub(offset) as usize));
        first.fill(0);
        header
            .get(offset as usize..)
            .unwrap_or_default()
            .read(first)?;
        objects
            .get(offset.saturating_sub(start) as usize..)
            .unwrap_or_default()
            .read(rest)?;
        Ok(length)
    }
}

static FILES: LazyLock<[SparseFile; 3]> = LazyLock::new(|| {
    SAMPLES.map(|sample| {
        let mut bytes = zstd::decode_all(sample).unwrap();
        bytes.truncate(bytes.iter().rposition(|&byte| byte != 0).unwrap() + 8);
        let start = bytes.windows(9).position(|it| it == b"_BOOT_ID=").unwrap() - 72;
        let hole_length = bytes.drain(HEADER_BYTES..start).count() as u64;
        SparseFile { bytes, hole_length }
    })
});

// Each edit is an index and the bytes to write there.
libfuzzer_sys::fuzz_target!(|input: (u8, u16, Vec<(u16, Vec<u8>)>)| {
    let (sample_index, read_offset, edits) = input;
    let mut file = FILES[usize::from(sample_index) % FILES.len()].clone();
    for (index, bytes) in edits {
        let index = usize::from(index) % file.bytes.len();
        (file.bytes[index..].iter_mut().zip(bytes)).for_each(|(target, byte)| *target = byte);
    }
    let Ok(header) = Header::read(&file) else {
        return;
    };
    let mut table = EntryTable::new(header);
    (table.extend(&file, header, |_, _| Default::default(), || ())).unwrap();
    let mut text = vec![0; table.get_text_length() as usize];
    let has_loss = !table.get_losses().is_empty();
    let mut reader = TextReader::new(Arc::new(table));
    assert_eq!(reader.read_at(&file, 0, &mut text).unwrap(), text.len());
    let lines = str::from_utf8(&text).unwrap().lines();
    let values = lines.map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
    assert!(values.count() as u64 == header.entry_count || has_loss);

    let (offset, mut part) = (text.len().min(read_offset.into()), [0; 700]);
    let length = reader.read_at(&file, offset as u64, &mut part).unwrap();
    assert_eq!(
        part[..length],
        text[offset..text.len().min(offset + part.len())]
    );
    if read_offset % 64 == 63 {
        let format = Format::new(&FormatConfig::default())
            .unwrap()
            .for_file(&text);
        invariants::check_invariants(&format, 0, &text, offset);
    }
});
