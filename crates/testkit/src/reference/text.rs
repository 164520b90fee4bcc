//! Words, phrases and whole values as regexes over normalized text.

use anyhow::Result;
use insitu_formats::{EnvelopeFormat, Event, LineFormat};
use regex::{Captures, Regex};
use std::sync::LazyLock;
use unicode_normalization::UnicodeNormalization;

/// The scripts in which each character is a word.
const UNSPACED: &str =
    r"\p{scx=Han}\p{scx=Hiragana}\p{scx=Katakana}\p{Hangul}\p{Thai}\p{Lao}\p{Khmer}\p{Myanmar}";

/// A letter or digit that forms one word with the next.
static JOINING: LazyLock<String> =
    LazyLock::new(|| format!(r"[[\p{{Alphabetic}}\p{{N}}]--[{UNSPACED}]]"));
static IS_JOINING: LazyLock<Regex> = LazyLock::new(|| compile_constant(&JOINING));
static COLOR: LazyLock<Regex> = LazyLock::new(|| compile_constant(r"\x1b\[[0-9;]*m"));
static ESCAPE: LazyLock<Regex> =
    LazyLock::new(|| compile_constant(r#"\\(["\\/nrt]|u[0-9a-fA-F]{4})"#));

pub(super) fn compile_constant(pattern: &str) -> Regex {
    Regex::new(pattern).expect("a valid regex")
}

fn normalize_text(text: &str) -> String {
    text.nfc().collect::<String>().replace(['İ', 'ı'], "i")
}

/// A value as written in a query.
pub struct Operand {
    pub text: String,
    pub is_quoted: bool,
}

impl Operand {
    pub fn has_wildcard(&self) -> bool {
        !self.is_quoted && self.text.contains('*')
    }

    fn to_regex_source(&self) -> String {
        let escaped = regex::escape(&normalize_text(&self.text));
        if self.is_quoted {
            escaped
        } else {
            escaped.replace(r"\*", ".*")
        }
    }

    fn compile(&self, pattern: &str) -> Result<TextTest> {
        Ok(TextTest {
            tries_latin1: !self.text.is_ascii()
                && self.text.contains(|c: char| c.is_ascii_alphanumeric()),
            ..TextTest::new(pattern)?
        })
    }

    pub fn compile_phrase(&self) -> Result<TextTest> {
        let get_boundary = |edge: Option<char>, anchor: &str| match edge {
            Some(character) if IS_JOINING.is_match(&character.to_string()) => {
                format!("(?:{anchor}|[^{}])", *JOINING)
            }
            _ => String::new(),
        };
        let text = normalize_text(&self.text);
        let start = get_boundary(text.chars().next(), "^");
        let end = get_boundary(text.chars().last(), "$");
        self.compile(&format!("{start}(?is:{}){end}", self.to_regex_source()))
    }

    pub fn compile_equality(&self) -> Result<TextTest> {
        self.compile(&format!("(?is)^{}$", self.to_regex_source()))
    }
}

#[derive(Clone, Debug)]
pub struct TextTest {
    regex: Regex,
    tries_latin1: bool,
}

impl TextTest {
    pub fn new(pattern: &str) -> Result<TextTest> {
        Ok(TextTest {
            regex: Regex::new(pattern)?,
            tries_latin1: false,
        })
    }

    /// An invalid byte of `value` is no letter, unless the test also reads the value as Latin-1.
    pub fn passes(&self, value: &[u8]) -> bool {
        match str::from_utf8(value) {
            Ok(text) if text.is_ascii() => self.regex.is_match(text),
            Ok(text) => self.regex.is_match(&normalize_text(text)),
            Err(_) => {
                let latin1: String = value.iter().copied().map(char::from).collect();
                self.regex
                    .is_match(&normalize_text(&String::from_utf8_lossy(value)))
                    || self.tries_latin1 && self.regex.is_match(&latin1)
            }
        }
    }
}

/// The bytes of `event` without a final CR, and what a user sees of them if that differs.
pub fn list_line_texts(event: &Event<'_>) -> Vec<Vec<u8>> {
    let raw = event.raw.strip_suffix(b"\r").unwrap_or(event.raw);
    let mut texts = vec![raw.to_vec()];
    if raw.contains(&0x1b) || raw.contains(&b'\\') {
        let has_escapes = event.envelope == Some(EnvelopeFormat::Docker)
            || matches!(
                event.format,
                LineFormat::Json | LineFormat::Logfmt | LineFormat::Otlp
            );
        let decode = |captures: &Captures<'_>| {
            serde_json::from_str(&format!("\"{}\"", &captures[0]))
                .unwrap_or_else(|_| captures[0].to_owned())
        };
        let text = String::from_utf8_lossy(raw);
        let text = if has_escapes {
            ESCAPE.replace_all(&text, decode)
        } else {
            text.clone()
        };
        texts.push(COLOR.replace_all(&text, "").as_bytes().to_vec());
    }
    texts
}
