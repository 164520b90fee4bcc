//! Kinds of request, each with a fixed tree of spans and a fixed list of lines.

use crate::catalog::{GATEWAY, SERVICES, find_service};
use crate::pool::PoolId;
use crate::template::{Level, Template, Value};
use crate::{FleetConfig, Micros, Variant, realistic};

/// Fleets up to this size run only the core services.
const CORE_FLEET_NODE_COUNT: usize = 8;
/// The nominal time between two lines of a request. It exceeds twice the jitter, so lines keep their order.
const LINE_INTERVAL: Micros = 1_500;

#[derive(Clone, Debug)]
pub struct Flow {
    pub spans: Vec<Span>,
    /// In causal order.
    pub lines: Vec<Line>,
    pub(crate) schedule: Schedule,
    pub(crate) tracing: Tracing,
}

#[derive(Clone, Debug)]
pub struct Span {
    pub parent: Option<usize>,
    pub(crate) pool: PoolId,
    /// Indexes into [`Flow::lines`].
    pub(crate) lines: Vec<usize>,
}

#[derive(Clone, Debug)]
pub struct Line {
    pub span: usize,
    pub template: Template,
    /// The nominal processing time before this line, which each request scales.
    pub(crate) work: Micros,
    /// How many of the request's backoff intervals precede this line.
    pub(crate) backoff_count: i64,
    pub proxy_role: ProxyRole,
}

