//! The rows of `insitu patterns`, by the rules of docs/guide/causes.md, with regexes and without any limit on their number.

use super::text::compile_constant;
use super::{Reference, syntax};
use crate::Query;
use crate::time::Micros;
use anyhow::Result;
use insitu_formats::{Event, Level, Role};
use regex::Regex;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::LazyLock;

const WILDCARD: &str = "<*>";

macro_rules! define_regexes {
    ($($name:ident = $pattern:expr;)*) => {
        $(static $name: LazyLock<Regex> = LazyLock::new(|| compile_constant($pattern));)*
    };
}

define_regexes! {
    REQUEST = r#"(?s)\A"(.*?)" ([^ ]*)"#;
    PROTOCOL = r" HTTP/[^ ]*\z";
    STATUS = r"\A[0-9]{3}\z";
    CONTEXT = r"\A(?:[\w$#:.]*\.[\w$#:.]*)?(?: *[\[{][^\[\]{}\n]*[\]}])* *[\[{][^\[\]{}\n]*=[^\[\]{}\n]*[\]}][ :] *(?:[-:] )?([^\n ])";
    EXCEPTION = r"\A[^: ]*(Error|Exception)([: ]|\z)";
    ID_LABEL = r"(?i)\A(trace|(parent[_.-]?)?span)[_.-]?id\z";
    PAIR = r"\A([^=]*[\pL\pN])=(.*)";
    PART = r#"((?:[[:ascii:]--[/()\[\]{}<>,;:"'`]]|[\p{Alphabetic}\pN])*)(.?)"#;
    VARIABLE = r"[0-9@]|\A[a-fA-F]{8,}\z";
    HOST_NAME = r"[^.].*\..*\..*[^.]";
    CASE_CHANGE = "[a-z][A-Z]";
    LIST_END = r"<\*>[ ,:]*\z";
}

/// The events of one template.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ExpectedTemplate {
    pub count: u64,
    pub first_seen: Micros,
    pub last_seen: Micros,
    pub services: BTreeSet<String>,
    pub level: Option<Level>,
}

pub type ExpectedTemplates = BTreeMap<String, ExpectedTemplate>;

fn add_template(templates: &mut ExpectedTemplates, text: String, added: ExpectedTemplate) {
    if let Some(known) = templates.get_mut(&text) {
        known.count += added.count;
        known.first_seen = known.first_seen.min(added.first_seen);
        known.last_seen = known.last_seen.max(added.last_seen);
        known.level = known.level.max(added.level);
        known.services.extend(added.services);
    } else {
        templates.insert(text, added);
    }
}

impl Reference {
    /// The templates of the events that the search `query` matches.
    pub fn count_templates(&self, query: &Query) -> Result<ExpectedTemplates> {
        let filter = syntax::parse_filter(query.operation.get_text())?;
        let events = self.scan(query, &query.window, |events, scanned| {
            let is_missing = |node: &String| self.missing_nodes.contains(node);
            if filter.matches(scanned.event, scanned.file)
                && !is_missing(&scanned.file.fields["node"])
            {
                let added = ExpectedTemplate {
                    count: 1,
                    first_seen: scanned.event.time,
                    last_seen: scanned.event.time,
                    services: scanned.get_field("service").into_iter().collect(),
                    level: scanned.event.level,
                };
                events.push((mask_event(scanned.event), added));
            }
        })?;
        let mut templates = ExpectedTemplates::new();
        for (text, added) in events {
            add_template(&mut templates, text, added);
        }
        for _ in 0..4 {
            templates =
                merge_templates(templates, 5, list_word_masks, |count, index| (count, index));
        }
        Ok(merge_templates(
            templates,
            20,
            list_ending_masks,
            |_, index| (index, 0),
        ))
    }
}

fn mask_event(event: &Event<'_>) -> String {
    let message = &*String::from_utf8_lossy(event.message);
    if message.trim_ascii().is_empty() {
        let fields = event
            .fields()
            .filter(|field| field.role == Role::Other && !field.name.is_empty());
        let mut pairs = Vec::from_iter(
            fields.map(|field| format!("{}=0", String::from_utf8_lossy(field.name))),
        );
        pairs.dedup();
        return mask_line(&pairs.join(" "));
    }
    if let Some(request) = REQUEST
        .captures(message)
        .filter(|request| STATUS.is_match(&request[2]))
    {
        return format!(
            "{} {}",
            mask_line(&PROTOCOL.replace(&request[1], "")),
            &request[2]
        );
    }
    let text_start = CONTEXT.captures(message).and_then(|context| context.get(1));
    let message = message[text_start.map_or(0, |text| text.start())..].trim_start();
    let is_python = message.contains("Traceback (most recent call last)");
    let lines = message
        .lines()
        .skip(1)
        .map(|line| line.strip_prefix("Caused by: ").unwrap_or(line));
    let exceptions = lines.filter(|line| {
        line.starts_with(char::is_alphabetic) && (is_python || EXCEPTION.is_match(line))
    });
    let lines = message.lines().take(1).chain(exceptions.last());
    Vec::from_iter(lines.map(mask_line)).join(" | ")
}

