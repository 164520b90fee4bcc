//! Finds IPv4 addresses in text. Their four numbers are too common for the word directory, so it has each address
//! as one token.

use std::ops::Range;

const MAX_NUMBER_LENGTH: usize = 3;
const MIN_ADDRESS_LENGTH: usize = "0.0.0.0".len();

/// The range of each sequence of four words of up to three digits that are joined by dots. Ranges may overlap.
#[inline]
pub fn find_addresses(text: &[u8]) -> impl Iterator<Item = Range<usize>> {
    // The first dot of an address has at least 5 bytes after it.
    let searched_length = (text.len() + 2).saturating_sub(MIN_ADDRESS_LENGTH);
    memchr::memchr_iter(b'.', &text[..searched_length]).filter_map(|dot| parse_address(text, dot))
}

/// The address that has its first dot at the index `dot` of `text`.
#[inline]
fn parse_address(text: &[u8], dot: usize) -> Option<Range<usize>> {
    let mut end = dot;
    for _ in 0..3 {
        end += 1 + get_number_length(text[end..].strip_prefix(b".")?.iter())?;
    }
    Some(dot - get_number_length(text[..dot].iter().rev())?..end)
}

/// The length of the word at the start of `bytes`, if it is a number of up to [`MAX_NUMBER_LENGTH`] digits.
#[inline]
fn get_number_length<'a>(bytes: impl Iterator<Item = &'a u8>) -> Option<usize> {
    bytes
        .take_while(|byte| byte.is_ascii_alphanumeric())
        .try_fold(0, |length, byte| {
            (byte.is_ascii_digit() && length < MAX_NUMBER_LENGTH).then_some(length + 1)
        })
        .filter(|&length| length > 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_each_sequence_of_four_short_numbers() {
        let list_addresses = |text: &'static str| -> Vec<&str> {
            find_addresses(text.as_bytes())
                .map(|range| &text[range])
                .collect()
        };
        assert_eq!(list_addresses("1.2.3.4"), ["1.2.3.4"]);
        assert_eq!(
            list_addresses("to 10.0.255.7:80, 9.1.2.3.4."),
            ["10.0.255.7", "9.1.2.3", "1.2.3.4"]
        );
        assert!(list_addresses("v1.2.3.4 1.2.3.4a 32.0.1700.107 1..2.3.4 1.2.3.").is_empty());
    }
}
