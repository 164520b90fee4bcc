//! A query's regex, which is compiled at its first use and can be unloaded.
//!
//! A regex of ten characters can compile to megabytes. Parsing only estimates that size, so that an agent can reserve the
//! memory first, and free it while the query waits for other nodes.

use arc_swap::ArcSwapOption;
use regex::bytes::{Captures, Regex, RegexBuilder};
use regex_syntax::hir::{Class, Hir, HirKind, Repetition};
use regex_syntax::utf8::Utf8Sequences;
use std::fmt;
use std::sync::{Arc, Mutex};

/// The largest size of one compiled regex.
pub const MAX_REGEX_BYTES: usize = 4 << 20;
/// A state of the automaton, with its transitions.
const STATE_BYTES: usize = 32;
/// The same for a byte range of a Unicode class, whose sequences share some states.
const UTF8_RANGE_BYTES: usize = 16;
/// What every compiled regex has besides its states.
const BASE_BYTES: usize = 4 << 10;
/// The library's limit on one thread's lazily built DFA.
const MAX_CACHE_BYTES: usize = 2 << 20;
/// A state of that DFA.
const CACHED_STATE_BYTES: usize = 1 << 10;

/// Its clones share one program.
#[derive(Clone)]
pub struct LazyRegex(Arc<SharedRegex>);

struct SharedRegex {
    text: String,
    has_crlf: bool,
    size_bytes: usize,
    cache_bytes: usize,
    group_names: Vec<String>,
    program: ArcSwapOption<Regex>,
    /// Held during a compilation, so that the threads of a scan compile it once.
    compilation: Mutex<()>,
}

impl LazyRegex {
    /// With `has_crlf`, `\r` also ends a line. The error names the fault in `text`.
    pub fn parse(text: &str, has_crlf: bool) -> Result<LazyRegex, String> {
        let mut parser = regex_syntax::ParserBuilder::new();
        let parsed = parser.utf8(false).crlf(has_crlf).build().parse(text);
        let hir = parsed.map_err(|error| describe_error(&error))?;
        let size_bytes = estimate_size(&hir);
        if size_bytes > MAX_REGEX_BYTES {
            compile_program(text, has_crlf, MAX_REGEX_BYTES)
                .map_err(|error| describe_error(&error))?;
        }
        Ok(LazyRegex(Arc::new(SharedRegex {
            text: text.to_owned(),
            has_crlf,
            size_bytes: size_bytes.saturating_add(BASE_BYTES).min(MAX_REGEX_BYTES),
            // Each class can double the number of states, as in `a.{20}b`.
            cache_bytes: (CACHED_STATE_BYTES
                .saturating_mul(2usize.saturating_pow(count_classes(&hir))))
            .min(MAX_CACHE_BYTES),
            group_names: list_group_names(&hir),
            program: ArcSwapOption::empty(),
            compilation: Mutex::new(()),
        })))
    }

    pub fn as_str(&self) -> &str {
        &self.0.text
    }

    /// An estimate of the size that [`MAX_REGEX_BYTES`] limits.
    pub fn get_size_bytes(&self) -> usize {
        self.0.size_bytes
    }

    /// An estimate of the memory of its programs and those of a scan's prefilter, and of the caches of `thread_count` threads.
    pub fn estimate_memory(&self, thread_count: usize) -> usize {
        self.0.size_bytes * 5 / 2 + thread_count * self.0.cache_bytes
    }

    /// The names of the named groups, from left to right.
    pub fn get_group_names(&self) -> &[String] {
        &self.0.group_names
    }

    /// Whether `other` is a clone of this regex.
    pub fn shares_program(&self, other: &LazyRegex) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    pub fn is_match(&self, text: &[u8]) -> bool {
        self.use_program(|program| program.is_match(text))
    }

    /// Like [`Regex::captures_iter`], whose iterator would borrow the program.
    pub fn iterate_captures<'t>(&self, text: &'t [u8]) -> impl Iterator<Item = Captures<'t>> {
        let mut previous_end = None;
        let find_next = move |program: &Regex, previous_end: Option<usize>| {
            let start = previous_end.unwrap_or(0);
            let captures = program.captures_at(text, start)?;
            // An empty match at the end of the previous one does not count.
            match Some(captures.get_match().end()) == previous_end {
                true => (start < text.len()).then(|| program.captures_at(text, start + 1))?,
                false => Some(captures),
            }
        };
        std::iter::from_fn(move || {
            let captures = self.use_program(|program| find_next(program, previous_end))?;
            previous_end = Some(captures.get_match().end());
            Some(captures)
        })
    }

    /// The compiled regex, with caches of its own. It outlasts [`Self::unload_program`].
    pub fn clone_program(&self) -> Regex {
        self.use_program(Regex::clone)
    }

    fn use_program<T>(&self, search: impl FnOnce(&Regex) -> T) -> T {
        match &*self.0.program.load() {
            Some(program) => search(program),
            None => search(&self.load_program()),
        }
    }

    /// Frees the program and its threads' caches. The next use compiles it again.
    pub fn unload_program(&self) {
        self.0.program.store(None);
    }

    #[cold]
    fn load_program(&self) -> Arc<Regex> {
        let shared = &*self.0;
        let _guard = shared.compilation.lock();
        shared.program.load_full().unwrap_or_else(|| {
            let program = compile_program(&shared.text, shared.has_crlf, usize::MAX);
            let program = Arc::new(program.expect("`parse` has checked the syntax and the size"));
            shared.program.store(Some(program.clone()));
            program
        })
    }
}

