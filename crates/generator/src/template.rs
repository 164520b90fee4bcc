//! The fixed part of a line: level, message and field names.

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Level {
    Debug,
    Info,
    Warn,
    Error,
}

/// A variable part of a line.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Value {
    Order,
    Tenant,
    User,
    Provider,
    /// The release that the replica runs.
    Version,
    /// Milliseconds since the span's first line.
    Duration,
    /// A pseudo-random number from 1 to the bound.
    Count(u32),
    Number(u32),
    Text(&'static str),
    /// One of 4,096 sentences, with two numbers in it.
    Sentence,
    /// About 4.7 KB of words and numbers.
    Payload,
    /// Text with the placeholders of the realistic variant, which expands to one word.
    Pattern(&'static str),
    /// A pattern that logfmt must quote.
    QuotedPattern(&'static str),
    /// A pattern that expands to a number.
    NumberPattern(&'static str),
}

impl Value {
    pub(crate) fn is_numeric(self) -> bool {
        matches!(
            self,
            Value::Duration | Value::Count(_) | Value::Number(_) | Value::NumberPattern(_)
        )
    }

    pub(crate) fn has_spaces(self) -> bool {
        matches!(
            self,
            Value::Sentence | Value::Payload | Value::QuotedPattern(_)
        )
    }
}

/// No text of a template needs escaping in JSON or logfmt.
#[derive(Clone, Debug)]
pub struct Template {
    pub level: Level,
    /// The message up to its first variable part.
    pub message: String,
    /// Each variable part of the message, and the text after it.
    pub arguments: Vec<(Value, &'static str)>,
    pub fields: Vec<(&'static str, Value)>,
    /// The line's approximate length, in default lines.
    pub(crate) relative_size: f64,
}

impl Template {
    pub(crate) fn new(level: Level, message: impl Into<String>) -> Template {
        Template {
            level,
            message: message.into(),
            arguments: Vec::new(),
            fields: Vec::new(),
            relative_size: 1.0,
        }
    }

    pub(crate) fn with_argument(mut self, value: Value, suffix: &'static str) -> Template {
        self.arguments.push((value, suffix));
        self
    }

    pub(crate) fn with_field(mut self, name: &'static str, value: Value) -> Template {
        self.fields.push((name, value));
        self
    }

    /// Adds the fields of a span's last line.
    pub(crate) fn with_status(self, status: u32) -> Template {
        self.with_field("status", Value::Number(status))
            .with_field("duration_ms", Value::Duration)
    }

    /// Whether `value` is in the message or in a field.
    pub fn has_value(&self, value: Value) -> bool {
        self.arguments.iter().any(|argument| argument.0 == value)
            || self.fields.iter().any(|field| field.1 == value)
    }
}
