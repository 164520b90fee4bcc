//! Expands text with `{placeholder}`s.
//!
//! `{N}` is a uniform number from 1 to N, and `{~N}` a log-uniform one. A named placeholder is a function of
//! the line, the request, the user or the replica, so that related lines agree.

use super::vocabulary::{
    ARGUMENTS, CACHE_RESULTS, CAMPAIGNS, CLASS_SUFFIXES, COUNTRIES, ENDPOINTS, ERRORS, FLAGS,
    HTTP_STATUSES, METHODS, MODIFIERS, NOUNS, PLANS, REFERRERS, SQL_STATEMENTS, SYLLABLES,
    USER_AGENTS, VERBS, ZONES,
};
use crate::random::{mix_hash, scale_to_range};
use crate::render::encode_hex;
use crate::request::Attribute;
use crate::values::append_number;
use crate::{Event, Fleet};

/// The statement templates that a service has in every release.
const STABLE_TEMPLATE_COUNT: u64 = 4_000;
/// Each release brings this many templates, which last for `RELEASE_LIFETIME` releases.
const TEMPLATES_PER_RELEASE: u64 = 50;
const RELEASE_LIFETIME: u64 = 6;
const RELEASE_INTERVAL_SECONDS: u64 = 600;
const SESSION_SECONDS: u64 = 1_800;
const NAME_COUNT: u64 = 30_000;
const ALPHANUMERICS: &[u8; 62] = b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";

/// Appends the expansion of `pattern` for `event`. `line_hash` is distinct for each value of each line.
pub fn append_pattern(
    fleet: &Fleet,
    event: &Event,
    pattern: &str,
    line_hash: u64,
    output: &mut Vec<u8>,
) {
    Expander {
        fleet,
        event,
        output,
    }
    .append_expansion(pattern, line_hash);
}

/// A number from 1 to `bound` whose bit length is uniform, which approximates a Zipf distribution.
fn scale_to_log_range(hash: u64, bound: u64) -> u64 {
    let start = 1 << scale_to_range(hash, u64::from(bound.ilog2()) + 1);
    // Numbers above `bound` wrap around, so that the few of the last bit length are not the most frequent.
    1 + (start + scale_to_range(hash << 16, start) - 1) % bound
}

/// Earlier entries of `choices` are more frequent.
fn choose_entry<T: Copy>(choices: &[T], hash: u64) -> T {
    choices[scale_to_log_range(hash, choices.len() as u64) as usize - 1]
}

struct Expander<'a> {
    fleet: &'a Fleet,
    event: &'a Event,
    output: &'a mut Vec<u8>,
}

