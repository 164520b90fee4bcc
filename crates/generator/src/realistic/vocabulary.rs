//! The words and sentence patterns of realistic logs. Each list is in descending order of frequency.
//!
//! No entry has a double quote or a backslash, or a phrase by which the benchmark's model selects lines, such
//! as `retrying`.

pub const NOUNS: [&str; 64] = [
    "shipment",
    "manifest",
    "pallet",
    "carrier",
    "invoice",
    "lane",
    "depot",
    "waybill",
    "parcel",
    "container",
    "booking",
    "tariff",
    "berth",
    "trailer",
    "voucher",
    "permit",
    "crate",
    "convoy",
    "seal",
    "tender",
    "rebate",
    "wagon",
    "customer",
    "address",
    "quote",
    "driver",
    "vessel",
    "broker",
    "partition",
    "replica",
    "snapshot",
    "lease",
    "cursor",
    "offset",
    "bucket",
    "channel",
    "socket",
    "schema",
    "token",
    "policy",
    "quota",
    "worker",
    "journal",
    "segment",
    "checkpoint",
    "mailbox",
    "webhook",
    "ledger",
    "surcharge",
    "forklift",
    "gantry",
    "hopper",
    "reefer",
    "tanker",
    "barge",
    "courier",
    "receipt",
    "customs",
    "embargo",
    "freight",
    "payload",
    "beacon",
    "sensor",
    "terminal",
];

pub const VERBS: [&str; 32] = [
    "loaded",
    "updated",
    "resolved",
    "queued",
    "flushed",
    "merged",
    "skipped",
    "validated",
    "fetched",
    "evicted",
    "scheduled",
    "acquired",
    "released",
    "refreshed",
    "published",
    "consumed",
    "compacted",
    "archived",
    "assigned",
    "detached",
    "reconciled",
    "promoted",
    "replayed",
    "throttled",
    "renewed",
    "expired",
    "migrated",
    "encoded",
    "signed",
    "rebalanced",
    "drained",
    "registered",
];

pub const MODIFIERS: [&str; 32] = [
    "for", "from", "in", "with", "to", "after", "on", "by", "the", "new", "stale", "pending",
    "inbound", "outbound", "bonded", "chilled", "oversize", "partial", "sealed", "overdue",
    "domestic", "priority", "returned", "unsigned", "draft", "local", "remote", "cached", "empty",
    "default", "without", "before",
];

/// Combine into the names of people, places and products.
pub const SYLLABLES: [&str; 32] = [
    "an", "ber", "co", "da", "el", "fin", "gor", "ha", "is", "jo", "ka", "lin", "mar", "no", "ol",
    "pe", "quin", "ro", "sa", "tor", "ul", "ven", "wil", "xa", "yor", "zu", "bra", "sten", "mi",
    "dor", "lu", "vik",
];

pub const CLASS_SUFFIXES: [&str; 8] = [
    "Service",
    "Repository",
    "Client",
    "Manager",
    "Resolver",
    "Cache",
    "Listener",
    "Scheduler",
];

/// The variable parts of a statement.
pub const ARGUMENTS: [&str; 12] = [
    "{~100000}",
    "{uuid}",
    "{decimal}ms",
    "{name}",
    "{shipment_id}",
    "{server_ip}:{~60000}",
    "0x{hex}",
    "/var/lib/freight/{noun}/{name}-{9999}.dat",
    "[{~500}, {~500}, {~500}]",
    "{email}",
    "{noun}-{~64}",
    "({~4000} of {~90000} bytes)",
];

pub const ERRORS: [&str; 14] = [
    "read tcp {server_ip}:{60000}->{server_ip}:5432: connection reset by peer",
    "call to {name}.{noun}.svc.cluster.local timed out after {~40000}ms",
    "deadlock detected: process {60000} waits for ShareLock on transaction {900000000}",
    "java.lang.NullPointerException: cannot invoke {class}.get() because {noun} is null",
    "context deadline exceeded while {noun} {uuid} was {verb}",
    "duplicate key value violates unique constraint {noun}_{noun}_key for {shipment_id}",
    "dial tcp {server_ip}:{~60000}: connect: connection refused",
    "{noun} {name} of {email} was not found in {name} {name}",
    "x509: certificate for {name}.example.net is not valid for {name}.example.org",
    "unexpected token '{name}' at position {~9000} of the {modifier} {noun}",
    "circuit breaker {class} is open after {~200} failures",
    "no space left on device: /var/lib/freight/{noun}/{hex}.tmp",
    "the remote side said: {name} {modifier} {noun} {verb} {modifier} {name} {noun}",
    "pool {noun}-{16} is exhausted with {~900} waiters",
];

