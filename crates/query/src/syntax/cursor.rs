//! A position in the query text, and the tokens that filters and patterns share.

use super::{MAX_DEPTH, MAX_QUERY_BYTES, SyntaxError};

pub(super) type Parsed<T> = Result<T, SyntaxError>;

/// Between calls, the position is never at white space.
#[derive(Clone, Copy)]
pub(super) struct Cursor<'a> {
    pub text: &'a str,
    pub position: usize,
    pub regex_count: usize,
    depth: usize,
}

/// The characters that open a string. All but the first are what editors and chat programs replace it by.
pub(super) const QUOTES: [char; 5] = ['"', '“', '”', '„', '«'];
const TYPOGRAPHIC_CLOSING_QUOTES: [char; 3] = ['”', '“', '»'];
const SINGLE_QUOTES: [char; 4] = ['\'', '‘', '’', '‚'];

/// Whether `character` ends unquoted text.
pub(super) fn is_delimiter(character: char) -> bool {
    character.is_whitespace() || "(){}".contains(character)
}

impl<'a> Cursor<'a> {
    pub fn new(text: &'a str) -> Parsed<Cursor<'a>> {
        if text.len() > MAX_QUERY_BYTES {
            let message = format!(
                "the query has {} bytes, and the limit is {MAX_QUERY_BYTES}",
                text.len()
            );
            return Err(SyntaxError::new(MAX_QUERY_BYTES, message));
        }
        let mut cursor = Cursor {
            text,
            position: 0,
            regex_count: 0,
            depth: 0,
        };
        cursor.advance(0);
        Ok(cursor)
    }

    pub fn get_rest(&self) -> &'a str {
        &self.text[self.position..]
    }

    /// Skips `length` bytes and the white space after them.
    pub fn advance(&mut self, length: usize) {
        self.position = self.text.len() - self.get_rest()[length..].trim_start().len();
    }

