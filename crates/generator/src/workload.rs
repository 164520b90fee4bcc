//! All flows of a fleet, and their rates.

use crate::catalog::{CORE_SERVICE_COUNT, PAYMENT, ROUTES, SERVICES, find_service};
use crate::checkout::{INCIDENT_PROVIDER, Incident, Scenario};
use crate::config::FULL_SIZE_GIGABYTES_PER_DAY;
use crate::flow::{Flow, FlowBuilder, Schedule, Tracing, has_all_services};
use crate::pool::PoolId;
use crate::realistic::{SIDECAR_LINES_PER_REQUEST, SIDECARS};
use crate::template::{Level, Template, Value};
use crate::{FleetConfig, SECOND, Variant};

/// Retry count, whether the charge fails in the end, and requests per full-size hour. The rates do not depend
/// on the fleet's size. All but the last two rows are near misses of the flagship pattern.
const PAYMENT_FAILURES: [(u32, bool, f64); 6] = [
    (1, false, 60_000.0),
    (2, false, 14_000.0),
    (0, true, 7_000.0),
    (1, true, 4_000.0),
    (2, true, 7_200.0),
    (3, true, 1_000.0),
];
const EARLY_ERRORS_PER_HOUR: f64 = 800.0;
const DEFAULT_LINE_LENGTH: f64 = 270.0;
const FULL_SIZE_LINES_PER_HOUR: f64 =
    FULL_SIZE_GIGABYTES_PER_DAY * 1e9 / 24.0 / DEFAULT_LINE_LENGTH;
const WIDE_SHARE: f64 = 0.1;
const ROUTE_FAILURE_SHARE: f64 = 0.0005;

pub fn build_flows(config: &FleetConfig) -> Vec<Flow> {
    let mut flows = build_route_flows(config);
    let Schedule::Steady {
        per_second: checkout_rate,
    } = flows[0].schedule
    else {
        unreachable!("the first flow is the successful checkout");
    };
    add_failure_flows(config, &mut flows);
    add_background_flows(config, &mut flows);
    if config.has_variant(Variant::HotTrace) {
        flows.push(build_hot_trace_flow(config));
    }
    if config.has_variant(Variant::Burst) {
        flows.push(build_burst_flow(config, checkout_rate));
    }
    if let Some(start) = config.incident_start {
        add_incident_flows(config, start.div_euclid(SECOND), checkout_rate, &mut flows);
    }
    flows
}

/// Converts a count per full-size hour of default lines to a rate at the fleet's volume and line length.
fn scale_hourly_count(config: &FleetConfig, count: f64) -> f64 {
    let line_length = if config.has_variant(Variant::LongLines) {
        5_000.0
    } else if config.has_variant(Variant::ShortLines) {
        150.0
    } else {
        DEFAULT_LINE_LENGTH
    };
    count / 3_600.0 * config.gigabytes_per_day / FULL_SIZE_GIGABYTES_PER_DAY * DEFAULT_LINE_LENGTH
        / line_length
}

/// The routes get Zipf shares of the traffic that yields the configured volume.
fn build_route_flows(config: &FleetConfig) -> Vec<Flow> {
    let idle = Schedule::Steady { per_second: 0.0 };
    let mut weighted_flows = vec![(Scenario::default().build_flow(config, idle), 1.0)];
    let routes = if has_all_services(config) {
        &ROUTES[..]
    } else {
        &[]
    };
    for (index, &(method, route, service)) in routes.iter().enumerate() {
        for (status, share) in [(200, 1.0), (503, ROUTE_FAILURE_SHARE)] {
            let mut builder = FlowBuilder::new(config);
            let gateway = builder.open_gateway_span(method, route);
            builder.add_call(find_service(service), gateway, status != 200);
            builder.close_gateway_span(gateway, route, status);
            weighted_flows.push((
                builder.finish(idle, Tracing::PerRequest),
                share / (index + 2) as f64,
            ));
        }
    }
    if config.has_variant(Variant::Realistic) {
        let request_weight: f64 = weighted_flows.iter().map(|(_, weight)| weight).sum();
        for (index, sidecar) in SIDECARS.iter().enumerate() {
            let template =
                Template::new(Level::Info, "").with_argument(Value::Pattern(sidecar.pattern), "");
            let flow = build_untraced_flow(config, PoolId::Sidecar(index), template, idle);
            weighted_flows.push((flow, request_weight * SIDECAR_LINES_PER_REQUEST));
        }
    }
    let line_rate = scale_hourly_count(config, config.node_count as f64 * FULL_SIZE_LINES_PER_HOUR);
    let weighted_lines: f64 = weighted_flows
        .iter()
        .map(|(flow, weight)| {
            flow.spans
                .iter()
                .map(|span| flow.get_span_size(span))
                .sum::<f64>()
                * weight
        })
        .sum();
    let apply_rate = |(flow, weight): (Flow, f64)| Flow {
        schedule: Schedule::Steady {
            per_second: line_rate * weight / weighted_lines,
        },
        ..flow
    };
    weighted_flows.into_iter().map(apply_rate).collect()
}