impl fmt::Display for LazyRegex {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.as_str())
    }
}

impl fmt::Debug for LazyRegex {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (formatter.debug_tuple("Regex").field(&self.as_str())).finish()
    }
}

fn compile_program(text: &str, has_crlf: bool, max_bytes: usize) -> Result<Regex, regex::Error> {
    let mut builder = RegexBuilder::new(text);
    builder.crlf(has_crlf).size_limit(max_bytes).build()
}

fn describe_error(error: &dyn std::error::Error) -> String {
    // The last line of the library's message has the cause, and the others repeat the regex.
    let message = error.to_string();
    let cause = message.lines().last().unwrap_or_default();
    format!("invalid regex: {}", cause.trim_start_matches("error: "))
}

/// The parser's nesting limit bounds the recursion.
fn estimate_size(hir: &Hir) -> usize {
    let sub_sizes = hir.kind().subs().iter().map(estimate_size);
    let sub_bytes = sub_sizes.fold(STATE_BYTES, usize::saturating_add);
    match hir.kind() {
        HirKind::Literal(literal) => literal.0.len() * STATE_BYTES,
        HirKind::Class(Class::Bytes(class)) => (class.ranges().len() + 2) * STATE_BYTES,
        HirKind::Class(Class::Unicode(class)) => {
            let ranges = class.iter();
            let sequences = ranges.flat_map(|range| Utf8Sequences::new(range.start(), range.end()));
            let range_count: usize = sequences.map(|sequence| sequence.len()).sum();
            2 * STATE_BYTES + range_count * UTF8_RANGE_BYTES
        }
        HirKind::Repetition(repetition) => {
            sub_bytes.saturating_mul(count_copies(repetition) as usize)
        }
        _ => sub_bytes,
    }
}

/// How often the automaton has the operand of `repetition`.
fn count_copies(repetition: &Repetition) -> u32 {
    repetition.max.unwrap_or(repetition.min).max(1)
}

fn count_classes(hir: &Hir) -> u32 {
    let sub_counts = hir.kind().subs().iter().map(count_classes);
    let sub_count = sub_counts.fold(0, u32::saturating_add);
    match hir.kind() {
        HirKind::Class(_) => 1,
        HirKind::Repetition(repetition) => sub_count.saturating_mul(count_copies(repetition)),
        _ => sub_count,
    }
}

fn list_group_names(hir: &Hir) -> Vec<String> {
    let own_name = match hir.kind() {
        HirKind::Capture(capture) => capture.name.as_deref().map(str::to_owned),
        _ => None,
    };
    let sub_names = hir.kind().subs().iter().flat_map(list_group_names);
    own_name.into_iter().chain(sub_names).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_is_within_a_factor_of_the_compiled_size() {
        let atoms = [
            r"\w",
            r"\d",
            r"\pL",
            r"(?i)é",
            ".",
            "[^a]",
            r"(?-u:\w)",
            "abc",
            "(a|bc|d+)",
            r"(?<name>\s\b)",
        ];
        for (atom, count) in atoms.iter().flat_map(|it| [1, 7, 50].map(|n| (it, n))) {
            for text in [
                format!("(?:{atom}){{{count}}}"),
                format!("x(?:{atom}){{0,{count}}}y"),
            ] {
                let size_bytes = LazyRegex::parse(&text, true).unwrap().get_size_bytes();
                let fits = |max_bytes| compile_program(&text, true, max_bytes).is_ok();
                assert!(fits(2 * size_bytes), "{text} exceeds {size_bytes}");
                assert!(
                    !fits((size_bytes - BASE_BYTES) / 3) || size_bytes < 2 * BASE_BYTES,
                    "{text} has less than a third of {size_bytes}"
                );
            }
        }
    }

    #[test]
    fn captures_equal_those_of_the_library() {
        for pattern in ["(a*)", "(a+)|b*", r"\b", "", "^a|(b)$", "(a|)(é?)"] {
            for text in ["", "a", "baab a", "ébaé\r\nab", "bbb"].map(str::as_bytes) {
                let list_ranges = |captures: Captures<'_>| {
                    Vec::from_iter(captures.iter().map(|group| Some(group?.range())))
                };
                let regex = LazyRegex::parse(pattern, true).unwrap();
                let program = compile_program(pattern, true, MAX_REGEX_BYTES).unwrap();
                assert!(
                    (regex.iterate_captures(text).map(list_ranges))
                        .eq(program.captures_iter(text).map(list_ranges)),
                    "{pattern} on {text:?}"
                );
            }
        }
    }

    #[test]
    fn unloaded_regex_matches_as_before() {
        let regex = LazyRegex::parse(r"(?<first>\w+)=(?:(?<second>\d)|x)", true).unwrap();
        assert_eq!(regex.get_group_names(), ["first", "second"]);
        for _ in 0..2 {
            assert!(regex.0.program.load().is_none());
            assert!(regex.is_match("é=1".as_bytes()) && !regex.is_match(b"a=b"));
            regex.clone().unload_program();
        }
    }
}