impl Expander<'_> {
    fn append_expansion(&mut self, mut pattern: &str, mut hash: u64) {
        while let Some(start) = pattern.bytes().position(|byte| byte == b'{') {
            self.append_text(&pattern[..start]);
            let rest = &pattern[start + 1..];
            let length = rest.bytes().position(|byte| byte == b'}');
            let length = length.expect("every placeholder is closed");
            hash = mix_hash(hash, 0);
            self.append_placeholder(&rest[..length], mix_hash(hash, 1));
            pattern = &rest[length + 1..];
        }
        self.append_text(pattern);
    }

    fn append_placeholder(&mut self, placeholder: &str, hash: u64) {
        let request = &self.event.request;
        let user = request.get_user();
        let second = request.second as u64;
        let draw_for_user = |salt| mix_hash(mix_hash(self.fleet.config.seed, user), salt);
        let draw_for_request = |salt| mix_hash(request.draw(Attribute::Content), salt);
        let draw_for_replica = |salt| mix_hash(u64::from(self.event.stream), salt);
        match placeholder {
            "noun" => self.append_choice(&NOUNS, hash),
            "verb" => self.append_choice(&VERBS, hash),
            "modifier" => self.append_choice(&MODIFIERS, hash),
            "campaign" => self.append_choice(&CAMPAIGNS, hash),
            "cache" => self.append_choice(&CACHE_RESULTS, hash),
            "flag" => self.append_choice(&FLAGS, hash),
            "http_status" => self.append_choice(&HTTP_STATUSES, hash),
            "error" => self.append_choice(&ERRORS, hash),
            "sql" => self.append_choice(&SQL_STATEMENTS, hash),
            "name" => self.append_name(mix_hash(0, scale_to_log_range(hash, NAME_COUNT))),
            "class" => self.append_class(hash),
            "statement" => self.append_statement(hash),
            "decimal" => {
                let micros = 50 + scale_to_log_range(hash, 400_000);
                append_number(micros / 1_000, self.output);
                self.append_text(".");
                self.append_text(&itoa::Buffer::new().format(1_000 + micros % 1_000)[1..]);
            }
            "hex" => self.output.extend_from_slice(&encode_hex(hash)[..8]),
            "token" => self.append_token(hash, 12),
            "uuid" => self.append_uuid(hash),
            "server_ip" => self.append_expansion("10.{~40}.{~250}.{250}", hash),

            "request_uuid" => self.append_uuid(draw_for_request(0)),
            "shipment_id" => {
                self.append_text("shp_");
                self.append_token(draw_for_request(1), 14);
            }
            "method" => self.append_choice(&METHODS, draw_for_request(2)),
            "referrer" => self.append_choice(&REFERRERS, draw_for_request(3)),
            "endpoint" => self.append_text(choose_entry(&ENDPOINTS, draw_for_request(4)).0),
            "url" => {
                let endpoint_hash = draw_for_request(4);
                self.append_expansion(choose_entry(&ENDPOINTS, endpoint_hash).1, endpoint_hash);
            }

            "user_id" => append_number(user, self.output),
            "client_ip" => self.append_expansion("{223}.{254}.{254}.{254}", draw_for_user(0)),
            "email" => self.append_expansion("{name}.{name}{99}@example.com", draw_for_user(1)),
            "user_agent" => self.append_choice(&USER_AGENTS, draw_for_user(2)),
            "plan" => self.append_choice(&PLANS, draw_for_user(3)),
            "country" => self.append_choice(&COUNTRIES, draw_for_user(4)),
            "session_id" => {
                self.append_uuid(mix_hash(
                    draw_for_user(5),
                    (second + user) / SESSION_SECONDS,
                ));
            }

            "zone" => self.append_choice(&ZONES, draw_for_replica(0)),
            "pod" => {
                self.append_text(self.fleet.get_stream(self.event).service);
                self.append_expansion("-7c9d5b8f6-{hex}", draw_for_replica(1 + hash % 4));
            }
            "git_sha" => self.append_expansion("{hex}", second / RELEASE_INTERVAL_SECONDS),

            _ => {
                let parse_bound = |digits: &str| digits.parse().expect("the placeholder is known");
                let number = match placeholder.strip_prefix('~') {
                    Some(digits) => scale_to_log_range(hash, parse_bound(digits)),
                    None => 1 + scale_to_range(hash, parse_bound(placeholder)),
                };
                append_number(number, self.output);
            }
        }
    }

    fn append_text(&mut self, text: &str) {
        self.output.extend_from_slice(text.as_bytes());
    }

    fn append_choice(&mut self, patterns: &[&str], hash: u64) {
        self.append_expansion(choose_entry(patterns, hash), hash);
    }

    fn append_name(&mut self, hash: u64) {
        for index in 0..2 + hash % 3 {
            self.append_text(SYLLABLES[(hash >> (8 + 5 * index)) as usize % SYLLABLES.len()]);
        }
    }

    /// Such as `PalletLeaseResolver`.
    fn append_class(&mut self, hash: u64) {
        for shift in [0, 8] {
            let start = self.output.len();
            self.append_text(NOUNS[(hash >> shift) as usize % NOUNS.len()]);
            self.output[start].make_ascii_uppercase();
        }
        self.append_choice(&CLASS_SUFFIXES, hash);
    }

    fn append_token(&mut self, hash: u64, length: usize) {
        let bytes = (0..).flat_map(|salt| mix_hash(hash, salt).to_le_bytes());
        let characters = bytes.map(|byte| ALPHANUMERICS[usize::from(byte) % ALPHANUMERICS.len()]);
        self.output.extend(characters.take(length));
    }

    fn append_uuid(&mut self, hash: u64) {
        let high = encode_hex(mix_hash(hash, 0));
        let low = encode_hex(mix_hash(hash, 1));
        let parts: [&[u8]; 9] = [
            &high[..8],
            b"-",
            &high[8..12],
            b"-4",
            &high[13..],
            b"-a",
            &low[1..4],
            b"-",
            &low[4..],
        ];
        for part in parts {
            self.output.extend_from_slice(part);
        }
    }

    /// A message of application code. One in 100 reports an error, and 10 have a template of a recent release.
    fn append_statement(&mut self, hash: u64) {
        let template_number = match mix_hash(hash, 2) % 100 {
            0 => return self.append_expansion("ignored a failure of {class}: {error}", hash),
            1..=10 => {
                let release = self.event.request.second as u64 / RELEASE_INTERVAL_SECONDS;
                STABLE_TEMPLATE_COUNT + (release + RELEASE_LIFETIME) * TEMPLATES_PER_RELEASE
                    - scale_to_log_range(hash, RELEASE_LIFETIME * TEMPLATES_PER_RELEASE)
                    + 1
            }
            _ => scale_to_log_range(hash, STABLE_TEMPLATE_COUNT),
        };
        let service = self.fleet.get_stream(self.event).service;
        let service_key = service.bytes().fold(self.fleet.config.seed, |key, byte| {
            mix_hash(key, byte.into())
        });
        let template_key = mix_hash(service_key, template_number);
        self.append_class(template_key);
        self.append_text(":");
        for position in 0..4 + (template_key >> 16) % 10 {
            let word_key = mix_hash(template_key, position);
            self.append_text(" ");
            match word_key % 10 {
                0..=2 => self.append_text(choose_entry(&NOUNS, word_key)),
                3..=4 => self.append_text(choose_entry(&VERBS, word_key)),
                5..=7 => self.append_text(choose_entry(&MODIFIERS, word_key)),
                _ => {
                    let argument = choose_entry(&ARGUMENTS, word_key);
                    self.append_expansion(argument, mix_hash(!hash, position));
                }
            }
        }
    }
}