fn add_failure_flows(config: &FleetConfig, flows: &mut Vec<Flow>) {
    let mut add_flow = |scenario: Scenario, hourly_count: f64| {
        let per_second = scale_hourly_count(config, hourly_count * config.failure_scale);
        flows.push(scenario.build_flow(config, Schedule::Steady { per_second }));
    };
    for (retry_count, is_charge_failing, hourly_count) in PAYMENT_FAILURES {
        let scenario = Scenario {
            retry_count,
            is_charge_failing,
            ..Scenario::default()
        };
        if is_charge_failing && retry_count >= 2 {
            add_flow(scenario, hourly_count * (1.0 - WIDE_SHARE));
            add_flow(
                Scenario {
                    is_wide: true,
                    ..scenario
                },
                hourly_count * WIDE_SHARE,
            );
        } else {
            add_flow(scenario, hourly_count);
        }
    }
    add_flow(
        Scenario {
            retry_count: 2,
            has_early_error: true,
            ..Scenario::default()
        },
        EARLY_ERRORS_PER_HOUR,
    );
}

fn build_untraced_flow(
    config: &FleetConfig,
    pool: PoolId,
    template: Template,
    schedule: Schedule,
) -> Flow {
    let mut builder = FlowBuilder::new(config);
    let span = builder.open_span(pool, None);
    builder.add_line(span, template);
    builder.finish(schedule, Tracing::Untraced)
}

fn add_background_flows(config: &FleetConfig, flows: &mut Vec<Flow>) {
    let service_count = if has_all_services(config) {
        SERVICES.len()
    } else {
        CORE_SERVICE_COUNT
    };
    let per_second = scale_hourly_count(
        config,
        3_600.0 * config.node_count as f64 / service_count as f64,
    );
    for service in 0..service_count {
        let template = Template::new(Level::Info, "garbage collection finished")
            .with_field("pause_ms", Value::Count(80))
            .with_field("heap_mb", Value::Count(2_048));
        flows.push(build_untraced_flow(
            config,
            PoolId::Service(service),
            template,
            Schedule::Steady { per_second },
        ));
    }
}

/// A settlement job that retries often and never fails, so it is a hot join key but not a flagship match.
fn build_hot_trace_flow(config: &FleetConfig) -> Flow {
    let mut builder = FlowBuilder::new(config);
    let span = builder.open_span(PoolId::Service(PAYMENT), None);
    builder.add_line(
        span,
        Template::new(Level::Warn, "retrying settlement").with_field("batch", Value::Count(9_999)),
    );
    builder.finish(
        Schedule::Steady {
            per_second: scale_hourly_count(config, 500_000.0),
        },
        Tracing::Shared,
    )
}

fn build_burst_flow(config: &FleetConfig, checkout_rate: f64) -> Flow {
    let mut builder = FlowBuilder::new(config);
    let span = builder.open_span(PoolId::Service(PAYMENT), None);
    builder.add_opening_line(
        span,
        Template::new(Level::Info, "refund requested").with_field("tenant", Value::Tenant),
    );
    builder.add_detail_line(
        span,
        Template::new(Level::Debug, "refund queued").with_field("user", Value::User),
    );
    builder.add_line(
        span,
        Template::new(Level::Info, "refund issued").with_status(200),
    );
    builder.finish(
        Schedule::Hourly {
            per_second: 9.0 * checkout_rate,
            active_seconds: 360,
        },
        Tracing::PerRequest,
    )
}

/// The provider outage starts at `start_second`, the order fails 20 s later, and the release follows at 60 s.
fn add_incident_flows(
    config: &FleetConfig,
    start_second: i64,
    checkout_rate: f64,
    flows: &mut Vec<Flow>,
) {
    let describe = |incident| Scenario {
        incident: Some(incident),
        ..Scenario::default()
    };

    let outage = Scenario {
        retry_count: 2,
        is_charge_failing: true,
        ..describe(Incident::ProviderOutage)
    };
    let per_second = scale_hourly_count(config, 160_000.0 * config.failure_scale);
    flows.push(outage.build_flow(
        config,
        Schedule::Since {
            per_second,
            start_second,
        },
    ));
    let cause = Template::new(
        Level::Warn,
        "connection pool exhausted: TLS handshakes with the provider time out",
    )
    .with_field("provider", Value::Text(INCIDENT_PROVIDER));
    let schedule = Schedule::Since {
        per_second: 2.0,
        start_second,
    };
    flows.push(build_untraced_flow(
        config,
        PoolId::Service(PAYMENT),
        cause,
        schedule,
    ));

    flows.push(describe(Incident::RejectedOrder).build_flow(
        config,
        Schedule::Once {
            second: start_second + 20,
        },
    ));

    let release_second = start_second + 60;
    let release = Template::new(
        Level::Info,
        "schema migration 87 dropped index stock_by_depot",
    )
    .with_field("version", Value::Version);
    flows.push(build_untraced_flow(
        config,
        PoolId::Canary,
        release,
        Schedule::Once {
            second: release_second - 1,
        },
    ));
    let schedule = Schedule::Since {
        per_second: checkout_rate * 0.15,
        start_second: release_second,
    };
    flows.push(describe(Incident::SlowRelease).build_flow(config, schedule));
}
