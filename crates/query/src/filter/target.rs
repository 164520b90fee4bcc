//! The values of an event that a field name stands for.

use crate::extract::ExtractedField;
use crate::ids::IdKinds;
use crate::label::{Label, LabelKeys, Origin};
use crate::names::{find_label, is_same_name, starts_with_name};
use bumpalo::Bump;
use insitu_formats::{Event, Role};
use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Target {
    /// Every value of [`Event::fields`], and none of the source's.
    AnyValue,
    /// The event's bytes, and those without escapes and color codes.
    Raw,
    /// The timestamp as logged.
    Time,
    /// The canonical name of the level.
    Level,
    Message,
    Service,
    /// Each trace ID or, if the event has none, its request ID.
    TraceId,
    /// The request ID or, if the event has none, a field named `request_id` whose value is no ID.
    RequestId,
    /// Present if the event is undecided, and may be in several traces. No query can name it.
    UndecidedIds,
    SpanId,
    ParentSpanId,
    Node,
    Path,
    /// The event's own fields of this name in any spelling or, if it has none, the source's. Pairs in the message
    /// count beside the source's.
    Named(String),
    Extracted(Arc<ExtractedField>),
    /// Its value need not be a slice of the event, so only [`Label::find_value`] has it. Only predicates and
    /// aggregates have this target.
    Label(Arc<Label>),
    /// Only the prefilter of a label has it.
    LabelKeys(Arc<LabelKeys>),
    /// Present unless an index knows that the event's bytes spell its values with simple escapes at most. Only a prefilter has it.
    NotVerbatim,
}

/// The fields that every event of one file has, unless the event has its own.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SourceFields {
    pub node: String,
    pub path: String,
    pub service: String,
    /// The node's labels, the groups of `path_pattern` and a pod's labels.
    pub labels: BTreeMap<String, String>,
    /// The file is a container's log, and `labels` lacks those of its pod.
    pub has_unknown_pod_labels: bool,
}

/// The name of [`Target::RequestId`].
pub const REQUEST_ID_NAME: &str = "request_id";

/// The object whose members are the labels of a container's pod.
pub const POD_LABELS_NAME: &str = "pod_labels";

pub const CANONICAL_FIELDS: [(&str, Target); 10] = [
    ("time", Target::Time),
    ("level", Target::Level),
    ("message", Target::Message),
    ("service", Target::Service),
    ("trace_id", Target::TraceId),
    (REQUEST_ID_NAME, Target::RequestId),
    ("span_id", Target::SpanId),
    ("parent_span_id", Target::ParentSpanId),
    ("node", Target::Node),
    ("path", Target::Path),
];

impl Target {
    /// The target of a field name in a query. A leading dot selects the logged field that a canonical name
    /// hides: `.path` is the event's own `path`.
    pub fn from_name(name: &str) -> Target {
        match CANONICAL_FIELDS
            .into_iter()
            .find(|(canonical, _)| *canonical == name)
        {
            Some((_, target)) => target,
            None => Target::Named(name.strip_prefix('.').unwrap_or(name).to_owned()),
        }
    }

    /// The target of `name`, if that is from [`Label::format_name`].
    pub fn from_label_name(name: &str) -> Option<Target> {
        Label::parse_name(name).map(|label| Target::Label(label.into()))
    }

