//! The services, their call graph and the routes into it.

use crate::LogFormat::{self, Docker, Ecs, Json, Logfmt, Pino, Text};

pub struct Service {
    pub name: &'static str,
    /// What the service's messages call its work.
    pub subject: &'static str,
    pub format: LogFormat,
    pub callees: &'static [&'static str],
}

pub const GATEWAY: usize = 0;
pub const CHECKOUT: usize = 1;
pub const PAYMENT: usize = 2;
pub const INVENTORY: usize = 3;
/// The services above come first in [`SERVICES`]. A small fleet runs no others.
pub const CORE_SERVICE_COUNT: usize = 4;

/// Method, path and entry service, in descending order of traffic. Only checkout is busier than these.
pub const ROUTES: [(&str, &str, &str); 11] = [
    ("GET", "/v2/tracking", "tracking"),
    ("POST", "/v2/quotes", "quotes"),
    ("GET", "/v2/schedules", "schedules"),
    ("POST", "/v2/bookings", "bookings"),
    ("POST", "/v2/declarations", "customs"),
    ("POST", "/v2/dispatch", "dispatch"),
    ("POST", "/v2/scans", "warehouse"),
    ("GET", "/v2/invoices", "invoicing"),
    ("POST", "/v2/telemetry", "telematics"),
    ("POST", "/v2/claims", "claims"),
    ("GET", "/v2/reports", "reporting"),
];

pub fn find_service(name: &str) -> usize {
    SERVICES
        .iter()
        .position(|service| service.name == name)
        .expect("every callee is in SERVICES")
}

const fn define_service(
    name: &'static str,
    subject: &'static str,
    format: LogFormat,
    callees: &'static [&'static str],
) -> Service {
    Service {
        name,
        subject,
        format,
        callees,
    }
}

pub const SERVICES: [Service; 70] = [
    define_service("gateway", "request", Json, &["auth", "rate-limiter"]),
    define_service(
        "checkout",
        "checkout",
        Json,
        &["pricing", "fraud", "notifications"],
    ),
    define_service("payment", "charge", Logfmt, &["ledger"]),
    define_service("inventory", "stock", Text, &[]),
    define_service("auth", "token", Logfmt, &["sessions", "permissions"]),
    define_service("rate-limiter", "quota", Logfmt, &[]),
    define_service("sessions", "session", Pino, &[]),
    define_service("permissions", "role", Json, &[]),
    define_service(
        "pricing",
        "price",
        Ecs,
        &["contracts", "currency", "fuel-surcharge"],
    ),
    define_service("contracts", "contract", Text, &["cache"]),
    define_service("currency", "exchange rate", Json, &[]),
    define_service("fuel-surcharge", "surcharge", Docker, &[]),
    define_service("fraud", "risk score", Json, &["accounts", "sanctions"]),
    define_service("accounts", "account", Text, &["cache"]),
    define_service("sanctions", "sanctions list", Ecs, &[]),
    define_service("ledger", "ledger entry", Text, &[]),
    define_service("notifications", "notification", Pino, &["email", "sms"]),
    define_service("email", "email", Docker, &[]),
    define_service("sms", "text message", Docker, &[]),
    define_service("cache", "cache entry", Logfmt, &[]),
    define_service(
        "tracking",
        "shipment status",
        Json,
        &["shipments", "positions", "eta", "milestones"],
    ),
    define_service("shipments", "shipment", Text, &["cache", "accounts"]),
    define_service("positions", "position", Logfmt, &["geofences", "cache"]),
    define_service("geofences", "geofence", Json, &[]),
    define_service(
        "eta",
        "arrival estimate",
        Ecs,
        &["traffic", "weather", "routing"],
    ),
    define_service("traffic", "traffic report", Docker, &[]),
    define_service("weather", "forecast", Pino, &[]),
    define_service("routing", "route plan", Logfmt, &["maps", "tolls"]),
    define_service("maps", "map tile", Json, &["cache"]),
    define_service("tolls", "toll", Docker, &[]),
    define_service("milestones", "milestone", Json, &[]),
    define_service(
        "quotes",
        "quote",
        Pino,
        &["addresses", "pricing", "routing", "carriers", "emissions"],
    ),
    define_service("addresses", "address", Json, &["geocoder"]),
    define_service("geocoder", "coordinate", Logfmt, &["cache"]),
    define_service("carriers", "carrier offer", Text, &["capacity"]),
    define_service("capacity", "capacity", Json, &["cache"]),
    define_service("emissions", "emission estimate", Ecs, &[]),
    define_service(
        "schedules",
        "timetable",
        Json,
        &["vessels", "rail", "flights", "carriers"],
    ),
    define_service("vessels", "sailing", Text, &["ports"]),
    define_service("ports", "port call", Logfmt, &["weather"]),
    define_service("rail", "rail slot", Docker, &[]),
    define_service("flights", "air cargo slot", Pino, &[]),
    define_service(
        "bookings",
        "booking",
        Text,
        &[
            "shipments",
            "carriers",
            "containers",
            "insurance",
            "labels",
            "notifications",
        ],
    ),
    define_service("containers", "container", Json, &[]),
    define_service("insurance", "policy", Ecs, &[]),
    define_service("labels", "shipping label", Docker, &["documents"]),
    define_service("documents", "document", Pino, &["object-store"]),
    define_service("object-store", "object", Logfmt, &[]),
    define_service(
        "customs",
        "declaration",
        Text,
        &["tariffs", "sanctions", "hazmat", "documents", "shipments"],
    ),
    define_service("tariffs", "tariff", Json, &["currency"]),
    define_service("hazmat", "dangerous goods class", Ecs, &[]),
    define_service(
        "dispatch",
        "assignment",
        Json,
        &["drivers", "vehicles", "routing", "notifications"],
    ),
    define_service("drivers", "driver", Pino, &["shifts"]),
    define_service("shifts", "shift", Docker, &[]),
    define_service("vehicles", "vehicle", Json, &["maintenance"]),
    define_service("maintenance", "service record", Text, &[]),
    define_service(
        "warehouse",
        "pallet scan",
        Logfmt,
        &["docks", "picking", "shipments", "labels"],
    ),
    define_service("docks", "dock door", Json, &[]),
    define_service("picking", "pick list", Docker, &[]),
    define_service(
        "invoicing",
        "invoice",
        Text,
        &["tax", "ledger", "contracts", "documents"],
    ),
    define_service("tax", "tax rate", Ecs, &[]),
    define_service(
        "telematics",
        "sensor reading",
        Logfmt,
        &["positions", "cold-chain", "vehicles"],
    ),
    define_service("cold-chain", "temperature record", Json, &["webhooks"]),
    define_service("webhooks", "webhook", Pino, &[]),
    define_service(
        "claims",
        "claim",
        Text,
        &["insurance", "shipments", "support", "documents"],
    ),
    define_service("support", "ticket", Pino, &["search"]),
    define_service("search", "search result", Ecs, &[]),
    define_service(
        "reporting",
        "report",
        Json,
        &["analytics", "audit", "search"],
    ),
    define_service("analytics", "aggregate", Docker, &["object-store"]),
    define_service("audit", "audit record", Logfmt, &[]),
];