/// Which IDs a line has in [`Variant::Proxy`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProxyRole {
    /// The trace ID, as without the variant.
    None,
    /// Only the request ID.
    Proxy,
    /// Both, on the first line of each span that the proxy calls.
    Backend,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Schedule {
    Steady {
        per_second: f64,
    },
    Since {
        per_second: f64,
        start_second: i64,
    },
    /// Active at the end of each hour.
    Hourly {
        per_second: f64,
        active_seconds: i64,
    },
    Once {
        second: i64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Tracing {
    PerRequest,
    /// All requests of the flow have one trace ID.
    Shared,
    Untraced,
}

impl Flow {
    /// Whether each request has a trace ID of its own.
    pub fn has_trace_per_request(&self) -> bool {
        self.tracing == Tracing::PerRequest
    }

    /// The approximate length of the lines of `span`, in default lines.
    pub(crate) fn get_span_size(&self, span: &Span) -> f64 {
        let sizes = span
            .lines
            .iter()
            .map(|&line| self.lines[line].template.relative_size);
        sizes.sum()
    }
}

pub(crate) struct FlowBuilder<'a> {
    config: &'a FleetConfig,
    spans: Vec<Span>,
    lines: Vec<Line>,
    pub work: Micros,
    pub backoff_count: i64,
}

pub(crate) fn has_all_services(config: &FleetConfig) -> bool {
    config.node_count > CORE_FLEET_NODE_COUNT
}

impl FlowBuilder<'_> {
    pub fn new(config: &FleetConfig) -> FlowBuilder<'_> {
        FlowBuilder {
            config,
            spans: Vec::new(),
            lines: Vec::new(),
            work: 0,
            backoff_count: 0,
        }
    }

    pub fn open_span(&mut self, pool: PoolId, parent: Option<usize>) -> usize {
        self.spans.push(Span {
            parent,
            pool,
            lines: Vec::new(),
        });
        self.spans.len() - 1
    }

    /// Adds a line that every variant has.
    pub fn add_line(&mut self, span: usize, mut template: Template) {
        if self.config.has_variant(Variant::LongLines) {
            template = template.with_field("payload", Value::Payload);
        }
        if self.config.has_variant(Variant::Realistic) {
            template = realistic::extend_template(template, self.spans[span].pool);
        }
        let is_proxy = |span: usize| self.spans[span].pool == PoolId::Service(GATEWAY);
        let is_first = self.spans[span].lines.is_empty();
        let proxy_role = match self.config.has_variant(Variant::Proxy) {
            true if is_proxy(span) => ProxyRole::Proxy,
            true if is_first && self.spans[span].parent.is_some_and(is_proxy) => ProxyRole::Backend,
            _ => ProxyRole::None,
        };
        self.spans[span].lines.push(self.lines.len());
        self.lines.push(Line {
            span,
            template,
            work: self.work,
            backoff_count: self.backoff_count,
            proxy_role,
        });
        self.work += LINE_INTERVAL;
    }

    /// Adds a span's first line, unless spans have only one.
    pub fn add_opening_line(&mut self, span: usize, template: Template) {
        if !self.config.has_variant(Variant::OneLinePerSpan) {
            self.add_line(span, template);
        }
    }

    /// Adds a line that variants may drop or replace.
    pub fn add_detail_line(&mut self, span: usize, template: Template) {
        if self.config.has_variant(Variant::ManyTemplates) {
            self.add_opening_line(
                span,
                Template::new(Level::Info, "").with_argument(Value::Sentence, ""),
            );
        } else if self.config.has_variant(Variant::Realistic) {
            self.add_opening_line(span, realistic::create_detail_template(template.level));
        } else {
            self.add_opening_line(span, template);
        }
    }

    /// Opens the root span of a request from a customer.
    pub fn open_gateway_span(&mut self, method: &'static str, route: &'static str) -> usize {
        let span = self.open_span(PoolId::Service(GATEWAY), None);
        let received = Template::new(Level::Info, "request received")
            .with_field("method", Value::Text(method))
            .with_field("route", Value::Text(route))
            .with_field("tenant", Value::Tenant);
        self.add_opening_line(span, received);
        self.add_callees(GATEWAY, span);
        let authenticated = Template::new(Level::Debug, "authenticated user ")
            .with_argument(Value::User, " of tenant ")
            .with_argument(Value::Tenant, "");
        self.add_detail_line(span, authenticated);
        span
    }

    pub fn close_gateway_span(&mut self, span: usize, route: &'static str, status: u32) {
        let template = match status {
            500.. => Template::new(Level::Error, "request failed"),
            _ => Template::new(Level::Info, "request completed"),
        };
        self.add_line(
            span,
            template
                .with_field("route", Value::Text(route))
                .with_status(status),
        );
    }

    /// Adds a successful call to each callee of `service`, if the fleet runs them.
    pub fn add_callees(&mut self, service: usize, span: usize) {
        if has_all_services(self.config) {
            for callee in SERVICES[service].callees {
                self.add_call(find_service(callee), span, false);
            }
        }
    }

    /// Adds a span of `service` and those of its callees.
    pub fn add_call(&mut self, service: usize, parent: usize, is_failing: bool) {
        let subject = SERVICES[service].subject;
        let span = self.open_span(PoolId::Service(service), Some(parent));
        let opening = Template::new(Level::Info, format!("{subject} lookup started"))
            .with_field("tenant", Value::Tenant)
            .with_field("user", Value::User);
        self.add_opening_line(span, opening);
        self.add_callees(service, span);
        if is_failing {
            self.add_line(
                span,
                Template::new(
                    Level::Warn,
                    format!("retrying {subject} query after connection reset"),
                ),
            );
            self.backoff_count += 1;
            self.add_line(
                span,
                Template::new(Level::Error, format!("{subject} unavailable")).with_status(503),
            );
        } else {
            let detail = Template::new(Level::Debug, format!("{subject} query returned "))
                .with_argument(Value::Count(200), " rows")
                .with_field("shard", Value::Count(64));
            self.add_detail_line(span, detail);
            self.add_line(
                span,
                Template::new(Level::Info, format!("{subject} served")).with_status(200),
            );
        }
    }

    pub fn finish(self, schedule: Schedule, tracing: Tracing) -> Flow {
        Flow {
            spans: self.spans,
            lines: self.lines,
            schedule,
            tracing,
        }
    }
}
