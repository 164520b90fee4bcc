//! Reads the value of one member of a JSON line without parsing the line, for an aggregate by a field that has no column.
//!
//! The row's shape shows that the event has the field once, as a value of its own. If the field's name also occurs just
//! once in the line, as a key of the outermost object, then the value after it is the field's.

use crate::query::plan::decide::Decider;
use crate::query::plan::predicates::is_target;
use insitu_index::dictionary::{Attributes, FieldKey, Shape};
use insitu_query::filter::Target;
use memchr::memmem::Finder;

pub struct MemberReader<'a> {
    decider: &'a Decider<'a>,
    target: &'a Target,
    /// By projection, once it has occurred: the finder of the field's name, if the field is suitable.
    finders: Vec<Option<Option<Finder<'a>>>>,
}

impl<'a> MemberReader<'a> {
    /// `None` unless the selection of `decider` is an aggregate that projects one logged field.
    pub fn new(decider: &'a Decider<'a>, projection_count: usize) -> Option<MemberReader<'a>> {
        let selection = decider.predicates.selection;
        let projection = &selection.projection;
        let [target @ Target::Named(_)] = &projection.targets[..] else {
            return None;
        };
        (projection.aggregate.is_some() && projection.get_width() == 1).then(|| MemberReader {
            decider,
            target,
            finders: vec![None; projection_count],
        })
    }

    /// The field's value in `line`, whose `shape` has the projection `index`. `None` if it takes a parse.
    #[inline]
    pub fn read_value<'b>(
        &mut self,
        shape: &Shape,
        index: usize,
        line: &'b [u8],
    ) -> Option<&'b [u8]> {
        (shape.attributes.has(Attributes::IS_VERBATIM) && line.starts_with(b"{\"")).then_some(())?;
        let find_name = || find_member_name(self.decider, self.target, shape).map(Finder::new);
        let finder = self.finders[index].get_or_insert_with(find_name).as_ref()?;
        find_string_value(finder, line)
    }
}

/// The name of the one field of `shape` that `target` sees, if it is spelled in the line as a JSON key would be.
fn find_member_name<'a>(
    decider: &'a Decider<'a>,
    target: &Target,
    shape: &Shape,
) -> Option<&'a [u8]> {
    let templates = &decider.table.dictionary.templates;
    let fields = shape
        .templates
        .iter()
        .map(|&id| &*templates[id as usize].field);
    let mut fields = fields.filter(|field| is_target(target, field));
    let field = fields.next().filter(|_| fields.next().is_none())?;
    let is_plain = |byte: &u8| byte.is_ascii_alphanumeric() || b"_-".contains(byte);
    let targets = field.targets & !FieldKey::PARTLY_INDEXED;
    (targets == FieldKey::ANY_VALUE | FieldKey::NAMED && field.name.iter().all(is_plain))
        .then_some(&field.name)
}

/// The string after the only occurrence in `line` of the name that `finder` searches for, unless it has an escape.
#[inline]
fn find_string_value<'b>(finder: &Finder<'_>, line: &'b [u8]) -> Option<&'b [u8]> {
    let start = finder.find(line)?;
    let rest = line[start + finder.needle().len()..].strip_prefix(b"\":\"")?;
    let length = memchr::memchr2(b'"', b'\\', rest).filter(|&length| rest[length] == b'"')?;
    let starts_key = matches!(line[..start], [.., previous, b'"'] if previous != b'\\');
    (length > 0 && starts_key && finder.find(rest).is_none())
        .then(|| &rest[..length])
        .filter(|_| !has_open_object(&line[1..start]))
}

/// Whether an object starts in the JSON text `members`, and does not end there.
#[inline]
fn has_open_object(members: &[u8]) -> bool {
    if memchr::memchr(b'{', members).is_none() {
        return false;
    }
    let (mut bytes, mut is_in_string, mut depth) = (members.iter(), false, 0);
    while let Some(byte) = bytes.next() {
        match (byte, is_in_string) {
            (b'"', _) => is_in_string = !is_in_string,
            (b'\\', true) => _ = bytes.next(),
            (b'{', false) => depth += 1,
            (b'}', false) => depth -= 1,
            _ => {}
        }
    }
    depth != 0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_unambiguous_string_is_read() {
        let read = |line: &'static str| find_string_value(&Finder::new("user"), line.as_bytes());
        assert_eq!(read(r#"{"a":1,"user":"ann"}"#), Some(&b"ann"[..]));
        let line = r#"{"a":{"b":"{\""},"user":"ann"}"#;
        assert_eq!(read(line), Some(&b"ann"[..]));
        for line in [
            r#"{"a":"}","db":{"user":"app"}}"#,
            r#"{"a":[{"user":"bo"}]}"#,
            r#"{"a":{"user":"bo"},"user":"ann"}"#,
            r#"{"end_user":"bo"}"#,
            r#"{"user":"a\"n"}"#,
            r#"{"q\"user":"bo"}"#,
            r#"{"user":7}"#,
            r#"{"log":"{\"user\":\"ann\"}"}"#,
            r#"{"user":"ann"#,
        ] {
            assert_eq!(read(line), None, "{line}");
        }
    }
}
