//! The filters that the model can evaluate on templates.

use insitu_generator::{Fleet, Level, Request, Template, Value};
use std::fmt;

/// A conjunction of the conditions that are set.
#[derive(Clone, Debug)]
pub struct Step {
    pub service: Option<&'static str>,
    pub level: Option<Level>,
    /// Whole words that occur only in the text before a message's first variable part.
    pub phrase: Option<&'static str>,
    /// The phrase is searched with a regex on the raw line, which no index can decide.
    pub is_regex: bool,
    pub tenant: Option<u16>,
    pub min_status: Option<u32>,
    /// A request and its order number.
    pub order: Option<(Request, u64)>,
}

impl Step {
    pub const ANY: Step = Step {
        service: None,
        level: None,
        phrase: None,
        is_regex: false,
        tenant: None,
        min_status: None,
        order: None,
    };
    pub const RETRY: Step = Step::new("payment", "retrying");
    pub const FAILURE: Step = Step {
        service: Some("checkout"),
        level: Some(Level::Error),
        ..Step::ANY
    };
    pub const RECEIVED: Step = Step::new("gateway", "request received");

    pub const fn new(service: &'static str, phrase: &'static str) -> Step {
        Step {
            service: Some(service),
            phrase: Some(phrase),
            ..Step::ANY
        }
    }

    pub fn for_order(fleet: &Fleet, request: Request) -> Step {
        Step {
            order: Some((request, fleet.get_order_number(&request))),
            ..Step::ANY
        }
    }

    /// Whether `line` of `flow` matches for some request and replica.
    pub(super) fn may_match_line(&self, fleet: &Fleet, flow: usize, line: usize) -> bool {
        self.matches_template(&fleet.flows[flow].lines[line].template)
            && fleet
                .list_services(flow, line)
                .any(|service| self.matches_service(service))
    }

    fn matches_template(&self, template: &Template) -> bool {
        let has_status = |minimum| {
            template.fields.iter().any(
                |field| matches!(field, ("status", Value::Number(status)) if *status >= minimum),
            )
        };
        self.level.is_none_or(|level| level == template.level)
            && self
                .phrase
                .is_none_or(|phrase| template.message.contains(phrase))
            && self.min_status.is_none_or(has_status)
            && (self.tenant.is_none() || template.fields.contains(&("tenant", Value::Tenant)))
            && (self.order.is_none() || template.has_value(Value::Order))
    }

    pub(super) fn matches_request(&self, request: &Request) -> bool {
        self.tenant
            .is_none_or(|tenant| tenant == request.get_tenant())
            && self
                .order
                .is_none_or(|(ordering_request, _)| ordering_request == *request)
    }

    pub(super) fn matches_service(&self, service: &str) -> bool {
        self.service.is_none_or(|expected| expected == service)
    }
}

/// The step as a filter of the query language.
impl fmt::Display for Step {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let quote = |phrase: &str| {
            if self.is_regex {
                format!(r#"~"{}""#, phrase.replace(' ', r"\s+"))
            } else if phrase.contains(' ') {
                format!("\"{phrase}\"")
            } else {
                phrase.to_owned()
            }
        };
        let conditions = [
            self.service.map(|service| format!("service:{service}")),
            self.level
                .map(|level| format!("level:{level:?}").to_lowercase()),
            self.phrase.map(quote),
            self.tenant.map(|tenant| format!("tenant:t-{tenant}")),
            self.min_status.map(|status| format!("status>={status}")),
            self.order.map(|(_, number)| format!("o-{number}")),
        ];
        let conditions: Vec<String> = conditions.into_iter().flatten().collect();
        formatter.write_str(&if conditions.is_empty() {
            "*".to_owned()
        } else {
            conditions.join(" ")
        })
    }
}
