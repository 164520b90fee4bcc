//! Values that look like IDs and identify no request, and what surrounds real IDs.

use super::WordTable;

/// What loggers write for "no value". No spelling of these has a key.
pub static NULL_VALUES: WordTable<()> = WordTable::new(&[(
    (),
    "null nil <nil> (null) none <none> undefined unknown n/a na false ignored_trace",
)]);

/// Parts of placeholders that count only as whole words.
pub static PLACEHOLDER_WORDS: WordTable<()> = WordTable::new(&[(
    (),
    "no not non nan off bg id tbd n a x xxx reqid is in of to my db ui yet",
)]);

/// What loggers write in place of an ID: that there is none, or which part of the program runs outside a request.
pub static PLACEHOLDER_STEMS: WordTable<()> = WordTable::new(&[(
    (),
    "absent anon anonymous applicable assign available blank changeme default define disable dummy empty error
     example fail fake fallback false foo bar generate generic ignore initial invalid known miss mock nobody none
     nothing null object omit other pending placeholder present provide random redact require sample set skip specified
     string stub temp test todo true unique valid value void zero

     context correlation ctx guid header parent req request root session span trace tracing track transaction uuid

     admin agent api app application async audit auto automatic back background backend base batch beat boot bootstrap
     broker cache call callback celery check clean cleanup cli client cluster command common config console consume
     core cron daemon data database debug demo deploy dev direct event exec external front frontend gateway global
     grpc handle health healthz heart host http idle index info init initialization initialize inner internal job
     kafka kernel launch listen live livez load local log loop main maintenance manual master message metric migrate
     monitor node offline ping poll pool probe process prod produce proxy purge queue rake ready readyz refresh
     reload retry run runtime schedule script seed self server service setup shared shell shutdown sidekiq stage
     start startup static status stop sweep sync sys system task thread tick time timeout trigger update user
     warm warmup watch watchdog web webhook work",
)]);

/// What can precede and follow a word of [`PLACEHOLDER_STEMS`].
pub static WORD_PREFIXES: WordTable<()> = WordTable::new(&[((), "no non not un pre post")]);
pub static WORD_SUFFIXES: WordTable<()> =
    WordTable::new(&[((), "s d r rs ed er ers or ing ner ted id")]);

/// Endings of long English words that the tables lack, such as `reconciler`.
pub const WORD_ENDINGS: [&str; 22] = [
    "tion", "sion", "ment", "ness", "ance", "ence", "able", "less", "ing", "ted", "ned", "led",
    "ied", "ler", "ter", "tor", "ker", "her", "der", "zer", "per", "ery",
];

/// The endings of the few long English words whose last letter is a vowel other than `e`.
pub const VOWEL_ENDINGS: [&str; 7] = ["data", "schema", "info", "api", "ia", "io", "ica"];

/// What precedes the number of a counter, as in Fastify's `req-1`.
pub static COUNTER_PREFIXES: WordTable<()> = WordTable::new(&[(
    (),
    "r rq req request rid id conn connection call msg op seq tx txn job task corr",
)]);

/// What a tracer puts before the ID in a value: SkyWalking's label and the URN of a UUID.
pub const VALUE_LABELS: [&str; 2] = ["TID:", "urn:uuid:"];

/// What Rust, Java, Python and Scala print before the brackets or quotes around a value.
pub const WRAPPER_TYPES: [&str; 8] = [
    "Some",
    "Ok",
    "RequestId",
    "Optional",
    "UUID",
    "TraceId",
    "SpanId",
    "b",
];

/// The punctuation of a sentence that may follow an ID without a space.
pub const ID_TERMINATORS: [&str; 9] = ["..", "…", "，", "。", "；", "、", "）", "】", "！"];
pub const WIDE_BRACKETS: [&str; 2] = ["【", "（"];

/// What precedes a UUID in OpenStack's request IDs.
pub const UUID_PREFIX: &str = "req-";

/// The members of AWS X-Ray's header that have the trace and the parent span.
pub const ROOT_MEMBER: &str = "Root=";
pub const PARENT_MEMBER: &str = "Parent=";

/// What starts Google Cloud's resource name of a trace, whose last segment is the ID.
pub const RESOURCE_PREFIX: &str = "projects/";

/// Matches the labels of [`super::names::ID_NAMES`] whose values need not be hex, and little else.
pub const LABEL_PATTERN: &str = r#"(?-u)(?:[Tt]race|TRACE|[Rr]eq|REQ|orrelation|ORRELATION)[-_.A-Za-z]{0,12}(?: [Ii][Dd])?[\\"']* ?[:=]"#;
