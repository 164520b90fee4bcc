//! Locates values in a printed list of records, such as `items=[Item(sku=a), Item(sku=b)]`.

const MAX_DEPTH: usize = 64;

/// The offsets of the opening brackets of a list and of one of its records.
pub(super) type RecordPosition = [usize; 2];

/// The innermost listed record around each of the ascending `offsets` of `text`. `None` if the brackets or the double
/// quotes of `text` are unbalanced.
pub(super) fn locate_records(
    text: &[u8],
    offsets: &[usize],
) -> Option<Vec<Option<RecordPosition>>> {
    let mut positions = Vec::new();
    // The offset of each open bracket, and the record that its content is in.
    let mut open_brackets: Vec<(usize, Option<RecordPosition>)> = Vec::new();
    let (mut is_quoted, mut is_escaped) = (false, false);
    for (offset, &byte) in text.iter().enumerate() {
        let enclosing = open_brackets.last().copied();
        let record = enclosing.and_then(|(_, record)| record);
        while offsets.get(positions.len()) == Some(&offset) {
            positions.push(record);
        }
        match (enclosing.map(|(start, _)| (start, text[start])), byte) {
            _ if std::mem::take(&mut is_escaped) => {}
            (_, b'"') => is_quoted = !is_quoted,
            _ if is_quoted => is_escaped = byte == b'\\',
            _ if open_brackets.len() > MAX_DEPTH => return None,
            (Some((list, b'[')), b'(' | b'[' | b'{') => {
                open_brackets.push((offset, Some([list, offset])))
            }
            // Java prints a map as `name={key=Record(…)}`.
            (Some((map, b'{')), b'(' | b'[' | b'{')
                if record.is_none()
                    && text[..map].ends_with(b"=")
                    && text[offset - 1].is_ascii_alphanumeric() =>
            {
                open_brackets.push((offset, Some([map, offset])))
            }
            (_, b'(' | b'[' | b'{') => open_brackets.push((offset, record)),
            (Some((_, b'(')), b')') | (Some((_, b'[')), b']') | (Some((_, b'{')), b'}') => {
                open_brackets.pop();
            }
            (_, b')' | b']' | b'}') => return None,
            _ => {}
        }
    }
    (open_brackets.is_empty() && !is_quoted && positions.len() == offsets.len())
        .then_some(positions)
}
