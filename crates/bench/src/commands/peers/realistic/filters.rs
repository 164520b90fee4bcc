//! One condition on lines, in each tool's language.
//!
//! The peers' forms favour them: they know which field holds a word, and its letter case.

#[derive(Clone)]
pub struct Filter {
    pub insitu: String,
    pub logsql: String,
    pub sql: String,
}

impl Filter {
    pub fn new(
        insitu: impl Into<String>,
        logsql: impl Into<String>,
        sql: impl Into<String>,
    ) -> Filter {
        Filter {
            insitu: insitu.into(),
            logsql: logsql.into(),
            sql: sql.into(),
        }
    }

    pub fn and(&self, other: &Filter) -> Filter {
        Filter::new(
            format!("{} {}", self.insitu, other.insitu),
            format!("{} {}", self.logsql, other.logsql),
            format!("{} AND {}", self.sql, other.sql),
        )
    }

    /// The same for the peers, but insitu searches `phrase` in every field.
    pub fn with_bare_phrase(self, phrase: &str) -> Filter {
        Filter {
            insitu: format!("\"{phrase}\""),
            ..self
        }
    }
}

pub fn match_all() -> Filter {
    Filter::new("*", "*", "true")
}

pub fn match_service(service: &str) -> Filter {
    Filter {
        logsql: format!("{{service=\"{service}\"}}"),
        ..match_value("service", service)
    }
}

pub fn match_value(field: &str, value: &str) -> Filter {
    Filter::new(
        format!("{field}:{value}"),
        format!("{field}:=\"{value}\""),
        format!("{field} = '{value}'"),
    )
}

pub fn match_above(field: &str, bound: u32) -> Filter {
    Filter::new(
        format!("{field}>{bound}"),
        format!("{field}:>{bound}"),
        format!("{field} > {bound}"),
    )
}

/// Whole words that occur only in messages.
pub fn match_phrase(phrase: &str) -> Filter {
    let sql = match phrase.chars().all(char::is_alphanumeric) {
        true => format!("hasToken(message, '{phrase}')"),
        false => format!("hasAllTokens(message, '{phrase}') AND position(message, '{phrase}') > 0"),
    };
    Filter::new(format!("\"{phrase}\""), format!("\"{phrase}\""), sql)
}

pub fn match_substring(field: &str, text: &str) -> Filter {
    let logsql_field = if field == "message" { "_msg" } else { field };
    Filter::new(
        format!("{field}:*\"{text}\"*"),
        format!("{logsql_field}:*\"{text}\"*"),
        format!("position({field}, '{text}') > 0"),
    )
}
