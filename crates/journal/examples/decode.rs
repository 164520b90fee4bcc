//! Prints the text of journal files, and their losses on stderr: `decode [--measure] FILE…`. With `--measure`, it only builds
//! their tables, which decodes each entry once.

use insitu_journal::{EntryTable, Header, TextReader};
use std::io::Write;
use std::sync::Arc;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut paths = std::env::args().skip(1).peekable();
    let prints_text = paths.next_if_eq("--measure").is_none();
    let mut buffer = vec![0; 256 << 10];
    for path in paths {
        let file = std::fs::File::open(&path)?;
        let header = Header::read(&file)?;
        let mut table = EntryTable::new(header);
        table.extend(&file, header, |_, _| Default::default(), || ())?;
        for loss in table.get_losses() {
            eprintln!("{path}: {loss:?}");
        }
        let (mut reader, mut offset) = (TextReader::new(Arc::new(table)), 0);
        while prints_text && let length @ 1.. = reader.read_at(&file, offset, &mut buffer)? {
            std::io::stdout().write_all(&buffer[..length])?;
            offset += length as u64;
        }
    }
    Ok(())
}
