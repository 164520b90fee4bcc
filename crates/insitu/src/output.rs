//! Renders the records of a result as text, NDJSON, CSV or raw bytes.
//!
//! A [`Renderer`] turns records into a [`Chunk`] of bytes, and the [`Console`] writes that: results to stdout,
//! and progress and the footer to stderr. Whatever comes from a log or an agent passes through
//! [`style::escape_text`] before it can reach a terminal.

mod causes;
mod changes;
mod chart;
mod console;
mod edges;
mod folding;
mod footer;
mod lines;
mod renderer;
mod reports;
mod rows;
pub mod style;
mod table;
mod timeline;
mod trace_list;

pub use console::{Chunk, Console, finish_output, print_error};
pub use footer::describe_query;
pub use renderer::Renderer;

use std::io::IsTerminal;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Format {
    Text,
    Ndjson,
    Raw,
    Csv,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Output options")]
pub struct OutputArguments {
    /// Format of the results; raw is the source bytes only
    #[arg(long, short, value_name = "FORMAT", default_value = "text")]
    output: Format,
    /// In text output, show every event of a timeline in full, without folding, and each line's logger header
    #[arg(long)]
    full: bool,
    /// In text output, show one line per trace instead of its timeline
    #[arg(long, conflicts_with = "full")]
    list: bool,
    /// With --output ndjson, write every revision of the answer, and not only the final one
    #[arg(long)]
    revisions: bool,
    /// Whether text output has colors; auto also obeys NO_COLOR
    #[arg(long, value_name = "WHEN", default_value = "auto")]
    color: clap::ColorChoice,
}

impl OutputArguments {
    /// People see the first answer at once, and scripts only if they ask for it.
    pub fn has_revisions(&self) -> bool {
        match self.output {
            Format::Text => std::io::stdout().is_terminal(),
            Format::Ndjson => self.revisions,
            Format::Raw | Format::Csv => false,
        }
    }

    pub fn has_charts(&self) -> bool {
        self.output == Format::Text && !self.list
    }
}
