//! Lines whose values have a position instead of a name. [`crate::text::template`] describes the syntax.

use crate::Level;

/// Columns around a quoted HTTP request line. The first row that matches applies.
pub struct RequestRow {
    /// Matched from the request backwards. Any text may precede it.
    pub before: &'static str,
    pub after: &'static str,
    /// Optional further columns. The first that matches applies.
    pub tails: &'static [&'static str],
    /// The columns identify the layout even if the request line is malformed.
    pub accepts_any_request: bool,
}

const COMBINED_COLUMNS: &str =
    "{:quoted}? {status:number} {bytes:number}? {referrer:quoted}? {user_agent:quoted}?";

pub const REQUEST_ROWS: &[RequestRow] = &[
    // Envoy. Istio adds the response details after the flags.
    RequestRow {
        before: "[{}]",
        after: "{status:number} {response_flags} {:text}* {bytes_received:number} {bytes:number} \
                {duration_ms:number} {upstream_duration_ms:number} {forwarded_for:quoted}? {user_agent:quoted}? \
                {request_id:quoted}? {authority:quoted}? {upstream_host:quoted}?",
        tails: &[],
        accepts_any_request: true,
    },
    // nginx, Apache, Varnish and Tomcat.
    RequestRow {
        before: "{client} {} {user} [{:span}]",
        after: COMBINED_COLUMNS,
        tails: &[
            // ingress-nginx.
            "{request_length:number} {request_time:number} [{upstream_name:span}] [{:span}]? {upstream_addr:list} \
             {upstream_response_length:list} {upstream_response_time:list} {upstream_status:list}",
            // Traefik.
            "{:number} {router:quoted} {server_url:quoted} {duration}",
        ],
        accepts_any_request: true,
    },
    // HAProxy's httplog and httpslog.
    RequestRow {
        before: "{client:host}:{} [{}] {frontend:name} {backend}/{server} \
                 {:number}/{:number}/{:number}/{:number}/{duration_ms:number} {status:number} {bytes:number} \
                 {} {} {termination_state} {}/{}/{}/{}/{retries:number} {:number}/{:number}",
        after: "",
        tails: &[],
        accepts_any_request: true,
    },
    // AWS Application and Classic Load Balancers.
    RequestRow {
        before: "{elb} {client:host}:{} {target} {request_processing_time:number} {target_processing_time:number} \
                 {response_processing_time:number} {status|elb_status_code:number} {target_status_code:number} \
                 {bytes_received|received_bytes:number} {bytes|sent_bytes:number}",
        after: "{user_agent:quoted}? {ssl_cipher}? {ssl_protocol}? {target_group_arn}? {x-amzn-trace-id:quoted}? \
                {domain_name:quoted}?",
        tails: &[],
        accepts_any_request: true,
    },
    // Amazon S3.
    RequestRow {
        before: "{bucket} [{:span}] {client} {user} {request_id} {operation} {key}",
        after: "{status:number} {error_code} {bytes:number} {object_size:number} {duration_ms:number} {:number} \
                {referrer:quoted} {user_agent:quoted}",
        tails: &[],
        accepts_any_request: true,
    },
    // nginx and Apache with one more column before the request.
    RequestRow {
        before: "{client} - {user} [{:span}] {}",
        after: COMBINED_COLUMNS,
        tails: &[],
        accepts_any_request: false,
    },
    // Django's development server, and any other line with a timestamp in brackets before the request.
    RequestRow {
        before: "[{:span}]",
        after: COMBINED_COLUMNS,
        tails: &[],
        accepts_any_request: true,
    },
    // OpenStack, uvicorn and any other line with a request.
    RequestRow {
        before: "",
        after: "status:? {status:number}? {bytes:number}? {referrer:quoted}? {user_agent:quoted}?",
        tails: &[],
        accepts_any_request: false,
    },
];

/// Columns from a fixed position on. The first row that matches applies.
pub struct Row {
    pub columns: &'static str,
    /// The level of every such line.
    pub level: Option<Level>,
    /// The line describes a request, and clients chose part of its text.
    pub is_access: bool,
}

const fn create_row(columns: &'static str) -> Row {
    Row {
        columns,
        level: None,
        is_access: false,
    }
}

const fn create_access_row(columns: &'static str) -> Row {
    Row {
        is_access: true,
        ..create_row(columns)
    }
}

pub(super) const fn create_level_row(level: Level, columns: &'static str) -> Row {
    Row {
        level: Some(level),
        ..create_row(columns)
    }
}

/// From the start of a line without a level, or from the end of its syslog header.
pub const LINE_ROWS: &[Row] = &[
    // Redis and Valkey, with and without a year.
    create_row("{pid:number}:{} {:number} {} {:number} {} {@level:symbol}"),
    create_row("{pid:number}:{} {:number} {} {} {@level:symbol}"),
    // The level of an Erlang report.
    create_row("={@level} REPORT===="),
    // `dmesg -x`, which pads the facility and the level.
    create_row("{} :{@level} :"),
    create_row("{}:{@level} :"),
    // Squid.
    create_access_row(
        "{:number} {duration_ms:number} {client} {cache_result}/{status:number} {bytes:number} {method} {url} \
         {user} {hierarchy}/{server} {content_type}",
    ),
    // HAProxy's httplog with other columns before the request, or without it.
    create_access_row(
        "{client:host}:{:number} [{}] {frontend:name} {backend}/{server} \
         {:number}/{:number}/{:number}/{:number}/{duration_ms:number} {status:number} {bytes:number}",
    ),
    // HAProxy's tcplog.
    create_access_row(
        "{client:host}:{:number} [{}] {frontend:name} {backend}/{server} {:number}/{:number}/{duration_ms:number} \
         {bytes:number} {termination_state}",
    ),
    // HAProxy's connection errors.
    create_access_row("{client:host}:{:number} [{:number}/{}/{:number}:{}] {frontend}/{}:"),
    // Gin.
    create_access_row(
        "[GIN] {} - {} | {status:number} | {duration} | {client} | {method} {url:quoted}",
    ),
    // AWS Network Load Balancer.
    create_access_row(
        "tls {:number} {} {elb} {listener} {client:host}:{} {destination} {duration_ms|connection_time:number} \
         {tls_handshake_time:number} {bytes_received|received_bytes:number} {bytes|sent_bytes:number}",
    ),
];