fn mask_line(line: &str) -> String {
    let mut template = String::new();
    let mut tokens = line.split_ascii_whitespace().peekable();
    for _ in 0..40 {
        let Some(token) = tokens.next().filter(|_| template.len() <= 300) else {
            break;
        };
        let pair = PAIR.captures(token);
        let is_id_pair = pair
            .as_ref()
            .is_some_and(|pair| ID_LABEL.is_match(&pair[1]));
        let is_id_label = token
            .strip_suffix(':')
            .is_some_and(|name| ID_LABEL.is_match(name));
        if is_id_pair || (is_id_label && tokens.next_if(|value| is_variable(value)).is_some()) {
            continue;
        }
        template.extend((!template.is_empty()).then_some(' '));
        mask_token(pair.as_ref().map_or(token, |pair| &pair[1]), &mut template);
        if let Some(pair) = pair {
            template += "=<*>";
            if pair[2].starts_with('"') && !pair[2][1..].contains('"') {
                tokens.find(|token| token.contains('"'));
            }
        }
    }
    template.extend(template.is_empty().then_some(WILDCARD));
    template
}

fn mask_token(token: &str, template: &mut String) {
    let limit = template.len() + 300;
    let mut previous_delimiter = "";
    for (_, [word, delimiter]) in PART.captures_iter(token).map(|part| part.extract()) {
        let is_quoted = ["'", "\"", "`"].contains(&delimiter) && delimiter == previous_delimiter;
        if word.is_empty() || !(is_quoted || is_variable(word)) {
            template.push_str(word);
        } else {
            template.truncate(
                LIST_END
                    .find(template)
                    .map_or(template.len(), |list| list.start()),
            );
            template.push_str(WILDCARD);
        }
        template.push_str(delimiter);
        previous_delimiter = delimiter;
        if template.len() > limit {
            break;
        }
    }
}

fn is_variable(word: &str) -> bool {
    let upper_count = word.bytes().filter(u8::is_ascii_uppercase).count();
    VARIABLE.is_match(word)
        || word.len() > 100
        || (HOST_NAME.is_match(word) && !word.contains(char::is_uppercase))
        || (CASE_CHANGE.find_iter(word).count() >= 3 && 3 * upper_count >= word.len())
}

/// A masked form of a template, with the index of its first masked word, and whether only warnings and errors share it.
type Mask = (usize, String, bool);

/// Gives each template one of its masks that at least `min_count` templates have: that with the highest `rank` of
/// their number and its index.
fn merge_templates(
    templates: ExpectedTemplates,
    min_count: usize,
    list_masks: fn(&[&str], &ExpectedTemplate) -> Vec<Mask>,
    rank: fn(usize, usize) -> (usize, usize),
) -> ExpectedTemplates {
    let list_own_masks = |text: &str, template: &ExpectedTemplate| {
        list_masks(&Vec::from_iter(text.split(' ')), template)
    };
    let mut counts: HashMap<Mask, usize> = HashMap::new();
    for (text, template) in &templates {
        for mask in list_own_masks(text, template) {
            *counts.entry(mask).or_default() += 1;
        }
    }
    let mut merged = ExpectedTemplates::new();
    for (text, template) in templates {
        let masks = list_own_masks(&text, &template).into_iter();
        let best = (masks.filter(|mask| counts[mask] >= min_count))
            .max_by_key(|mask| rank(counts[mask], mask.0));
        add_template(
            &mut merged,
            best.map_or(text, |(_, masked, _)| masked),
            template,
        );
    }
    merged
}

fn list_word_masks(words: &[&str], template: &ExpectedTemplate) -> Vec<Mask> {
    let is_constant = |word: &&&str| !word.contains('*') && word.contains(char::is_alphabetic);
    let create_mask = |(index, word): (usize, &&str)| {
        let masked = [&words[..index], &[WILDCARD], &words[index + 1..]].concat();
        let is_fixed =
            word.ends_with(|last: char| last == ':' || last.is_ascii_digit()) || word.contains('=');
        (!is_fixed && masked.iter().filter(is_constant).count() >= 2)
            .then(|| (index, masked.join(" "), template.level >= Some(Level::Warn)))
    };
    words.iter().enumerate().filter_map(create_mask).collect()
}

fn list_ending_masks(words: &[&str], template: &ExpectedTemplate) -> Vec<Mask> {
    let create_mask = |index| {
        (
            index,
            [&words[..index], &[WILDCARD]].concat().join(" "),
            false,
        )
    };
    (3..words.len())
        .filter(|_| template.count <= 2)
        .map(create_mask)
        .collect()
}
