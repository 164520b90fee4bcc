//! The lines that start or continue a record of several lines.

/// A record that starts with the first of these has all lines up to the next that starts with either. The second
/// starts a record unless it directly follows the first. They are those of MySQL's and MariaDB's slow query log.
pub const BLOCK_STARTS: [&str; 2] = ["# Time: ", "# User@Host: "];

/// Lines without a leading timestamp that start a record as one with a timestamp does: a prefix and a template.
pub const RECORD_STARTS: [(&str, &str); 2] = [
    // The general log of MariaDB and MySQL has a timestamp only on the first record of each second.
    ("\t\t", "{:number} {:command}"),
    // The reports of Erlang.
    ("=", "={} REPORT===="),
];

/// The words of Postgres that, followed by [`DETAIL_SEPARATOR`], continue the previous line of the same process.
pub const DETAIL_WORDS: [&str; 7] = [
    "DETAIL",
    "HINT",
    "STATEMENT",
    "CONTEXT",
    "QUERY",
    "LOCATION",
    "BACKTRACE",
];
pub const DETAIL_SEPARATOR: [u8; 3] = *b":  ";

/// What precedes a message of Postgres at the level `LOG` in its `csvlog`, and the level's name in its `jsonlog`.
pub const CSV_MESSAGE_PREFIX: &str = ",LOG,00000,\"";
pub const POSTGRES_LEVEL_NAME: &str = "error_severity";

/// What Django logs without a header about a request, before that request's access line.
pub const RESPONSE_REPORTS: [&str; 8] = [
    "Internal Server Error: /",
    "Service Unavailable: /",
    "Bad Request: /",
    "Unauthorized: /",
    "Forbidden: /",
    "Forbidden (",
    "Not Found: /",
    "Method Not Allowed",
];

/// The first line of a Python traceback.
pub const TRACEBACK: &str = "Traceback (most recent call last):";

/// The same for a group of exceptions, and what precedes each of its later lines.
pub const GROUP_TRACEBACK: &str = "  + Exception Group Traceback (most recent call last):";
pub const GROUP_MARGIN: &str = "  | ";

/// In the prefix of a traceback's lines, OpenStack leaves out or changes the columns from this one on.
pub const TRACEBACK_CONTEXT_COLUMN: &str = "[instance";

/// What follows the indentation of a stack frame of Java, Node and .NET.
pub const CALL_PREFIX: &str = "at ";

/// What follows the indentation of a stack frame of those and Python.
pub const FRAME_PREFIXES: [&str; 3] = [CALL_PREFIX, "File \"", "... "];

/// What precedes the line number that ends a frame of .NET.
pub const LINE_NUMBER_LABEL: &str = ":line ";

/// The line before PHP's frames, which have the form `#0 file(3): call()`, or `1. call() file:3` with Xdebug.
pub const NUMBERED_TRACE_START: &str = "Stack trace:";

/// Indented lines of a stack trace that are no frames: those of Java, PHP and .NET.
pub const TRACE_REMARKS: [&str; 3] = ["Suppressed: ", "thrown in ", "--- End of "];

/// A Python frame with its indentation.
pub const TRACEBACK_FRAME: &str = "  File \"";

/// The ends of the first frame of a Python script, and of a module that `python -m` runs.
pub const OUTERMOST_FUNCTIONS: [&str; 2] = [" in <module>", " in _run_module_as_main"];

/// What a message has if it is about an exception that the program has handled.
pub const FAILURE_STEMS: [&str; 10] = [
    "fail",
    "error",
    "exception",
    "retry",
    "ignor",
    "skip",
    "could not",
    "cannot",
    "unable",
    "fall",
];

/// Further words of a record whose logger may add a stack trace. A crash after such a record is still no part of it.
pub const INCIDENT_STEMS: [&str; 16] = [
    "abort",
    "broken",
    "caught",
    "couldn't",
    "can't",
    "denied",
    "disconnect",
    "interrupt",
    "invalid",
    "not found",
    "problem",
    "refus",
    "reject",
    "timed out",
    "unexpected",
    "stack",
];

/// Words of the last records of a server's start-up, after which its log may get only what the application prints.
pub const START_UP_STEMS: [&str; 7] = [
    "started",
    "startup",
    "listening",
    " ready",
    "running on",
    "deployment of",
    "initialized",
];

