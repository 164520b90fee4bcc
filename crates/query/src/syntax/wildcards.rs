//! Lets a regex's `.*` and `.+` pass over bytes that are not UTF-8, so that one such byte hides no match.

use regex_syntax::ast::parse::Parser;
use regex_syntax::ast::{self, Ast, RepetitionKind, Visitor};

/// `pattern` with each unbounded repetition of `.` made a repetition of bytes. An invalid one is unchanged.
pub(super) fn widen_wildcards(pattern: &str) -> String {
    let offsets = Parser::new()
        .parse(pattern)
        .ok()
        .and_then(|ast| ast::visit(&ast, DotOffsets(Vec::new())).ok());
    let mut widened = pattern.to_owned();
    for offset in offsets.unwrap_or_default().into_iter().rev() {
        widened.replace_range(offset..=offset, "(?-u:.)");
    }
    widened
}

/// The offset of each `.` before `*` or `+`, ascending.
struct DotOffsets(Vec<usize>);

impl Visitor for DotOffsets {
    type Output = Vec<usize>;
    type Err = std::convert::Infallible;

    fn finish(self) -> Result<Vec<usize>, Self::Err> {
        Ok(self.0)
    }

    fn visit_pre(&mut self, ast: &Ast) -> Result<(), Self::Err> {
        if let Ast::Repetition(repetition) = ast
            && let Ast::Dot(span) = &*repetition.ast
            && matches!(
                repetition.op.kind,
                RepetitionKind::ZeroOrMore | RepetitionKind::OneOrMore
            )
        {
            self.0.push(span.start.offset);
        }
        Ok(())
    }
}