pub const SQL_STATEMENTS: [&str; 8] = [
    "SELECT s.id, s.state, s.total FROM {noun}s s JOIN {noun}_items i ON i.parent = s.id WHERE s.owner = {user_id} ORDER BY s.created DESC LIMIT {~100}",
    "UPDATE {noun}s SET state = '{name}', updated = now() WHERE id = '{shipment_id}'",
    "SELECT * FROM {noun}s WHERE id = {~9000000} FOR UPDATE",
    "INSERT INTO audit_{noun}s (owner, note) VALUES ({user_id}, '{name} {noun}')",
    "SELECT count(*) FROM {noun}s WHERE title ILIKE '%{name}%' AND weight > {~24000}",
    "DELETE FROM {noun}_locks WHERE holder = '{uuid}'",
    "SELECT id, price FROM {noun}_rates WHERE id IN ({~900000}, {~900000}, {~900000})",
    "COMMIT",
];

/// A route, and the pattern of its URLs.
pub const ENDPOINTS: [(&str, &str); 8] = [
    (
        "/v2/shipments/:id",
        "/v2/shipments/{~900000}?q={name}+{noun}&page={~40}&utm_source={campaign}&cursor={token}",
    ),
    (
        "/v2/rates",
        "/v2/rates?from={name}&to={name}&kg={~24000}&utm_source={campaign}",
    ),
    (
        "/v2/shipments/:id/events",
        "/v2/shipments/{~900000}/events?after={token}&utm_source={campaign}",
    ),
    ("/static/:file", "/static/{noun}/{name}.{hex}.js"),
    ("/v2/users/:id", "/v2/users/{user_id}?expand={noun}"),
    ("/v2/documents/:id", "/v2/documents/{uuid}/download"),
    (
        "/v2/search",
        "/v2/search?q={name}+{modifier}+{noun}&page={~40}&utm_source={campaign}",
    ),
    ("/help/:topic", "/help/{noun}/{verb}-{noun}.html"),
];

pub const REFERRERS: [&str; 5] = [
    "-",
    "https://app.freight.example/{noun}s/{~900000}",
    "https://search.example.com/url?q={name}+{noun}&ei={token}&usg={token}{token}",
    "https://{name}.example.org/blog/{noun}-{verb}-{name}",
    "https://mail.example.net/",
];

pub const USER_AGENTS: [&str; 6] = [
    "Mozilla/5.0 (Windows NT 10.0; Win64; x64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/1{~40}.0.6{9}.0 Safari/537.36",
    "Mozilla/5.0 (iPhone; CPU iPhone OS 1{9}_{~6} like Mac OS X) AppleWebKit/605.1.15 (KHTML, like Gecko) Mobile/15E148",
    "Mozilla/5.0 (Macintosh; Intel Mac OS X 10_15_7) AppleWebKit/605.1.15 (KHTML, like Gecko) Version/1{9}.{~6} Safari/605.1.15",
    "Mozilla/5.0 (X11; Linux x86_64; rv:1{~40}.0) Gecko/20100101 Firefox/1{~40}.0",
    "freight-sdk-java/{4}.{~30}.{~9} okhttp/4.12.0",
    "curl/8.{~12}.1",
];

pub const METHODS: [&str; 4] = ["GET", "POST", "PUT", "DELETE"];
pub const HTTP_STATUSES: [&str; 12] = [
    "200", "200", "200", "200", "304", "200", "201", "302", "200", "404", "401", "502",
];
pub const CAMPAIGNS: [&str; 5] = ["direct", "search", "newsletter", "partner", "social"];
pub const PLANS: [&str; 4] = ["free", "pro", "team", "enterprise"];
pub const COUNTRIES: [&str; 12] = [
    "US", "DE", "NL", "GB", "CN", "FR", "SG", "BR", "JP", "PL", "IN", "SE",
];
pub const CACHE_RESULTS: [&str; 3] = ["hit", "miss", "bypass"];
pub const FLAGS: [&str; 6] = [
    "new_quotes",
    "fast_customs",
    "eta_v3",
    "bulk_labels",
    "dark_mode",
    "rail_beta",
];
pub const ZONES: [&str; 3] = ["eu-west-1a", "eu-west-1b", "eu-west-1c"];
