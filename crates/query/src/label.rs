//! The labels of Loki's API that agents compute from an event's line. `serve` builds its entries with the same functions.
//!
//! A request has such a label as a field name, in its filter and in an aggregate. That name is no part of the language
//! for users.

mod parsers;
mod prefilter;
mod quantity;

pub use bumpalo::Bump;
pub use parsers::{EncodedValue, Format, Parser, read_line, sanitize_name};
pub(crate) use prefilter::build_label_filter;
pub use prefilter::{LabelKeys, LabelTest};
pub use quantity::{Comparison, Quantity};

use crate::filter::{SourceFields, Target};
use insitu_formats::Event;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::ops::ControlFlow;

/// A label's field name is this and its JSON.
pub const LABEL_PREFIX: &str = "logql:";

/// It has at most one value in an event.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label(pub Origin, pub Conversion);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// The result of [`read_line`].
    Line,
    /// Present and empty if `json` fails on the line.
    JsonError,
    /// The first value that one of `parsers` extracts under one of `names`.
    Parsed {
        parsers: Vec<Parser>,
        names: Vec<String>,
    },
    /// The first element of the event's field of this name.
    Field(String),
}

/// What a [`Label`] makes of the text of its [`Origin`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Conversion {
    Text,
    /// The quantity as a decimal number, if it is finite. A duration is in nanoseconds.
    Finite(Quantity),
    /// `NaN`, `inf` or `-inf`, if the text is such a number.
    NonFinite,
    /// Present if the text is no such quantity.
    Error(Quantity),
    /// Present if the quantity passes, or if the text is none. The bound is the bits of an `f64`.
    Passes(Quantity, Comparison, u64),
}

impl Conversion {
    fn convert(self, text: &str) -> Option<Cow<'_, str>> {
        let format_number = |number: f64| Cow::Owned(format!("{number:e}"));
        match self {
            Conversion::Text => Some(text.into()),
            Conversion::Finite(quantity) => (quantity.parse(text))
                .filter(|number| number.is_finite())
                .map(format_number),
            Conversion::NonFinite => (Quantity::Number.parse(text))
                .filter(|number| !number.is_finite())
                .map(format_number),
            Conversion::Error(quantity) => quantity.parse(text).is_none().then_some(text.into()),
            Conversion::Passes(quantity, comparison, bound) => (quantity.parse(text))
                .is_none_or(|number| comparison.compare(number, f64::from_bits(bound)))
                .then_some(text.into()),
        }
    }
}

impl Label {
    /// The inverse of [`Label::format_name`].
    pub fn parse_name(name: &str) -> Option<Label> {
        serde_json::from_str(name.strip_prefix(LABEL_PREFIX)?).ok()
    }

    pub fn format_name(&self) -> String {
        let json = serde_json::to_string(self).expect("a label has no map");
        format!("{LABEL_PREFIX}{json}")
    }

    pub fn find_value<'a>(
        &self,
        event: &Event<'a>,
        source: &'a SourceFields,
        arena: &'a Bump,
    ) -> Option<Cow<'a, str>> {
        let text = match &self.0 {
            Origin::Line => read_line(event.raw, arena),
            Origin::JsonError => {
                let parser = Parser::from_format(Format::Json);
                let line = read_line(event.raw, arena);
                let is_valid = parser.visit_labels(line, arena, |_, _| ControlFlow::Continue(()));
                (!is_valid).then_some("")?
            }
            Origin::Parsed { parsers, names } => {
                let line = read_line(event.raw, arena);
                (parsers.iter()).find_map(|parser| parser.find_label(line, names, arena))?
            }
            Origin::Field(name) => {
                let target = Target::from_name(name);
                parsers::decode_utf8(target.list_elements(event, source).next()?, arena)
            }
        };
        self.1.convert(text)
    }

    /// Whether the value is a part of the event's line, after its escapes are decoded.
    pub fn is_logged_text(&self) -> bool {
        matches!(
            self,
            Label(Origin::Line | Origin::Parsed { .. }, Conversion::Text)
        )
    }

    /// The label's name in LogQL, or what it stands for.
    pub fn get_display_name(&self) -> &str {
        match &self.0 {
            Origin::Line => "line",
            Origin::JsonError => "__error__",
            Origin::Parsed { names, .. } => names.first().map_or("", String::as_str),
            Origin::Field(name) => name,
        }
    }
}
