//! The ways in which a checkout can go.

use crate::catalog::{CHECKOUT, INVENTORY, PAYMENT};
use crate::flow::{Flow, FlowBuilder, Schedule, Tracing};
use crate::pool::{PoolId, count_node_groups};
use crate::template::Level::{Debug, Error, Info, Warn};
use crate::template::{Template, Value};
use crate::{FleetConfig, Micros};

/// The order that fails in the tutorial's second incident. No other request has it.
pub const INCIDENT_ORDER: &str = "o-20418877";
/// The payment provider that times out in the tutorial's first incident.
pub const INCIDENT_PROVIDER: &str = "northbank";

const ROUTE: &str = "/v2/checkout";
const PROVIDER_LATENCY: Micros = 40_000;
const TABLE_SCAN_LATENCY: Micros = 1_200_000;

#[derive(Clone, Copy, Debug, Default)]
pub struct Scenario {
    pub retry_count: u32,
    pub is_charge_failing: bool,
    /// Checkout logs an error before the first charge attempt, and then succeeds.
    pub has_early_error: bool,
    /// The order reserves capacity on up to 300 nodes.
    pub is_wide: bool,
    pub incident: Option<Incident>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Incident {
    ProviderOutage,
    RejectedOrder,
    SlowRelease,
}

impl Scenario {
    pub fn build_flow(self, config: &FleetConfig, schedule: Schedule) -> Flow {
        let mut builder = FlowBuilder::new(config);
        let gateway = builder.open_gateway_span("POST", ROUTE);
        let checkout = builder.open_span(PoolId::Service(CHECKOUT), Some(gateway));
        let started =
            Template::new(Info, "checkout started for order ").with_argument(self.get_order(), "");
        builder.add_opening_line(checkout, started.with_field("tenant", Value::Tenant));
        builder.add_callees(CHECKOUT, checkout);
        let validated =
            Template::new(Debug, "cart validated").with_field("item_count", Value::Count(12));
        builder.add_detail_line(checkout, validated.with_field("user", Value::User));
        self.add_reservation(&mut builder, checkout);
        if self.is_wide {
            add_fan_out(&mut builder, checkout, count_node_groups(config.node_count));
        }
        if self.has_early_error {
            builder.add_line(
                checkout,
                Template::new(Error, "address validation failed, using the saved address"),
            );
            builder.backoff_count += 1;
        }
        let is_rejected = self.incident == Some(Incident::RejectedOrder);
        if !is_rejected {
            self.add_charge_attempts(&mut builder, checkout);
        }
        let (result, status) = match (is_rejected, self.is_charge_failing) {
            (true, _) => (Template::new(Error, "checkout failed"), 500),
            (_, true) => (Template::new(Error, "checkout failed"), 502),
            _ => (Template::new(Info, "checkout completed"), 200),
        };
        builder.add_line(
            checkout,
            result
                .with_field("tenant", Value::Tenant)
                .with_status(status),
        );
        builder.close_gateway_span(gateway, ROUTE, status);
        builder.finish(schedule, Tracing::PerRequest)
    }

    fn get_order(self) -> Value {
        match self.incident {
            Some(Incident::RejectedOrder) => Value::Text(INCIDENT_ORDER),
            _ => Value::Order,
        }
    }

    fn add_reservation(self, builder: &mut FlowBuilder, checkout: usize) {
        let is_slow = self.incident == Some(Incident::SlowRelease);
        let pool = if is_slow {
            PoolId::Canary
        } else {
            PoolId::Service(INVENTORY)
        };
        let span = builder.open_span(pool, Some(checkout));
        let opening = Template::new(Info, "reserving stock").with_field("depot", Value::Count(40));
        builder.add_opening_line(span, opening.with_field("weight_kg", Value::Count(24_000)));
        if is_slow {
            builder.add_line(
                span,
                Template::new(Warn, "index stock_by_depot not found, scanning the table"),
            );
            builder.work += TABLE_SCAN_LATENCY;
        } else {
            let detail = Template::new(Debug, "locked ")
                .with_argument(Value::Count(30), " pallet positions");
            builder.add_detail_line(span, detail.with_field("sku", Value::Count(50_000)));
        }
        let result = match self.incident {
            Some(Incident::RejectedOrder) => Template::new(
                Error,
                "reservation rejected: lithium batteries need a dangerous goods declaration",
            )
            .with_status(422),
            _ => Template::new(Info, "stock reserved").with_status(200),
        };
        builder.add_line(span, result.with_field("version", Value::Version));
    }

    /// Each attempt is a span of its own, so retries land on different replicas.
    fn add_charge_attempts(self, builder: &mut FlowBuilder, checkout: usize) {
        let provider = match self.incident {
            Some(Incident::ProviderOutage) => Value::Text(INCIDENT_PROVIDER),
            _ => Value::Provider,
        };
        for attempt in 1..=self.retry_count + 1 {
            let span = builder.open_span(PoolId::Service(PAYMENT), Some(checkout));
            let opening = Template::new(Info, "charging card")
                .with_field("amount_cents", Value::Count(900_000));
            builder.add_opening_line(span, opening.with_field("currency", Value::Text("EUR")));
            let detail = Template::new(Debug, "calling the payment provider")
                .with_field("provider", provider);
            builder.add_detail_line(span, detail);
            builder.work += PROVIDER_LATENCY;
            if attempt <= self.retry_count {
                let retry = Template::new(Warn, "retrying charge after gateway timeout")
                    .with_field("attempt", Value::Number(attempt));
                builder.add_line(span, retry.with_field("provider", provider));
                builder.backoff_count += 1;
            } else if self.is_charge_failing {
                let failure =
                    Template::new(Error, "charge failed").with_field("provider", provider);
                builder.add_line(span, failure.with_status(504));
            } else {
                builder.add_callees(PAYMENT, span);
                builder.add_line(
                    span,
                    Template::new(Info, "charge authorized").with_status(200),
                );
            }
        }
    }
}

/// Adds one span in each group of nodes. The spans overlap in time.
fn add_fan_out(builder: &mut FlowBuilder, checkout: usize, group_count: usize) {
    const CALL_INTERVAL: Micros = 100;
    let start = builder.work;
    for group in 0..group_count {
        builder.work = start + group as Micros * CALL_INTERVAL;
        let span = builder.open_span(PoolId::NodeGroup(group), Some(checkout));
        builder.add_opening_line(span, Template::new(Info, "consolidation hold requested"));
        builder.add_detail_line(
            span,
            Template::new(Debug, "holding ").with_argument(Value::Count(30), " slots"),
        );
        builder.add_line(
            span,
            Template::new(Info, "consolidation hold placed").with_status(200),
        );
    }
}
