//! Values that look like IDs and identify no request, and what surrounds real IDs.

use super::WordTable;

/// What loggers write for "no value". No spelling of these has a key.
pub static NULL_VALUES: WordTable<()> = WordTable::new(&[(
    (),
    "null nil <nil> (null) none <none> undefined unknown n/a na false ignored_trace",
)]);

/// Placeholders and their parts that the test for a pronounceable word does not recognise.
pub static PLACEHOLDER_WORDS: WordTable<()> = WordTable::new(&[(
    (),
    "no not non nan off sys app api cli web job jobs bg ctx id req request requests reqid requestid queue context
     system sync async startup background healthcheck health bootstrap empty init initialization tbd n a x xxx",
)]);

/// What precedes the number of a counter, as in Fastify's `req-1`.
pub static COUNTER_PREFIXES: WordTable<()> = WordTable::new(&[(
    (),
    "r rq req request rid id conn connection call msg op seq tx txn job task corr",
)]);

/// What a tracer puts before the ID in a value: SkyWalking's label and the URN of a UUID.
pub const VALUE_LABELS: [&str; 2] = ["TID:", "urn:uuid:"];

/// What precedes a UUID in OpenStack's request IDs.
pub const UUID_PREFIX: &str = "req-";

/// The members of AWS X-Ray's header that have the trace and the parent span.
pub const ROOT_MEMBER: &str = "Root=";
pub const PARENT_MEMBER: &str = "Parent=";

/// What starts Google Cloud's resource name of a trace, whose last segment is the ID.
pub const RESOURCE_PREFIX: &str = "projects/";
