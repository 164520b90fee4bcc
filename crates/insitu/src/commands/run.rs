//! `insitu run`: a saved query, with the flags of its command.

use super::query::{ConnectionArguments, run_and_print};
use crate::ExitStatus;
use crate::output::{OutputArguments, print_error};
use clap::parser::ValueSource;
use clap::{Arg, ArgAction, ArgMatches, Args, Command, FromArgMatches};
use insitu_client::arguments::{SearchArguments, StatsArguments, TracesArguments};
use insitu_client::saved_queries::{Parameter, find_query};
use insitu_server::RulesFile;
use jiff::ZonedDateTime;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Arguments {
    /// The name of the query [default: list the names]
    name: Option<String>,
    /// The file of saved queries
    #[arg(long, value_name = "FILE", env = "INSITU_RULES")]
    rules: PathBuf,
    #[command(flatten)]
    overrides: Overrides,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

/// The given flags of `search`, `stats` and `traces`. The saved query's command checks them.
struct Overrides(Vec<Parameter>);

fn list_query_flags() -> Vec<Arg> {
    let commands = [
        SearchArguments::augment_args,
        StatsArguments::augment_args,
        TracesArguments::augment_args,
    ];
    let mut flags: Vec<Arg> = Vec::new();
    for command in commands.map(|augment| augment(Command::new("query"))) {
        for flag in command.get_arguments().filter(|flag| !flag.is_positional()) {
            if flags.iter().all(|known| known.get_id() != flag.get_id()) {
                flags.push(flag.clone());
            }
        }
    }
    flags
}

impl Args for Overrides {
    fn augment_args(command: Command) -> Command {
        let copy_flag = |flag: Arg| {
            let copy = Arg::new(flag.get_id())
                .long(flag.get_long().unwrap_or_default().to_owned())
                .short(flag.get_short())
                .help(flag.get_help().cloned().unwrap_or_default())
                .help_heading("Overrides of the saved values, where an empty one removes")
                .hide(flag.is_hide_set());
            match flag.get_action().takes_values() {
                true => (copy.action(ArgAction::Append).allow_hyphen_values(true))
                    .value_names(flag.get_value_names().unwrap_or_default()),
                false => (copy.num_args(0..=1).require_equals(true))
                    .value_name("BOOL")
                    .default_missing_value("true"),
            }
        };
        command.args(list_query_flags().into_iter().map(copy_flag))
    }

    fn augment_args_for_update(command: Command) -> Command {
        Overrides::augment_args(command)
    }
}

impl FromArgMatches for Overrides {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Overrides, clap::Error> {
        let mut parameters = Vec::new();
        for flag in list_query_flags() {
            let name = flag.get_id().as_str();
            if matches.value_source(name) == Some(ValueSource::CommandLine) {
                let values = matches.get_raw(name).into_iter().flatten();
                parameters.extend(
                    values.map(|value| (name.to_owned(), value.to_string_lossy().into_owned())),
                );
            }
        }
        Ok(Overrides(parameters))
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Overrides::from_arg_matches(matches).map(|overrides| *self = overrides)
    }
}

pub async fn run(arguments: Arguments) -> anyhow::Result<ExitStatus> {
    let queries = (RulesFile::load(&arguments.rules).map_err(anyhow::Error::msg)?).queries;
    let Some(name) = &arguments.name else {
        let lines = queries.iter().map(|query| {
            let text = query.description.as_ref().unwrap_or(&query.parameters[0].1);
            format!(
                "{}\t{}\t{}\n",
                query.name,
                query.get_command(),
                text.replace('\n', " ")
            )
        });
        let written =
            std::io::Write::write_all(&mut std::io::stdout(), String::from_iter(lines).as_bytes());
        return crate::output::finish_output(written, None);
    };
    let mut overrides = arguments.overrides.0;
    if arguments.connection.from.is_some() && overrides.iter().all(|(name, _)| name != "since") {
        overrides.push(("since".into(), "all".into()));
    }
    let now = ZonedDateTime::now();
    match find_query(&queries, name)
        .and_then(|query| query.override_parameters(&overrides).build_query(&now))
    {
        Ok(query) => run_and_print(query, &now, &arguments.output, arguments.connection).await,
        Err(error) => {
            print_error(&error);
            Ok(ExitStatus::Usage)
        }
    }
}