/// What starts a further exception of a Java stack trace. Logback's `%rEx` prints the root cause first.
pub const CAUSE_PREFIXES: [&str; 2] = ["Caused by: ", "Wrapped by: "];

/// What a line between two stack traces has if both are of one error.
pub const CAUSE_STEMS: [&str; 7] = [
    "caused by",
    "wrapped by",
    "root cause",
    "nested",
    "next exception",
    "inner exception",
    "traceback",
];

/// What starts the event of a record of java.util.logging's `XMLFormatter`, and what encloses its level on a later line.
pub const XML_TIME_TAG: &str = "<date>";
pub const XML_LEVEL_TAGS: [&str; 2] = ["<level>", "</level>"];

/// What the line of an exception has if its message may include the traceback of another process.
pub const REMOTE_STEMS: [&str; 3] = ["remoteerror:", "remoteexception:", "_remote:"];

/// What starts a suppressed exception that precedes the stack trace of its error.
pub const SUPPRESSED_PREFIX: &str = "Also: ";

/// What encloses the traceback of another process in the message of a Python exception.
pub const TRACEBACK_QUOTE: &str = r#"""""#;

/// The frame that loguru marks as the one that has caught the exception.
pub const MARKED_FRAME: &str = "> File \"";

/// Lines that belong to a stack trace even if no earlier line does: those of Java, Go, Rust and PHP.
pub const TRACE_STARTS: [&str; 7] = [
    CAUSE_PREFIXES[0],
    CAUSE_PREFIXES[1],
    "goroutine ",
    "stack backtrace:",
    NUMBERED_TRACE_START,
    TRACEBACK,
    GROUP_TRACEBACK,
];

/// Lines that continue a stack trace or a crash report of Python, Go, .NET, Rust or Node.
pub const TRACE_LINES: [&str; 17] = [
    CHAIN_LINES[0],
    CHAIN_LINES[1],
    "created by ",
    "panic(",
    "PC=0x",
    "signal arrived during ",
    "--- End of ",
    "Current thread 0x",
    "Thread 0x",
    "Extension modules: ",
    "note: run with ",
    "note: Some details are omitted",
    "fatal runtime error: ",
    "^",
    "Emitted 'error' event ",
    "Node.js v",
    "----- Native stack trace",
];

/// The last function of a stack that Go's pkg/errors prints.
pub const GO_OUTERMOST_FUNCTION: &str = "runtime.goexit";

/// What starts an exception of Elixir, and the lines after its frames in the report of a process.
pub const ELIXIR_EXCEPTION_PREFIX: &str = "** (";
pub const ELIXIR_REPORT_LINES: [&str; 5] = [
    "Process Label: ",
    "Last message",
    "State: ",
    "Client ",
    "Function: ",
];

/// The ends of the names of exception types. A dotted name with the first may have a message of several lines.
pub const EXCEPTION_SUFFIXES: [&str; 3] = ["Exception", "Error", "Throwable"];

/// The ends of further type names that can end a Python traceback.
pub const TYPE_SUFFIXES: [&str; 6] = [
    "Exception",
    "Interrupt",
    "Exit",
    "Iteration",
    "Timeout",
    "NotFound",
];

/// What the drivers of Postgres put on the line after the server's message.
pub const DRIVER_DETAILS: [&str; 5] = [
    "  Detail: ",
    "  Hint: ",
    "  Position: ",
    "  Where: ",
    "LINE ",
];

/// What Python prints between the tracebacks of two chained exceptions.
pub const CHAIN_LINES: [&str; 2] = ["During handling of ", "The above exception "];

/// The starts of further lines in the messages of SQLAlchemy's and psycopg's exceptions.
pub const EXCEPTION_DETAILS: [&str; 4] = [
    "[SQL: ",
    "[parameters: ",
    "(Background on this error",
    "LINE ",
];

/// What pydantic prints in the indented line below the name of an invalid field.
pub const VALIDATION_MARKERS: [&str; 2] = [" [type=", " (type="];

pub const HTTP_METHODS: [&str; 7] = ["GET", "POST", "PUT", "DELETE", "PATCH", "HEAD", "OPTIONS"];
