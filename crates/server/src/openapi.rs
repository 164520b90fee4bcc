//! The OpenAPI document of the query commands. docs/openapi.json is a copy.

use crate::commands::{Parameter, QUERY_COMMANDS};
use serde_json::{Map, Value, json};

pub(crate) fn build_document() -> Value {
    let format_parameters = [
        Parameter::new(
            "readable",
            "Add each event's message and fields",
            json!({ "type": "boolean" }),
        ),
        Parameter::new(
            "revisions",
            "Send every revision of the answer, and not only the final one",
            json!({ "type": "boolean" }),
        ),
        Parameter::new(
            "output",
            "The format of the body [default: ndjson]",
            json!({ "type": "string", "enum": ["ndjson", "csv"] }),
        ),
    ];
    let parameter_lists = QUERY_COMMANDS.each_ref().map(|command| {
        let mut parameters = command.list_parameters();
        parameters.extend(format_parameters.iter().cloned());
        parameters
    });
    let is_shared = |parameter: &Parameter| {
        let lists = parameter_lists
            .iter()
            .filter(|list| list.contains(parameter));
        2 * lists.count() > parameter_lists.len()
    };
    let (mut paths, mut shared_parameters) = (Map::new(), Map::new());
    for (command, parameters) in QUERY_COMMANDS.iter().zip(&parameter_lists) {
        let describe_parameter = |parameter: &Parameter| {
            let Parameter {
                name,
                description,
                is_required,
                schema,
            } = parameter;
            let definition = json!({
                "name": name, "in": "query", "description": description, "required": is_required, "schema": schema,
            });
            if !is_shared(parameter) {
                return definition;
            }
            shared_parameters.insert(name.clone(), definition);
            json!({ "$ref": format!("#/components/parameters/{name}") })
        };
        let operation = json!({
            "operationId": command.name,
            "summary": command.description,
            "parameters": Vec::from_iter(parameters.iter().map(describe_parameter)),
            "responses": {
                "200": { "$ref": "#/components/responses/result" },
                "default": { "$ref": "#/components/responses/error" },
            },
        });
        paths.insert(
            format!("/api/v1/{}", command.name),
            json!({ "get": operation }),
        );
    }
    json!({
        "openapi": "3.1.0",
        "info": { "title": "insitu's query API", "version": "1" },
        "security": [{ "token": [] }],
        "paths": paths,
        "components": {
            "securitySchemes": { "token": { "type": "http", "scheme": "bearer" } },
            "parameters": shared_parameters,
            "responses": describe_responses(),
        },
    })
}

fn describe_responses() -> Value {
    let error_schema = json!({
        "type": "object", "required": ["error"], "properties": { "error": { "type": "string" } },
    });
    json!({
        "result": {
            "description": "One JSON record on each line, as docs/reference/cli.md describes them. The last is an `error`, or the \
                `summary`, whose `status` says whether the result is `complete`, `partial`, `truncated` or `refused`.",
            "content": {
                "application/x-ndjson": { "schema": { "type": "string" } },
                "text/csv": { "schema": { "type": "string" } },
            },
        },
        "error": {
            "description": "400 for a bad parameter, 401 for a bad token, and 403 for a bad Host or Origin.",
            "content": { "application/json": { "schema": error_schema } },
        },
    })
}

#[cfg(test)]
mod tests {
    #[test]
    fn golden_openapi_file_is_current() {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/openapi.json");
        let expected = format!("{:#}\n", super::build_document());
        if std::env::var_os("INSITU_GOLDEN").is_some() {
            std::fs::write(path, &expected).unwrap();
        }
        let actual: serde_json::Value =
            serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
        assert!(
            actual == super::build_document(),
            "run `INSITU_GOLDEN=add cargo test --lib golden`"
        );
    }
}
