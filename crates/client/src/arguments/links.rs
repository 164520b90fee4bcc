//! The flags that say how events form traces.

use super::ArgumentError;
use insitu_model::links::QueryFields;
use insitu_model::request::Request;

#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Linking options")]
pub struct LinkArguments {
    /// Group events by this field, such as order_id or request_id, instead of by trace ID
    #[arg(long, value_name = "FIELD", value_parser = parse_field_name)]
    pub key: Option<String>,
    /// Also link events through this field. Repeat it for a chain, from the key outwards [default: `link` in the client config]
    #[arg(long, value_name = "FIELD", value_delimiter = ',', value_parser = parse_field_name)]
    pub link: Vec<String>,
    /// Do not link request IDs to trace IDs, and ignore `link` in the client config
    #[arg(long)]
    pub no_link: bool,
}

pub(super) fn parse_field_name(text: &str) -> Result<String, &'static str> {
    let name = Some(text.trim()).filter(|name| !name.is_empty());
    name.map(Into::into).ok_or("expected a field name")
}

impl LinkArguments {
    /// Sets the options of `request`, and returns its fields.
    pub(super) fn apply_to(&self, request: &mut Request) -> Result<QueryFields, ArgumentError> {
        let options = &mut request.options.fields;
        options.key.clone_from(&self.key);
        options.links.clone_from(&self.link);
        options.no_link = self.no_link;
        QueryFields::parse(options).map_err(ArgumentError::Invalid)
    }
}