/// From the start of the message of a line without a level.
pub const LEVEL_ROWS: &[Row] = &[
    // Telegraf, Tarantool, etcd before 3.4, and Android's `time` format.
    create_row("{@level:letter}!"),
    create_row("[{:number}] {} {@level:letter}>"),
    create_row("{@level:letter} |"),
    create_row("{@level:letter}/{:span}({:span}):"),
    // MongoDB's debug levels before 4.4.
    create_level_row(Level::Debug, "D{:number} {} [{:span}]"),
    // MySQL 8 and PgBouncer.
    create_level_row(Level::Info, "{:number} [System] [MY-{}]"),
    create_level_row(Level::Info, "[{:number}] LOG"),
    // A tag before the level, and NestJS, which has a context there.
    create_row("LOG [{@level:level}]"),
    create_level_row(Level::Info, "LOG [{:span}]"),
    // logr's stdr, whose other records start with a verbosity.
    create_level_row(Level::Error, "\"msg\"={:quoted} \"error\"={:rest}"),
    create_level_row(Level::Error, "{:host}: \"msg\"={:quoted} \"error\"={:rest}"),
    // The diagnostics of PHP that have no level's name.
    create_level_row(Level::Warn, "PHP Deprecated:"),
    create_level_row(Level::Warn, "PHP Strict Standards:"),
];

/// From the start of any message.
pub const MESSAGE_ROWS: &[Row] = &[
    // The slow statements of Postgres.
    create_row("duration: {duration_ms:number} ms"),
    // Celery's task logger and worker.
    create_row("{task}[{task_id:uuid}]:"),
    create_row("Task {task}[{task_id:uuid}]{:rest}"),
    create_row("Received task: {task}[{task_id:uuid}]"),
    // RQ, Sidekiq before 6, Huey and Active Job.
    create_row("{queue}: Job OK ({task_id:uuid})"),
    create_row("{queue}: {:span}) ({task_id:uuid})"),
    create_row("{:number} TID-{} {task} JID-{task_id}"),
    create_row("Executing {task}: {task_id:uuid}"),
    create_row("[ActiveJob] [{task}] [{task_id:uuid}]"),
    create_row("[ActiveJob] Enqueued {task} (Job ID: {task_id:uuid})"),
    // Postfix and sendmail.
    create_row("{queue_id:code}:"),
];

/// From the start of a line without a timestamp.
pub const TIME_ROWS: &[Row] = &[
    // auditd, also as `ausearch -i` prints it.
    create_row("node={}? type={} msg=audit({@time:number}:{:number}){:rest}"),
    create_row("node={}? type={} msg=audit({@time:span}){:rest}"),
    // Rails, with or without tags.
    create_row("[{:span}]* Started {} {:quoted} for {} at {@time:rest}"),
    // The report headers of Erlang.
    create_row("={} REPORT==== {@time} ==="),
];

/// The labels with which nginx appends a request's context to an error, in their order, and the names of their fields.
/// The first two are always present.
pub const CONTEXT_LABELS: [(&str, &str); 8] = [
    (", client: ", "client"),
    (", server: ", "server"),
    (", login: ", "user"),
    (", request: ", "request"),
    (", subrequest: ", "subrequest"),
    (", upstream: ", "upstream"),
    (", host: ", "host"),
    (", referrer: ", "referrer"),
];

/// The columns with which a message of Apache's error log starts. The second has the client's address.
pub const ERROR_COLUMN_LABELS: [&str; 2] = ["[pid ", "[client "];

/// What precedes the application and the thread name in the header of Spring Boot, and the width of that name.
pub const SERVICE_MARKER: &str = " ---";
pub const SERVICE_THREAD_WIDTH: usize = 15;
pub const MAIN_THREAD: &str = "main";
/// Of the threads of Spring Boot's default executor.
pub const TASK_THREAD_PREFIX: &str = "task-";
/// What precedes a thread's number in the pools of Spring, its servers and the JDK.
pub const THREAD_POOL_SUFFIXES: [&str; 7] = [
    "-exec-",
    "tomcat-handler-",
    "scheduling-",
    "-thread-",
    "-nio-",
    "-epoll-",
    "virtual-",
];

/// The width of the code that follows the level in a CSV row. In Postgres's CSV log it is the SQLSTATE.
pub const CSV_CODE_WIDTH: usize = 5;

/// What starts the lines of a record that consist of `Name: value` pairs, as in MySQL's slow query log.
pub const COMMENT_PREFIX: &str = "# ";

/// What rsyslog writes for a tab, a line feed and a carriage return.
pub const CONTROL_ESCAPES: [&str; 3] = ["#011", "#012", "#015"];

/// What rsyslog writes for the escape byte and the bracket that start a color code.
pub const COLOR_ESCAPE: &str = "#033[";

/// Names that a source's `format` may have. `auto` recognises these line by line, so naming one changes nothing.
pub const RECOGNISED_FORMATS: [&str; 14] = [
    "auto", "json", "logfmt", "docker", "cri", "syslog", "klog", "nginx", "apache", "envoy",
    "postgres", "otlp", "haproxy", "ltsv",
];
