//! Lets an argument of a filter start with `-`, as in `insitu search -health`.

use clap::Command;
use clap::error::ErrorKind;
use std::ffi::OsString;

const FILTER_COMMANDS: [&str; 6] = ["search", "stats", "fields", "values", "patterns", "compare"];

/// Puts a space before each of `arguments` that is a negated word or field, so that it is not read as flags.
/// `create_command` describes the command line, and is called only if an argument may be one.
pub fn protect_negations(
    mut arguments: Vec<OsString>,
    create_command: impl Fn() -> Command,
) -> Vec<OsString> {
    let name = arguments.get(1).and_then(|name| name.to_str());
    let Some(name) = FILTER_COMMANDS
        .into_iter()
        .find(|known| Some(*known) == name)
    else {
        return arguments;
    };
    for argument in &mut arguments[2..] {
        let word = argument.to_str().and_then(|text| text.strip_prefix('-'));
        let word = word.filter(|word| {
            word.len() > 1 && !word.starts_with(|c: char| c == '-' || c.is_ascii_digit())
        });
        if word.is_some_and(|word| is_negation(create_command(), name, word)) {
            let mut protected = OsString::from(" ");
            protected.push(&argument);
            *argument = protected;
        }
    }
    arguments
}

/// False if `-word` is a valid group of short flags of the subcommand `name`, or a long flag with a dash too few.
fn is_negation(command: Command, name: &str, word: &str) -> bool {
    let Some(subcommand) = command.find_subcommand(name) else {
        return false;
    };
    let long_name = word.split('=').next();
    if long_name == Some("help")
        || subcommand
            .get_arguments()
            .any(|flag| flag.get_long() == long_name)
    {
        return false;
    }
    let result = command.try_get_matches_from(["insitu", name, "word", &format!("-{word}")]);
    // The last flag of a group may take the next argument as its value, which is missing here.
    result.is_err_and(|error| error.kind() != ErrorKind::InvalidValue || word.len() > 2)
}
