//! Collects an *outline*: each event's position, time, level, service and IDs, and nothing about its other values.

use super::{Collector, OutlineFields, Pattern};
use crate::build::padded::Padded;
use crate::build::row::ANONYMOUS_FIELD;
use crate::dictionary::FieldKey;
use crate::words::{WordSet, get_alphabet};
use insitu_formats::Event;
use insitu_formats::scan::is_ascii;

impl Collector {
    /// Call it before the first event.
    pub fn start_outline(&mut self) {
        let [message, service] = [FieldKey::MESSAGE, FieldKey::SERVICE].map(|targets| {
            let key = FieldKey {
                targets,
                ..FieldKey::default()
            };
            self.create_field(key, false)
        });
        // By the presence of a service and of a message. Only the first value of a row can vary.
        self.patterns = vec![Pattern::default(); 4];
        self.outline = Some(OutlineFields { message, service });
        self.add_unknown_words(message, |words| words.extend(WordSet::ANY));
    }

    /// Applies `add` to the words of the message, which is the field `message`, and to those of the anonymous field.
    fn add_unknown_words(&mut self, message: usize, add: impl Fn(&mut WordSet)) {
        for index in [message, ANONYMOUS_FIELD] {
            let id = self.fields[index].text_id as usize;
            add(&mut self.values[id].variables.unindexed);
        }
    }

    /// Returns the row's pattern. `shows_words` says that no escape hides a letter in the bytes of `event`, which are in
    /// `buffer`.
    #[inline]
    pub(super) fn add_outline_values(
        &mut self,
        fields: OutlineFields,
        event: &Event<'_>,
        shows_words: bool,
        buffer: &[u8],
        scratch: &mut Vec<u8>,
    ) -> u32 {
        if let Some(service) = event.service {
            let id = self.add_value(fields.service, Padded::new(service, buffer, scratch), event);
            self.value_ids.push(id);
        }
        if !event.message.is_empty() {
            self.value_ids.push(self.fields[fields.message].text_id);
        }
        self.value_ids.push(self.fields[ANONYMOUS_FIELD].text_id);
        if !shows_words || !is_ascii(event.raw) {
            for field in event.fields.iter().filter(|field| !field.value.is_ascii()) {
                let alphabet = get_alphabet(field.value);
                self.add_unknown_words(fields.message, |words| words.insert(field.value, alphabet));
            }
        }
        2 * u32::from(event.service.is_some()) + u32::from(!event.message.is_empty())
    }
}
