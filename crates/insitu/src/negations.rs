//! Lets an argument of a filter start with `-`, as in `insitu search -health`.

use clap::Command;
use clap::error::ErrorKind;
use std::ffi::{OsStr, OsString};

const FILTER_COMMANDS: [&str; 6] = ["search", "stats", "fields", "values", "patterns", "compare"];
/// Short flags with a value that is meant as a count or an output format, whether or not it is valid.
const FLAG_WITH_VALUE: &str = r"^f?([nC]=?(?i:[0-9][0-9_,.]*[km]?f?)|n=?(?i:all)|o=?(?i:(nd)?jsonl?|text|raw|[ct]sv|ya?ml|table|wide))$";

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
    for index in 2..arguments.len() {
        let [previous, argument] = &mut arguments[index - 1..=index] else {
            continue;
        };
        let word = argument.to_str().and_then(|text| text.strip_prefix('-'));
        let word = word.filter(|word| {
            word.len() > 1 && !word.starts_with(|c: char| c == '-' || c.is_ascii_digit())
        });
        if word.is_some_and(|word| {
            !takes_hyphen_value(&create_command(), name, previous)
                && is_negation(create_command(), name, word)
        }) {
            let mut protected = OsString::from(" ");
            protected.push(&argument);
            *argument = protected;
        }
    }
    arguments
}

/// Whether `argument` is a flag of the subcommand `name` that takes the next argument even if it starts with `-`.
fn takes_hyphen_value(command: &Command, name: &str, argument: &OsStr) -> bool {
    let long_name = argument.to_str().and_then(|text| text.strip_prefix("--"));
    let subcommand = command.find_subcommand(name).into_iter();
    (subcommand.flat_map(Command::get_arguments)).any(|flag| {
        long_name.is_some() && flag.get_long() == long_name && flag.is_allow_hyphen_values_set()
    })
}

/// False if `-word` is a valid group of short flags of the subcommand `name`, matches [`FLAG_WITH_VALUE`], or is a long
/// flag with a dash too few.
fn is_negation(command: Command, name: &str, word: &str) -> bool {
    let Some(subcommand) = command.find_subcommand(name) else {
        return false;
    };
    let long_name = word.split('=').next();
    if long_name == Some("help")
        || regex::Regex::new(FLAG_WITH_VALUE).is_ok_and(|flag| flag.is_match(word))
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

#[cfg(test)]
mod tests {
    use super::*;
    use clap::CommandFactory;

    #[test]
    fn short_flag_with_an_invalid_value_is_no_negation() {
        let flags = "fC3 C2000 n10k n1,000 n=1.5M n5f nALL ojson o=csv foJSON n5 oraw";
        let negations = "nginx n8n node:a-1 orders o365 failed ffmpeg Connection C2C n-1";
        for (words, expected) in [(flags, false), (negations, true)] {
            for word in words.split(' ') {
                let command = crate::CommandLine::command();
                assert_eq!(is_negation(command, "search", word), expected, "-{word}");
            }
        }
    }
}
