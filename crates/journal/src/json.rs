//! Writes values as <https://systemd.io/JOURNAL_EXPORT_FORMATS/#journal-json-format> specifies.

const HEX_DIGITS: &[u8; 16] = b"0123456789abcdef";

/// Whether journalctl accepts `character` in a string.
fn is_printable(character: char) -> bool {
    let code = u32::from(character);
    let is_noncharacter = (0xfdd0..=0xfdef).contains(&code) || code & 0xfffe == 0xfffe;
    matches!(character, '\t' | '\n') || !(character.is_control() || is_noncharacter)
}

/// Whether `bytes` are printable ASCII that needs no escape. Without an early exit, the loop is vectorized.
#[inline]
pub(crate) fn is_plain_text(bytes: &[u8]) -> bool {
    let is_plain = |byte: u8| (b' '..=b'~').contains(&byte) & (byte != b'"') & (byte != b'\\');
    bytes.iter().fold(true, |all, &byte| all & is_plain(byte))
}

/// Writes a string if `value` is printable UTF-8, and otherwise an array of its bytes.
#[inline]
pub(crate) fn write_value(output: &mut Vec<u8>, value: &[u8]) {
    let is_ascii = |byte: u8| (b' '..=b'~').contains(&byte) | (byte == b'\t') | (byte == b'\n');
    if is_plain_text(value) {
        output.push(b'"');
        output.extend_from_slice(value);
        output.push(b'"');
    } else if value.iter().fold(true, |all, &byte| all & is_ascii(byte))
        || str::from_utf8(value).is_ok_and(|text| text.chars().all(is_printable))
    {
        write_escaped_string(output, value);
    } else {
        for (index, &byte) in value.iter().enumerate() {
            output.push(if index == 0 { b'[' } else { b',' });
            write_decimal(output, byte.into());
        }
        output.push(b']');
    }
}

fn write_escaped_string(output: &mut Vec<u8>, value: &[u8]) {
    let start = output.len() + 1;
    output.resize(start + 2 * value.len() + 1, b'"');
    let mut end = start;
    // The escaped bytes are too frequent in JSON messages for a search to pay.
    for &byte in value {
        let letter = match byte {
            b'\n' => b'n',
            b'\t' => b't',
            _ => byte,
        };
        output[end] = b'\\';
        end += usize::from(matches!(byte, b'"' | b'\\' | b'\n' | b'\t'));
        output[end] = letter;
        end += 1;
    }
    output[end] = b'"';
    output.truncate(end + 1);
}

#[inline]
pub(crate) fn write_decimal(output: &mut Vec<u8>, number: u64) {
    output.extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
}

/// Without leading zeros.
#[inline]
pub(crate) fn write_hex(output: &mut Vec<u8>, number: u64) {
    let digits: [u8; 16] =
        std::array::from_fn(|index| HEX_DIGITS[(number >> (60 - 4 * index)) as usize & 15]);
    output.extend_from_slice(&digits[(number | 1).leading_zeros() as usize / 4..]);
}

/// The 32 hex digits of a 128-bit ID.
#[inline]
pub(crate) fn format_id(id: [u8; 16]) -> [u8; 32] {
    std::array::from_fn(|index| HEX_DIGITS[usize::from(id[index / 2] >> (4 - index % 2 * 4)) & 15])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_printable_utf8_is_a_string() {
        for (value, expected) in [
            (&b""[..], r#""""#),
            (b"a \"b\"\t\\\n", r#""a \"b\"\t\\\n""#),
            ("é/\u{2028}".as_bytes(), "\"é/\u{2028}\""),
            (b"a\r", "[97,13]"),
            (b"\x7f", "[127]"),
            (b"\xff", "[255]"),
            ("\u{85}".as_bytes(), "[194,133]"),
            ("\u{fffe}".as_bytes(), "[239,191,190]"),
        ] {
            let mut output = Vec::new();
            write_value(&mut output, value);
            assert_eq!(String::from_utf8(output).unwrap(), expected);
        }
    }
}