    /// One bracket, or the text up to the next delimiter. Empty at the end of the query.
    pub fn peek_token(&self) -> &'a str {
        let rest = self.get_rest();
        &rest[..rest
            .find(is_delimiter)
            .map_or(rest.len(), |length| length.max(1))]
    }

    /// The next token, without a `>` that follows it in a pattern.
    pub fn peek_operand(&self) -> &'a str {
        self.peek_token().split('>').next().unwrap_or_default()
    }

    /// Whether the next token is one of `tokens`, ignoring letter case.
    pub fn is_at(&self, tokens: &[&str]) -> bool {
        // A list without spaces is one long token, so this must not search for its end.
        tokens.iter().any(|token| {
            let Some((next, tail)) = self.get_rest().split_at_checked(token.len()) else {
                return false;
            };
            next.eq_ignore_ascii_case(token)
                && (tail.is_empty()
                    || next.starts_with(is_delimiter)
                    || !next.is_empty() && tail.starts_with(is_delimiter))
        })
    }

    /// Skips the next token if it is `token`.
    pub fn accept(&mut self, token: &str) -> bool {
        let is_next = self.is_at(&[token]);
        if is_next {
            self.advance(token.len());
        }
        is_next
    }

    /// Skips `prefix` if an operand touches it, as in `-word` or `!(a or b)`. `-5`, `-.5` and `--force` are text.
    pub fn accept_prefix(&mut self, prefix: char) -> bool {
        let starts_operand = |character: char| {
            character.is_alphabetic()
                || "(_@*~".contains(character)
                || QUOTES.contains(&character)
                || SINGLE_QUOTES.contains(&character)
                || prefix == '!' && character.is_numeric()
        };
        let operand = self.get_rest().strip_prefix(prefix);
        // A name or a path may start with punctuation, as `.path`, `$ref` and `/health` do.
        let operand = operand.map(|text| text.trim_start_matches(['.', '$', '/']));
        let is_next = operand.is_some_and(|operand| operand.starts_with(starts_operand));
        if is_next {
            self.advance(prefix.len_utf8());
        }
        is_next
    }

    /// Whether the next character is the comma between two members of pasted JSON, as in `"a":1,"b":2`.
    fn is_at_member_comma(&self) -> bool {
        let name = self.get_rest().strip_prefix(',').map(str::trim_start);
        let tail = name.and_then(|name| name.strip_prefix(QUOTES)?.split_once(QUOTES));
        tail.is_some_and(|(_, tail)| tail.starts_with(':'))
    }

    pub fn accept_member_comma(&mut self) -> bool {
        let is_next = self.is_at_member_comma();
        if is_next {
            self.advance(1);
        }
        is_next
    }

    pub fn expect(&mut self, token: &str, expected: &str) -> Parsed<()> {
        if self.accept(token) {
            Ok(())
        } else {
            Err(self.fail_expecting(expected))
        }
    }

    pub fn expect_end(&self, expected: &str) -> Parsed<()> {
        if self.get_rest().is_empty() {
            Ok(())
        } else {
            Err(self.fail_expecting(expected))
        }
    }

    pub fn fail(&self, message: impl Into<String>) -> SyntaxError {
        SyntaxError::new(self.position, message)
    }

    pub fn fail_expecting(&self, expected: &str) -> SyntaxError {
        match self.peek_token() {
            "" => self.fail(format!("expected {expected}, found the end of the query")),
            token => self.fail(format!("expected {expected}, found `{token:.40}`")),
        }
    }

    /// Runs `parse` one nesting level deeper.
    pub fn nest<T>(&mut self, parse: impl FnOnce(&mut Self) -> Parsed<T>) -> Parsed<T> {
        if self.depth == MAX_DEPTH {
            return Err(self.fail(format!(
                "the query is nested more than {MAX_DEPTH} levels deep"
            )));
        }
        self.depth += 1;
        let result = parse(self);
        self.depth -= 1;
        result
    }

    /// The unescaped content of the quoted string that starts at byte `start`, and the offset after it.
    pub fn read_quoted(&self, start: usize) -> Parsed<(String, usize)> {
        let mut content = String::new();
        let is_straight = self.text[start..].starts_with('"');
        let mut characters = self.text[start..].char_indices().skip(1).peekable();
        while let Some((offset, character)) = characters.next() {
            match character {
                _ if character == '"'
                    || !is_straight && TYPOGRAPHIC_CLOSING_QUOTES.contains(&character) =>
                {
                    return Ok((content, start + offset + character.len_utf8()));
                }
                '\\' => content.push(
                    characters
                        .next_if(|(_, c)| "\"\\".contains(*c))
                        .map_or('\\', |(_, c)| c),
                ),
                _ => content.push(character),
            }
        }
        Err(SyntaxError::new(
            start,
            "expected a closing quote for the string that starts here",
        ))
    }

    /// Reads adjacent quoted and unquoted text, split at each unquoted `*`. It also ends before an unquoted
    /// character of `terminators`.
    pub fn read_segments(&mut self, terminators: &str) -> Parsed<Vec<String>> {
        if (self.get_rest().trim_start_matches('*')).starts_with(SINGLE_QUOTES) {
            return Err(self.fail("expected straight double quotes (\") around the text"));
        }
        let mut segments = Vec::new();
        let mut segment = String::new();
        while let Some(character) = self.get_rest().chars().next() {
            match character {
                _ if is_delimiter(character) || terminators.contains(character) => break,
                ',' if self.is_at_member_comma() => break,
                _ if QUOTES.contains(&character) => {
                    let (content, end) = self.read_quoted(self.position)?;
                    segment.push_str(&content);
                    self.position = end;
                    continue;
                }
                '*' => segments.push(std::mem::take(&mut segment)),
                _ => segment.push(character),
            }
            self.position += character.len_utf8();
        }
        segments.push(segment);
        self.advance(0);
        Ok(segments)
    }
}