    /// The value for an event that has none of its own.
    pub fn get_source_value<'a>(&self, source: &'a SourceFields) -> Option<&'a [u8]> {
        match self {
            Target::Service => Some(source.service.as_bytes()),
            Target::Node => Some(source.node.as_bytes()),
            Target::Path => Some(source.path.as_bytes()),
            Target::Named(name) => find_label(&source.labels, name).map(String::as_bytes),
            _ => None,
        }
    }

    /// Whether the target may name a pod's label, in any spelling.
    pub fn is_pod_label(&self) -> bool {
        match self {
            Target::Named(name) => starts_with_name(name, POD_LABELS_NAME.as_bytes()),
            Target::Extracted(field) => field.logged.is_pod_label(),
            Target::Label(label) => {
                matches!(&label.0, Origin::Field(name) if Target::from_name(name).is_pod_label())
            }
            _ => false,
        }
    }

    /// Whether the target names a label of `source`.
    pub fn is_label_of(&self, source: &SourceFields) -> bool {
        matches!(self, Target::Named(_)) && self.get_source_value(source).is_some()
    }

    /// Passes each value of the target to `accept`, and returns the first that it accepts.
    #[inline]
    pub fn find_value<'a>(
        &self,
        event: &Event<'a>,
        source: &'a SourceFields,
        mut accept: impl FnMut(&'a [u8]) -> bool,
    ) -> Option<&'a [u8]> {
        let own_value = match self {
            Target::AnyValue => {
                let fields = event.fields().filter(|field| !field.is_derived);
                return fields.map(|field| field.value).find(|value| accept(value));
            }
            Target::Named(name) => {
                let mut fields = event
                    .fields
                    .iter()
                    .filter(|field| is_same_name(field.name, name))
                    .peekable();
                if fields.peek().is_some() {
                    // Pairs in the message hide no label.
                    if fields.clone().all(|field| field.is_mention)
                        && let Some(label) =
                            self.get_source_value(source).filter(|label| accept(label))
                    {
                        return Some(label);
                    }
                    return fields.map(|field| field.value).find(|value| accept(value));
                }
                None
            }
            Target::Raw => Some(event.raw),
            Target::Time => event
                .fields()
                .find(|field| field.role == Role::Time)
                .map(|field| field.value),
            Target::Level => event.level.map(|level| level.as_str().as_bytes()),
            Target::Message => Some(event.message).filter(|message| !message.is_empty()),
            Target::Service => event.service,
            Target::TraceId => {
                let others = event.more_trace_ids.iter().copied();
                return (event.trace_id.into_iter().chain(others)).find(|value| accept(value));
            }
            Target::RequestId if event.request_id.is_none() => {
                let fields =
                    (event.fields()).filter(|field| field.name == REQUEST_ID_NAME.as_bytes());
                return fields.map(|field| field.value).find(|value| accept(value));
            }
            Target::RequestId => event.request_id,
            Target::Extracted(field) => {
                let accept: &mut dyn FnMut(&'a [u8]) -> bool = &mut accept;
                return (field.list_values(event.message).find(|value| accept(value)))
                    .or_else(|| field.logged.find_value(event, source, accept));
            }
            Target::UndecidedIds => {
                let has_several = || IdKinds::from_event(event).has_any(IdKinds::SEVERAL_TRACES);
                (event.is_undecided() && has_several()).then_some(&[][..])
            }
            Target::LabelKeys(keys) => {
                let fields = event.fields().filter(|field| {
                    keys.is_rewritten == (field.is_derived || field.role == Role::Message)
                        && keys.has_name(field.name)
                });
                return fields.map(|field| field.value).find(|value| accept(value));
            }
            Target::NotVerbatim => Some(&[][..]),
            Target::SpanId => event.span_id,
            Target::ParentSpanId => event.parent_span_id,
            Target::Node | Target::Path | Target::Label(_) => None,
        };
        own_value
            .or_else(|| self.get_source_value(source))
            .filter(|value| accept(value))
    }

    /// Whether the target has a value in `event`.
    pub fn has_value(&self, event: &Event<'_>, source: &SourceFields) -> bool {
        match self {
            Target::Label(label) => label.find_value(event, source, &Bump::new()).is_some(),
            _ => self.get_value(event, source).is_some(),
        }
    }

    /// The first value of the target.
    pub fn get_value<'a>(&self, event: &Event<'a>, source: &'a SourceFields) -> Option<&'a [u8]> {
        self.find_value(event, source, |_| true)
    }
}
